//! The faults that an operator causes on purpose: a rolling upgrade, and the replacement of every
//! replica. Each takes the replicas in turn, and always runs to its end.

use std::sync::Arc;

use tokio::task::spawn_blocking;
use vsrlog::{Client, ReplicaId, ReplicaStatus};
use vsrlog_format::quorum::INITIAL_VERSION;

use super::Occurrence;

/// With this argument, a replica's command reports the next state machine version.
pub const NEXT_VERSION_ARGUMENT: &str = "--next-version";

impl Occurrence<'_> {
    pub(super) async fn upgrade_replicas(&mut self) -> anyhow::Result<()> {
        let operator = Client::connect(&self.scheduler.operator_config).await?;
        for replica in 0..self.scheduler.scenario.replicas {
            let processes = Arc::clone(&self.scheduler.processes);
            spawn_blocking(move || {
                processes.terminate_replica(replica);
                processes.add_argument(replica, NEXT_VERSION_ARGUMENT);
                processes.start_replica(replica)
            })
            .await??;
            operator.wait_until_caught_up(ReplicaId(replica as u8), |_| {}).await?;
            self.announce_step(&format!("has restarted replica {replica}"));
        }
        let is_upgraded =
            |status: &ReplicaStatus| status.membership.get_version() > INITIAL_VERSION;
        let find_upgraded =
            || self.scheduler.monitor.get_all_latest().filter(|all| all.iter().all(is_upgraded));
        self.scheduler.monitor.wait_until("the activation of the version", find_upgraded).await?;
        self.check_load_is_running();
        Ok(())
    }

    /// Replica `i + replicas` has been waiting with an empty directory in the zone of replica `i`.
    pub(super) async fn replace_replicas(&mut self) -> anyhow::Result<()> {
        let operator = Client::connect(&self.scheduler.operator_config).await?;
        let zones = self.scheduler.scenario.get_topology().list_replica_zones();
        for (replica, &zone) in zones.iter().enumerate() {
            let [old, new] = [replica, replica + zones.len()].map(|index| ReplicaId(index as u8));
            // Every node has its own route to the replica, which only its configuration can hold.
            operator.add_standby(new, None, zone).await?;
            operator.wait_until_caught_up(new, |_| {}).await?;
            operator.change_voters(&[new], &[old], false).await?;
            // Its removal would make it exit by itself, which fails a run.
            let processes = Arc::clone(&self.scheduler.processes);
            spawn_blocking(move || processes.terminate_replica(replica)).await?;
            operator.remove_standby(old).await?;
            self.record.replicas.push(replica);
            self.announce_step(&format!("has replaced replica {old} by {new}"));
        }
        self.check_load_is_running();
        Ok(())
    }
}
