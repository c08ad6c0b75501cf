//! The handle through which a test controls an emulator, in another process or in its own.

use std::net::SocketAddr;
use std::process::Command;

use super::network::{Network, RouteAddresses};
use super::process::EmulatorProcess;
use super::rules::RuleTable;
use super::{Counters, EmulatorConfig, EmulatorError, Node, Rules};

enum Backend {
    Process(EmulatorProcess),
    Threads(Network),
}

/// Controls an emulator, and ends it when dropped.
pub struct Emulator {
    backend: Backend,
    config: EmulatorConfig,
    addresses: RouteAddresses,
}

impl Emulator {
    /// Spawns `command`, which must call [`run_emulator`](super::run_emulator), and waits until it
    /// relays packets. Each later call blocks for one round trip over a pipe.
    pub fn start_process(
        command: Command,
        config: EmulatorConfig,
        rules: &Rules,
    ) -> Result<Self, EmulatorError> {
        // JSON cannot carry every invalid value (NaN), so both processes validate.
        config.validate()?;
        RuleTable::new(&config, rules)?;
        let (process, addresses) = EmulatorProcess::start_process(command, config.clone(), rules)?;
        Ok(Self { backend: Backend::Process(process), config, addresses })
    }

    /// Relays packets on threads of this process, whose limit on open files it raises.
    pub fn start_threads(config: EmulatorConfig, rules: &Rules) -> Result<Self, EmulatorError> {
        let (network, addresses) = Network::start_threads(config.clone(), rules)?;
        Ok(Self { backend: Backend::Threads(network), config, addresses })
    }

    /// Returns the address that `source` must use for each replica, in the replicas' order.
    ///
    /// # Panics
    /// If `source` is not a node of the emulator's configuration.
    pub fn get_addresses(&self, source: Node) -> &[SocketAddr] {
        let index = self.config.get_node_index(source).unwrap_or_else(|error| panic!("{error}"));
        &self.addresses[index]
    }

    /// Returns `config` as `source` needs it: each replica is reached through its route, and listens
    /// on its own address.
    pub fn route_config(&self, config: &vsrlog::Config, source: Node) -> vsrlog::Config {
        let mut config = config.clone();
        for (replica, route) in config.replicas.iter_mut().zip(self.get_addresses(source)) {
            replica.listen_address =
                Some(std::mem::replace(&mut replica.address, route.to_string()));
        }
        config
    }

    /// Replaces all rules atomically. They apply to every packet sent after this call returns.
    pub fn set_rules(&mut self, rules: &Rules) -> Result<(), EmulatorError> {
        RuleTable::new(&self.config, rules)?;
        match &mut self.backend {
            Backend::Process(process) => process.set_rules(rules),
            Backend::Threads(network) => network.set_rules(rules),
        }
    }

    /// Returns the activity since the previous call, or since the start. Each relay thread pauses
    /// for one system call per flow.
    pub fn take_counters(&mut self) -> Result<Counters, EmulatorError> {
        match &mut self.backend {
            Backend::Process(process) => process.take_counters(),
            Backend::Threads(network) => network.take_counters(),
        }
    }

    /// Returns the id of the process that relays the packets.
    pub fn get_process_id(&self) -> u32 {
        match &self.backend {
            Backend::Process(process) => process.get_process_id(),
            Backend::Threads(_) => std::process::id(),
        }
    }
}
