//! What a part of the replica may read besides its own state.
//!
//! A part that takes a [`StepContext`] and the action queue cannot change the consensus state or another part.
//! With a [`LogContext`] it can also read and repair entries and save checkpoints, but it cannot change the view, the
//! head or the commit number.

use std::ops::Deref;

use vsrlog_format::message::{CLIENT, Message, Payload, Rejection, RejectionReason, TrafficClass};
use vsrlog_format::types::{BootId, ConnectionId, Instant, ReplicaId, ReplicaSet, SessionId};

use crate::config::ProtocolConfig;
use crate::replica::action::{Action, Actions};
use crate::replica::consensus::state::ConsensusState;
use crate::replica::consensus::state::log::Log;
use crate::replica::liveness::peers::Peers;
use crate::replica::time::clock::Clock;

pub(super) struct StepContext<'a, C = &'a ConsensusState> {
    pub(super) id: ReplicaId,
    pub(super) boot_id: BootId,
    pub(super) config: &'a ProtocolConfig,
    pub(super) consensus: C,
    pub(super) peers: &'a Peers,
    pub(super) clock: &'a Clock,
}

pub(super) type LogContext<'a> = StepContext<'a, LogAccess<'a>>;

/// The consensus state, which is read-only except for [`ConsensusState::get_log_mut`].
pub(super) struct LogAccess<'a>(&'a mut ConsensusState);

impl<'a> LogAccess<'a> {
    pub(super) fn new(consensus: &'a mut ConsensusState) -> Self {
        Self(consensus)
    }

    pub(super) fn get_log_mut(&mut self) -> &mut Log {
        self.0.get_log_mut()
    }
}

impl Deref for LogAccess<'_> {
    type Target = ConsensusState;

    fn deref(&self) -> &ConsensusState {
        self.0
    }
}

/// Creates the [`StepContext`] of a replica. Unlike a method, it leaves the other fields free for a mutable borrow.
macro_rules! create_context {
    ($replica:expr) => {
        $crate::replica::context::create_context!($replica, &$replica.consensus)
    };
    ($replica:expr, $consensus:expr) => {
        $crate::replica::context::StepContext {
            id: $replica.id,
            boot_id: $replica.boot_id,
            config: &$replica.config,
            consensus: $consensus,
            peers: &$replica.peers,
            clock: &$replica.clock,
        }
    };
}
pub(super) use create_context;

/// Creates the [`LogContext`] of a replica.
macro_rules! create_log_context {
    ($replica:expr) => {
        $crate::replica::context::create_context!(
            $replica,
            $crate::replica::context::LogAccess::new(&mut $replica.consensus)
        )
    };
}
pub(super) use create_log_context;

impl LogContext<'_> {
    pub(super) fn to_read_only(&self) -> StepContext<'_> {
        create_context!(self, &*self.consensus)
    }
}

impl<C: Deref<Target = ConsensusState>> StepContext<'_, C> {
    pub(super) fn get_now(&self) -> Instant {
        self.clock.get_running_time()
    }

    pub(super) fn iter_other_replicas(&self) -> impl Iterator<Item = ReplicaId> + use<C> {
        let own_id = self.id;
        self.consensus.get_membership().iter_replicas().filter(move |&replica| replica != own_id)
    }

    /// Iterates over the other replicas that have weight and are not among `responders`.
    pub(super) fn iter_awaited_replicas(
        &self,
        responders: ReplicaSet,
    ) -> impl Iterator<Item = ReplicaId> + use<C> {
        let is_awaited = |&replica: &ReplicaId| {
            self.consensus.get_membership().has_weight(replica) && !responders.contains(replica)
        };
        self.iter_other_replicas().filter(is_awaited).collect::<ReplicaSet>().iter()
    }

    pub(super) fn is_in_own_zone(&self, replica: ReplicaId) -> bool {
        self.consensus.get_membership().find_zone(replica)
            == self.consensus.get_membership().find_zone(self.id)
    }

    pub(super) fn is_voter(&self) -> bool {
        self.consensus.get_membership().is_voter(self.id)
    }

    pub(super) fn has_weight(&self) -> bool {
        self.consensus.get_membership().has_weight(self.id)
    }

    pub(super) fn create_message(&self, receiver: ReplicaId, payload: Payload) -> Message {
        Message {
            epoch: self.consensus.get_membership().get_epoch(),
            view: self.consensus.get_view(),
            sender: self.id,
            receiver,
            payload,
        }
    }

    /// Sends `payload`. A control message takes a relay if the direct link is down.
    pub(super) fn send_to_replica(
        &self,
        actions: &mut Actions,
        receiver: ReplicaId,
        payload: Payload,
    ) {
        let is_control = payload.get_traffic_class() == TrafficClass::Control;
        let next_hop = if is_control { self.peers.find_next_hop(receiver) } else { receiver };
        actions.push_back(Action::SendToReplica(next_hop, self.create_message(receiver, payload)));
    }

    pub(super) fn send_to_client(
        &self,
        actions: &mut Actions,
        connection: ConnectionId,
        payload: Payload,
    ) {
        let message = self.create_message(CLIENT, payload);
        actions.push_back(Action::SendToClient(connection, message));
    }

    pub(super) fn send_rejection(
        &self,
        actions: &mut Actions,
        connection: ConnectionId,
        reason: RejectionReason,
        session: SessionId,
        id: u64,
    ) {
        self.send_to_client(
            actions,
            connection,
            Payload::Rejection(Rejection { reason, session, id }),
        );
    }
}
