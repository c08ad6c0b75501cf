//! Why a view was given up. The replica that proposes the next view decides that from the complaints
//! that it hears, heartbeats spread it, and every replica reports it once.

use vsrlog_format::message::{Role, ViewChangeReason};
use vsrlog_format::types::{ReplicaId, View};

use crate::replica::action::{Action, Actions};
use crate::replica::context::StepContext;
use crate::replica::liveness::election::Election;

/// A view that a replica has entered.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ViewChangeReport {
    /// The view.
    pub view: View,
    /// Its primary.
    pub primary: ReplicaId,
    /// Why the view replaced the one before.
    pub reason: ViewChangeReason,
}

#[derive(Clone, Debug, Default)]
pub(in crate::replica) struct ViewReason {
    reason: ViewChangeReason,
    /// The report of the current view while its reason is unknown, with this replica's own complaint.
    pending_report: Option<ViewChangeReport>,
}

impl ViewReason {
    pub(in crate::replica) fn get_reason(&self) -> ViewChangeReason {
        self.reason
    }

    /// Records that this replica leaves its view for `view`.
    pub(super) fn record_view_reason(
        &mut self,
        context: &StepContext,
        actions: &mut Actions,
        election: &Election,
        view: View,
        reason: ViewChangeReason,
    ) {
        actions.extend(self.pending_report.take().map(Action::ReportViewChange));
        let report = ViewChangeReport {
            view,
            primary: context.consensus.get_membership().get_primary(view),
            reason: context.explain_complaints(election),
        };
        *self = ViewReason { reason: ViewChangeReason::Unknown, pending_report: Some(report) };
        self.learn_view_reason(actions, reason);
    }

    /// Adopts `reason` for the current view, unless that has one.
    pub(super) fn learn_view_reason(&mut self, actions: &mut Actions, reason: ViewChangeReason) {
        if self.reason == ViewChangeReason::Unknown && reason != self.reason {
            self.reason = reason;
            let report = self.pending_report.take();
            actions.extend(
                report
                    .map(|report| Action::ReportViewChange(ViewChangeReport { reason, ..report })),
            );
        }
    }
}

impl StepContext<'_> {
    /// Returns why this replica would end its view. The primary knows that best, and a replica that
    /// has just started knows it least.
    pub(super) fn explain_complaints(&self, election: &Election) -> ViewChangeReason {
        let find_heartbeat =
            |replica| self.peers.find_heartbeat_in_view(replica, self.consensus.get_view());
        let primary = find_heartbeat(self.consensus.get_primary())
            .filter(|heartbeat| heartbeat.role == Role::Primary);
        let peers = self.iter_other_replicas().filter_map(find_heartbeat);
        let reason = (primary.map(|heartbeat| heartbeat.complaint_reason).into_iter())
            .chain(election.find_complaint())
            .chain(peers.map(|heartbeat| heartbeat.complaint_reason))
            .filter(|&reason| reason != ViewChangeReason::Unknown)
            .min_by_key(|&reason| reason == ViewChangeReason::Boot);
        reason.unwrap_or_default()
    }
}
