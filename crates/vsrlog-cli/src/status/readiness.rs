//! When a replica is ready, which is when the next one may be restarted.

use vsrlog::{BootId, OpNumber, ReplicaStatus};

/// A replica is ready when it waits for nothing and has applied what was committed when its last wait
/// ended. A restarted replica is verified long before it has restored a large checkpoint, and under
/// load `applied_op` never equals the current `commit`.
#[derive(Clone, Default)]
pub(crate) struct ReadinessTracker {
    required_op: Option<(BootId, OpNumber)>,
}

impl ReadinessTracker {
    /// Takes the replica's next status, and returns why it is not ready, if it is not.
    pub(crate) fn check_status(&mut self, status: &ReplicaStatus) -> Result<(), String> {
        self.required_op.take_if(|(boot_id, _)| *boot_id != status.boot_id);
        if let Some(reason) = status.wait_reason {
            self.required_op = None;
            return Err(reason.to_string());
        }
        let (_, required_op) = *self.required_op.get_or_insert((status.boot_id, status.commit));
        if status.applied_op < required_op {
            return Err(format!("it has applied op {} of {required_op}", status.applied_op));
        } else if status.membership.is_demoted(status.id) {
            return Err("it was demoted, and has not been promoted yet".to_owned());
        }
        Ok(())
    }
}
