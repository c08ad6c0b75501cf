//! Tells the application when its replica's view, role or standing changes.

use tokio::sync::watch;
use vsrlog_client::{Role, Standing};
use vsrlog_core::ReplicaStatus;
use vsrlog_format::types::{ReplicaId, View};

/// What a replica believes about its part in the cluster.
///
/// It is a hint, not a lease: a paused or isolated replica can believe that it is the primary after
/// another has taken over. Use it to decide who does background work, and let the state machine
/// decide whose requests count.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[non_exhaustive]
pub struct RoleState {
    /// The replica's view, which never decreases.
    pub view: View,
    /// The primary of that view.
    pub primary: ReplicaId,
    /// What the replica does in the view.
    pub role: Role,
    /// Whether it has caught up since its start.
    pub standing: Standing,
}

impl RoleState {
    /// Returns whether the replica serves as the primary.
    pub fn is_primary(&self) -> bool {
        self.role == Role::Primary && self.standing == Standing::Verified
    }
}

/// Observes a replica's [`RoleState`], in any executor. A slow observer skips to the latest state.
#[derive(Clone, Debug)]
pub struct RoleWatcher(watch::Receiver<RoleState>);

impl RoleWatcher {
    /// Returns the current state at the first call, and afterwards waits for a change. Returns
    /// `None` once the replica has stopped.
    pub async fn next_state(&mut self) -> Option<RoleState> {
        self.0.changed().await.ok()?;
        self.0.has_changed().ok()?;
        Some(*self.0.borrow_and_update())
    }
}

/// Dropping it ends the watchers.
pub(super) struct RolePublisher(watch::Sender<RoleState>);

impl RolePublisher {
    pub(super) fn new(status: &ReplicaStatus) -> (Self, RoleWatcher) {
        let (sender, mut receiver) = watch::channel(to_role_state(status));
        receiver.mark_changed();
        (Self(sender), RoleWatcher(receiver))
    }

    pub(super) fn publish_status(&self, status: &ReplicaStatus) {
        let state = to_role_state(status);
        self.0.send_if_modified(|previous| std::mem::replace(previous, state) != state);
    }
}

fn to_role_state(
    &ReplicaStatus { view, primary, role, standing, .. }: &ReplicaStatus,
) -> RoleState {
    RoleState { view, primary, role, standing }
}
