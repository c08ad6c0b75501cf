//! How a replica learns its membership and enters a new epoch (section 7 of the 2012 paper).
//!
//! A membership is defined by a committed entry, so it is a fact that may come from anywhere: from
//! the executor, or from a peer. A replica enters its epoch in the view that proposed it, if that view
//! continues (see `continuation`) and the replica has not left it. Otherwise it enters a higher view.
//! The view change that follows needs the previous voters too (see [`Membership::count_votes`]), so to
//! the old epoch it is a view change like any other, and the restart rules hold across the boundary.

use vsrlog_executor::state_machine::UnsupportedVersion;
use vsrlog_format::entry::Body;
use vsrlog_format::message::{CLIENT, Message, NoFields, Payload, ViewChangeReason};
use vsrlog_format::quorum::{MAX_REPLICA_COUNT, Membership};
use vsrlog_format::storage::StoredState;
use vsrlog_format::types::{ConnectionId, Epoch, Instant, OpNumber, ReplicaId, View};

use crate::replica::action::{Action, FatalError, TraceEvent};
use crate::replica::context::create_context;
use crate::replica::{Replica, ReplicaOptions};

/// A replica stops this many suspicion timeouts after it has learned of its removal. Its own log or a
/// lagging peer may show the removal before any peer shows a later epoch that adds it again.
const REMOVAL_TIMEOUTS: u32 = 32;

#[derive(Clone, Debug)]
pub(in crate::replica) struct Epochs {
    /// Whether the membership is only a placeholder. The replica then sends nothing but requests
    /// for the real one.
    pub(in crate::replica) is_joining: bool,
    /// The membership of the last `Reconfigure` entry that the executor has applied.
    applied: Option<Membership>,
    /// The last known epoch without this replica, and when it stops.
    removal: Option<(Epoch, Instant)>,
    address: Option<String>,
    pub(in crate::replica) supported_version: u32,
    /// When this boot first saw a started view in the epoch that the last failover defined.
    pub(super) failover_view_seen_at: Option<Instant>,
}

impl Epochs {
    pub(in crate::replica) fn new(options: &ReplicaOptions, stored: &StoredState) -> Self {
        let (address, epoch) = (options.address.clone(), options.membership.get_epoch());
        let supported_version = options.state_machine_version;
        let mut epochs = Self {
            is_joining: false,
            applied: None,
            removal: None,
            address,
            supported_version,
            failover_view_seen_at: None,
        };
        // An empty directory gets epoch 0 from a configuration file, which may list other replicas.
        epochs.is_joining = stored.durable_state.is_empty && epoch == Epoch(0)
            || stored.head.epoch > epoch
            || !epochs.is_member(options.id, &options.membership);
        epochs
    }

    pub(super) fn is_removed(&self) -> bool {
        self.removal.is_some()
    }

    /// An id may be reused, so a member at another address is another replica.
    fn is_member(&self, id: ReplicaId, membership: &Membership) -> bool {
        membership.find_member(id).is_some_and(|member| {
            member.address.is_none() || self.address.is_none() || member.address == self.address
        })
    }
}

impl Replica {
    /// Handles a message that is about the membership, or that was sent under another one.
    pub(in crate::replica) fn handle_epoch_message(&mut self, message: Message) {
        let is_sender_behind = message.epoch < self.consensus.get_membership().get_epoch();
        match message.payload {
            Payload::Membership(_, body) => {
                if let Some(membership) = Membership::decode(body.get_bytes()) {
                    self.learn_membership(membership, message.view);
                }
            }
            Payload::Heartbeat(_) if self.epochs.is_joining || !is_sender_behind => {
                self.send_to_replica(message.sender, Payload::RequestMembership(NoFields {}));
            }
            // A joining replica would adopt a membership that this one knows to be outdated.
            Payload::RequestMembership(_) if self.epochs.removal.is_some() => {}
            Payload::Heartbeat(_) | Payload::RequestMembership(_) if !self.epochs.is_joining => {
                self.send_membership(message.sender);
            }
            _ => {}
        }
    }

    /// Handles a message from a node on which this replica knows no member. Its sender may have the id of another
    /// replica, so the two only exchange their memberships.
    pub fn handle_non_member_message(&mut self, message: Message) {
        let Message { sender, receiver, .. } = message;
        if receiver == self.id && sender != self.id && sender.to_index() < MAX_REPLICA_COUNT {
            if message.epoch > self.get_epoch() {
                self.record_sender_epoch(&message);
            }
            self.handle_epoch_message(message);
        }
    }

    /// Returns the replica's membership, which is a placeholder until it has joined.
    pub fn get_membership(&self) -> &Membership {
        self.consensus.get_membership()
    }

    /// Records a membership that the executor has applied or restored.
    pub(in crate::replica) fn handle_membership_applied(&mut self, membership: Membership) {
        if self.require_version(&membership) {
            self.epochs.applied = Some(membership);
        }
    }

    pub(in crate::replica) fn advance_epoch(&mut self) {
        // The log of a replica that is joining may have epochs from before it was added.
        if let Some(membership) = self.epochs.applied.take_if(|_| !self.epochs.is_joining) {
            self.learn_membership(membership, View(0));
        }
        let now = self.get_now();
        if let Some((epoch, _)) = self.epochs.removal.take_if(|(_, deadline)| now >= *deadline) {
            self.actions.push_back(Action::Stop(FatalError::Removed { epoch }));
        }
    }

    /// Handles the notification of an authenticated replica that `epoch` has no member with this replica's id.
    pub fn handle_removal_notification(&mut self, epoch: Epoch) {
        if !self.epochs.is_joining && epoch > self.consensus.get_membership().get_epoch() {
            self.record_removal(epoch);
        }
    }

    /// Handles the refusal of this replica's key, whose owner is no member of `epoch`.
    pub fn handle_key_revocation(&mut self, epoch: Epoch) {
        // A peer that is behind must not stop a member of a later epoch.
        if self.epochs.is_joining || epoch >= self.get_epoch() {
            self.record_removal(epoch);
        }
    }

    /// Returns the epoch of the replica's membership. It is cheap enough for every step.
    pub fn get_epoch(&self) -> Epoch {
        self.consensus.get_membership().get_epoch()
    }

    fn record_removal(&mut self, epoch: Epoch) {
        let deadline = self.get_now() + self.peers.get_timeout() * REMOVAL_TIMEOUTS;
        let (removal_epoch, _) = self.epochs.removal.get_or_insert((epoch, deadline));
        *removal_epoch = epoch.max(*removal_epoch);
    }

    /// Adopts `membership` if it is new. A replica has been seen in `view` of its epoch.
    pub(super) fn learn_membership(&mut self, membership: Membership, view: View) {
        let (epoch, own_epoch) =
            (membership.get_epoch(), self.consensus.get_membership().get_epoch());
        let is_joining = self.epochs.is_joining;
        let is_new = if is_joining {
            epoch >= own_epoch.max(self.consensus.get_head().epoch) && membership.contains(self.id)
        } else {
            epoch > own_epoch
        };
        if !is_new {
            return;
        }
        let head = self.consensus.get_head();
        let is_failover = epoch.get_generation() > own_epoch.max(head.epoch).get_generation();
        if is_failover
            && head.op > OpNumber(0)
            && !self.consensus.get_membership().is_promoted_by(&membership, self.id)
        {
            return self.actions.push_back(Action::Stop(FatalError::FailedOver { epoch }));
        }
        if !self.epochs.is_member(self.id, &membership) {
            return self.record_removal(epoch);
        }
        if self.epochs.removal.take_if(|(removal_epoch, _)| *removal_epoch < epoch).is_some() {
            self.trace_event(TraceEvent::RejoinedAfterRemoval);
        }
        if !self.require_version(&membership) {
            return;
        }
        let previous = self.consensus.enter_epoch(membership);
        self.epochs.is_joining = false;
        if is_failover {
            self.epochs.failover_view_seen_at = None;
            self.peers.discard_heartbeats();
            self.entry_point.discard_submissions(&create_context!(self), &mut self.actions);
        }
        self.actions.request_step();
        self.peers.set_membership(self.consensus.get_membership());
        self.trace_event(if is_joining { TraceEvent::Joined } else { TraceEvent::EnteredEpoch });
        let continued_view = self.consensus.get_membership().find_continued_view();
        let view = view.max(continued_view.unwrap_or(epoch.get_lowest_view()));
        if view > self.consensus.get_view() {
            self.enter_view(view, ViewChangeReason::Unknown);
        } else if is_joining {
            // It stays an observer, as after a restart in this view.
            self.save_state();
        } else if continued_view == Some(self.consensus.get_view()) {
            self.continue_view();
        } else {
            // Its own view number may have started in the old epoch.
            let first_view =
                self.consensus.get_membership().find_first_view(self.consensus.get_view());
            self.enter_view(first_view, ViewChangeReason::MembershipChange);
        }
        // Heartbeats would spread it too, a round trip later, and would not reach a removed replica.
        let own_id = self.id;
        for replica in previous.iter_replicas().filter(|&replica| replica != own_id && !is_joining)
        {
            self.send_membership(replica);
        }
        let notification = self.create_message(CLIENT, self.create_membership_notification());
        self.actions.push_back(Action::SendToAllClients(notification));
    }

    /// Stops the replica, and returns false, if its state machine is too old for `membership`.
    fn require_version(&mut self, membership: &Membership) -> bool {
        let (active, supported) = (membership.get_version(), self.epochs.supported_version);
        if active > supported {
            let error = FatalError::UnsupportedVersion(UnsupportedVersion { active, supported });
            self.actions.push_back(Action::Stop(error));
        }
        active <= supported
    }

    /// Sends the membership to a silent `replica` that is one of at most two voters. If its epoch is lower, this
    /// replica's heartbeats keep it from voting (see `sole_voter`), and its request for the membership may not arrive.
    pub(in crate::replica) fn offer_membership(&mut self, replica: ReplicaId) {
        let membership = self.consensus.get_membership();
        if membership.get_epoch() > Epoch(0)
            && membership.get_voter_count() <= 2
            && membership.is_voter(replica)
            && !self.peers.get_heard().contains(replica)
            // A joining replica is silent too, and would adopt the outdated membership.
            && !self.epochs.is_removed()
        {
            self.send_membership(replica);
        }
    }

    fn send_membership(&mut self, replica: ReplicaId) {
        let body = Body::new(self.consensus.get_membership().encode());
        self.send_to_replica(replica, Payload::Membership(NoFields {}, body));
    }

    fn create_membership_notification(&self) -> Payload {
        Payload::MembershipNotification(
            NoFields {},
            Body::new(self.consensus.get_membership().encode()),
        )
    }

    pub(in crate::replica) fn send_membership_notification(&mut self, connection: ConnectionId) {
        if !self.epochs.is_joining {
            self.send_to_client(connection, self.create_membership_notification());
        }
    }
}
