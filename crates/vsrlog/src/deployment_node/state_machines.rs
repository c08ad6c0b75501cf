//! The state machines that a node can run, by name.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt::Display;

use vsrlog_catalog::Catalog;
use vsrlog_checkpoint::checkpoint::{Checkpoint, CheckpointError};
use vsrlog_executor::state_machine::{ReadJob, StateMachine};
use vsrlog_executor::wrapper::{Wrapped, Wrapper};

use crate::config::Config;
use crate::replica::{Node, Replica, ReplicaOptions};

type Starter = Box<dyn Fn(&Node, &Config, ReplicaOptions) -> Result<Replica, String> + Send + Sync>;

/// Always has the catalog.
pub(super) struct StateMachines(BTreeMap<&'static str, Starter>);

impl StateMachines {
    pub(super) fn new() -> Self {
        let mut state_machines = Self(BTreeMap::new());
        state_machines.insert_constructor(|| Ok::<_, String>(Wrapped(FixedCatalog::default())));
        state_machines
    }

    pub(super) fn insert_constructor<S: StateMachine + Send + 'static, E: Display>(
        &mut self,
        create_state_machine: impl Fn() -> Result<S, E> + Send + Sync + 'static,
    ) {
        let start_replica = move |node: &Node, config: &Config, options| {
            let state_machine = create_state_machine().map_err(|error| format!("{error:#}"))?;
            let result = node.start_replica(config, options, state_machine);
            result.map_err(|error| error.to_string())
        };
        self.0.insert(S::get_name(), Box::new(start_replica));
    }

    pub(super) fn list_names(&self) -> BTreeSet<String> {
        self.0.keys().map(|&name| name.to_owned()).collect()
    }

    pub(super) fn start_replica(
        &self,
        name: &str,
        node: &Node,
        group_config: &Config,
        options: ReplicaOptions,
    ) -> Result<Replica, String> {
        let starter = self.0.get(name);
        starter.ok_or_else(|| format!("this program lacks the state machine {name:?}"))?(
            node,
            group_config,
            options,
        )
    }
}

/// Exempts the catalog from the replay check, because its results do not depend on the application's binary.
#[derive(Default)]
struct FixedCatalog(Catalog);

impl Wrapper for FixedCatalog {
    type Inner = Catalog;

    fn get_inner(&self) -> &Catalog {
        &self.0
    }

    fn get_inner_mut(&mut self) -> &mut Catalog {
        &mut self.0
    }

    fn read(&self, query: &[u8]) -> Vec<u8> {
        self.0.read(query)
    }

    fn defer_read(&mut self, _: &[u8], _: &Checkpoint) -> Result<Option<ReadJob>, CheckpointError> {
        Ok(None)
    }

    fn has_fixed_logic() -> bool {
        true
    }
}
