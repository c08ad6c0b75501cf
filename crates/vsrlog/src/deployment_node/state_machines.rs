//! The state machines that a node can run, by name.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt::Display;

use vsrlog_catalog::{Answer, Catalog, CatalogError, Query};
use vsrlog_checkpoint::checkpoint::{Checkpoint, CheckpointError};
use vsrlog_executor::state_machine::{CallerSelector, ReadAnswer, ReadJob, StateMachine};
use vsrlog_executor::typed::{decode_input, process_input};
use vsrlog_executor::wrapper::{Wrapped, Wrapper};
use vsrlog_format::types::{ClientIdentity, ClientRole};
use vsrlog_transport::Identity;

use crate::config::Config;
use crate::replica::{Node, Replica, ReplicaOptions};

type Starter = Box<dyn Fn(&Node, &Config, ReplicaOptions) -> Result<Replica, String> + Send + Sync>;

/// Always has the catalog.
pub(super) struct StateMachines(BTreeMap<&'static str, Starter>);

impl StateMachines {
    pub(super) fn new() -> Self {
        let mut state_machines = Self(BTreeMap::new());
        state_machines.insert_constructor(|| Ok::<_, String>(Wrapped(HostedCatalog::new())));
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

/// Exempts the catalog from the replay check, because its results do not depend on the application's binary, and hides the
/// other groups from a certificate that is limited to prefixes.
struct HostedCatalog {
    catalog: Catalog,
    unlimited_callers: CallerSelector,
}

impl HostedCatalog {
    fn new() -> Self {
        let unlimited_reader = Identity::from_group_prefixes(&[]).to_client_identity();
        let unlimited_callers = CallerSelector::new(move |caller| {
            caller.get_role() > ClientRole::Reader || caller == unlimited_reader
        });
        Self { catalog: Catalog::default(), unlimited_callers }
    }
}

impl Wrapper for HostedCatalog {
    type Inner = Catalog;

    fn get_inner(&self) -> &Catalog {
        &self.catalog
    }

    fn get_inner_mut(&mut self) -> &mut Catalog {
        &mut self.catalog
    }

    fn read(&self, query: &[u8]) -> Vec<u8> {
        self.catalog.read(query)
    }

    fn defer_read(&mut self, _: &[u8], _: &Checkpoint) -> Result<Option<ReadJob>, CheckpointError> {
        Ok(None)
    }

    fn read_restricted(
        &mut self,
        caller: ClientIdentity,
        query: &[u8],
        _: &Checkpoint,
    ) -> Result<Option<ReadAnswer>, CheckpointError> {
        if self.unlimited_callers.selects_caller(caller) {
            return Ok(None);
        }
        let answer = process_input(query, decode_input(query), |query: Query| {
            let claimed = Identity::from_group_prefixes(query.get_permitted_prefixes());
            match claimed.to_client_identity() == caller {
                true => self.catalog.execute_query(query),
                false => Answer::Refusal(CatalogError::OutsidePrefixes),
            }
        });
        Ok(Some(ReadAnswer::Ready(answer)))
    }

    fn get_log_readers(&self) -> Option<CallerSelector> {
        Some(self.unlimited_callers.clone())
    }

    fn has_fixed_logic() -> bool {
        true
    }
}
