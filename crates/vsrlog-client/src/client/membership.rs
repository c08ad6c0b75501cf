//! The operator's calls that change the membership.
//!
//! Each states a goal, and proposes the next membership until a quorum confirms one that meets it.
//! A call may therefore be repeated after any error, and concurrent ones do not undo each other.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use vsrlog_client_core::{CallError, Execution};
use vsrlog_core::{ReplicaStatus, WaitReason};
use vsrlog_format::operator::{ChangeRefusal, MembershipChange, OperatorCommand, OperatorError};
use vsrlog_format::quorum::{Member, MemberRole, Membership};
use vsrlog_format::types::{ReplicaId, ReplicaSet};

use super::{Client, ClientError};

pub(super) const RETRY_INTERVAL: Duration = Duration::from_millis(10);
const PROGRESS_INTERVAL: Duration = Duration::from_millis(100);
/// A replica that has not answered within this time is reported as unreachable.
pub(super) const STATUS_TIMEOUT: Duration = Duration::from_secs(1);

impl Client {
    /// Returns the cluster's members, including every change that completed before this call. It needs
    /// answers from a replication quorum, and no operator certificate.
    pub async fn get_membership(&self) -> Result<Membership, ClientError> {
        Ok(self.find_current_status().await?.membership)
    }

    /// Returns the latest membership that a replica has announced to this client, which may be outdated.
    /// Until then it has the configured replicas, in epoch 0.
    pub fn get_known_membership(&self) -> Membership {
        self.owner.driver.get_membership()
    }

    /// Returns a clone whose changes of the voters may lower the copies or zones that a reply proves.
    pub fn with_fewer_copies_allowed(&self) -> Self {
        Self { allows_fewer_copies: true, ..self.clone() }
    }

    /// Returns a clone whose membership changes do not wait for copies of the history. Whatever only a
    /// removed member has is lost, so this is for a member whose disk is gone.
    pub fn with_history_loss_allowed(&self) -> Self {
        Self { allows_history_loss: true, ..self.clone() }
    }

    /// Adds a standby, which copies the state once it is started with an empty data directory.
    /// Without an `address`, every replica and client must have one in its configuration. In a group of a deployment, it
    /// is [`NODE@host:port`](vsrlog_format::route::RouteMember::to_member_address).
    pub async fn add_standby(
        &self,
        id: ReplicaId,
        address: Option<&str>,
        zone: u8,
    ) -> Result<Membership, ClientError> {
        address.map_or(Ok(()), crate::config::check_address)?;
        let member =
            Member { id, zone, role: MemberRole::Standby, address: address.map(str::to_owned) };
        self.change_members(false, |members| {
            match members.iter_mut().find(|other| other.id == id) {
                // The primary refuses this unless it is a repetition.
                Some(other) => *other = Member { role: other.role, ..member.clone() },
                None => members.push(member.clone()),
            }
            Ok(())
        })
        .await
    }

    /// Makes voters of `promoted` and standbys of `demoted`, in one step.
    ///
    /// It is refused if a promoted replica has not synced the log, if the old or the new voters lack a live
    /// quorum, or if fewer than a replication quorum of the new voters have copied the history by the timeout.
    /// Unless it `allows_single_point_of_failure`, it is also refused if the voters would become fewer than
    /// three, those of one zone half or a majority, or all of them necessary, or if a reply would prove fewer copies
    /// or zones.
    pub async fn change_voters(
        &self,
        promoted: &[ReplicaId],
        demoted: &[ReplicaId],
        allows_single_point_of_failure: bool,
    ) -> Result<Membership, ClientError> {
        self.change_members(allows_single_point_of_failure, |members| {
            for (ids, role) in [(demoted, MemberRole::Standby), (promoted, MemberRole::Voter)] {
                for &id in ids {
                    members.iter_mut().find(|member| member.id == id).ok_or(id)?.role = role;
                }
            }
            Ok(())
        })
        .await
    }

    /// Like [`Client::change_voters`] for `new` and `old`, but it keeps the number of voters: it changes
    /// nothing unless `new` is a standby and `old` is a voter, demoted or not.
    pub async fn replace_voter(
        &self,
        old: ReplicaId,
        new: ReplicaId,
        allows_single_point_of_failure: bool,
    ) -> Result<Membership, ClientError> {
        self.change_members(allows_single_point_of_failure, |members| {
            let find_index = |id| members.iter().position(|member| member.id == id);
            let new_index = find_index(new).ok_or(new)?;
            if let Some(old_index) = find_index(old)
                && members[old_index].role != MemberRole::Standby
                && members[new_index].role == MemberRole::Standby
            {
                members[old_index].role = MemberRole::Standby;
                members[new_index].role = MemberRole::Voter;
            }
            Ok(())
        })
        .await
    }

    /// Removes the standby `id`, if it is a member. It stops when it learns that. A voter must first
    /// be [made a standby](Client::change_voters). It is refused unless a replication quorum of the voters
    /// has copied the history by the timeout.
    pub async fn remove_standby(&self, id: ReplicaId) -> Result<Membership, ClientError> {
        self.change_members(false, |members| {
            members.retain(|member| member.id != id);
            Ok(())
        })
        .await
    }

    /// Proposes `members` for the epoch after that of `expected`, and for no later one. It succeeds once that epoch has
    /// ended, possibly by another change.
    #[doc(hidden)]
    pub async fn replace_membership(
        &self,
        expected: &Membership,
        members: Vec<Member>,
    ) -> Result<Membership, ClientError> {
        let count_voters = |members: &[Member]| {
            members.iter().filter(|member| member.role != MemberRole::Standby).count()
        };
        let is_shrinking = count_voters(&members) < count_voters(expected.get_members());
        let command = OperatorCommand::ChangeMembership(MembershipChange {
            epoch: expected.get_epoch(),
            members,
            // Fewer than three voters are a single point of failure before the change too.
            allows_single_point_of_failure: expected.get_voter_count() < 3 || is_shrinking,
            allows_fewer_copies: is_shrinking,
            allows_history_loss: false,
        });
        self.repeat_command(|membership| {
            Ok((membership.get_epoch() == expected.get_epoch()).then(|| command.clone()))
        })
        .await
    }

    /// Stores the number of disks that may be silently rolled back at the same time, which replaces
    /// [`ProtocolConfig::rollback_tolerance`](crate::tuning::ProtocolConfig) on every replica. A higher value needs so many
    /// members that `tolerance` rollbacks cannot undo it, and is not proposed until they answer this client.
    /// The maximum is 1.
    pub async fn set_rollback_tolerance(&self, tolerance: u8) -> Result<Membership, ClientError> {
        let deadline = Instant::now() + self.timeout;
        let current = self.get_membership().await?;
        Membership::check_tolerance_limit(tolerance.into())
            .map_err(|refusal| ClientError::Operator(refusal.into()))?;
        let previous = match current.find_rollback_tolerance() {
            None => crate::tuning::ProtocolConfig::default().rollback_tolerance,
            // An equal value may be from a change that too few members have synced.
            Some(stored) if stored == tolerance => tolerance.saturating_sub(1).into(),
            Some(stored) => stored.into(),
        };
        if current.find_rollback_tolerance() != Some(tolerance) {
            // The primary notices a stopped member only after a timeout, and may reach one that this client cannot.
            let check = |replicas| {
                current.check_next_tolerance_copies(tolerance.into(), previous, replicas)
            };
            self.wait_for_members(&current, deadline, |_, _| true, check).await?;
        }
        let membership = self
            .repeat_command(|membership| {
                let command = OperatorCommand::SetRollbackTolerance {
                    epoch: membership.get_epoch(),
                    tolerance,
                };
                Ok((membership.find_rollback_tolerance() != Some(tolerance)).then_some(command))
            })
            .await?;
        // The first head in the new epoch that each member has reported.
        let mut epoch_ops = BTreeMap::new();
        let has_synced_epoch = |id, status: &ReplicaStatus| {
            status.head.epoch >= membership.get_epoch()
                && status.synced_op >= *epoch_ops.entry(id).or_insert(status.head.op)
        };
        let check = |synced| membership.check_tolerance_copies(previous, synced);
        (self.wait_for_members(&membership, deadline, has_synced_epoch, check).await)
            .map_err(ClientError::into_unknown_outcome)?;
        Ok(membership)
    }

    /// Waits until `check_members` accepts the members that have reported a status that satisfies `predicate`.
    async fn wait_for_members(
        &self,
        membership: &Membership,
        deadline: Instant,
        mut predicate: impl FnMut(ReplicaId, &ReplicaStatus) -> bool,
        check_members: impl Fn(ReplicaSet) -> Result<(), ChangeRefusal>,
    ) -> Result<(), ClientError> {
        let (client, mut members) = (self.with_timeout(STATUS_TIMEOUT), ReplicaSet::default());
        loop {
            for id in membership.iter_replicas() {
                if !members.contains(id)
                    && check_members(members).is_err()
                    && let Ok(status) = client.get_status(id).await
                    && predicate(id, &status)
                {
                    members.insert(id);
                }
            }
            let Err(refusal) = check_members(members) else {
                return Ok(());
            };
            if Instant::now() >= deadline {
                return Err(ClientError::Operator(refusal.into()));
            }
            self.sleep_for(RETRY_INTERVAL).await;
        }
    }

    /// Waits, without a time limit, until the member `id` is [ready](ReplicaStatus::is_ready), or has the
    /// committed log and waits only for a primary that cannot commit, as on full disks.
    /// Meanwhile `report_progress` gets its status, or `None` if it does not answer, up to ten times per
    /// second.
    pub async fn wait_until_caught_up(
        &self,
        id: ReplicaId,
        mut report_progress: impl FnMut(Option<&ReplicaStatus>),
    ) -> Result<(), ClientError> {
        // The answer tells this client where the member is.
        let commit = self.find_current_status().await?.commit;
        let client = self.with_timeout(STATUS_TIMEOUT);
        loop {
            let status = match client.get_status(id).await {
                Err(ClientError::Call(CallError::Timeout { .. })) => None,
                Err(ClientError::Incompatible { cause, .. }) if cause.is_waiting_to_start() => None,
                result => Some(result?),
            };
            report_progress(status.as_ref());
            let is_caught_up = status.is_some_and(|status| match status.wait_reason {
                Some(WaitReason::PrimaryNotServing { .. }) => {
                    status.synced_op >= commit.max(status.commit)
                }
                _ => status.is_ready(),
            });
            if is_caught_up {
                return Ok(());
            }
            self.sleep_for(PROGRESS_INTERVAL).await;
        }
    }

    /// Proposes the result of `edit` until it changes nothing. `edit` fails with an id that is not a
    /// member.
    async fn change_members(
        &self,
        allows_single_point_of_failure: bool,
        edit: impl Fn(&mut Vec<Member>) -> Result<(), ReplicaId>,
    ) -> Result<Membership, ClientError> {
        self.repeat_command(|membership| {
            let (epoch, mut members) = (membership.get_epoch(), membership.get_members().to_vec());
            edit(&mut members).map_err(|replica| CallError::UnknownReplica { replica, epoch })?;
            crate::config::check_member_nodes(&members)
                .map_err(crate::ConfigError::InvalidValue)?;
            let is_changed = members != membership.get_members();
            let change = MembershipChange {
                epoch,
                members,
                allows_single_point_of_failure,
                allows_fewer_copies: self.allows_fewer_copies,
                allows_history_loss: self.allows_history_loss,
            };
            Ok(is_changed.then_some(OperatorCommand::ChangeMembership(change)))
        })
        .await
    }

    /// Sends the command for the current membership until there is none. A refusal that a view change or
    /// a short lag can cause is final only at the timeout, which starts again while a removal's verification advances.
    pub(super) async fn repeat_command(
        &self,
        create_command: impl Fn(&Membership) -> Result<Option<OperatorCommand>, ClientError>,
    ) -> Result<Membership, ClientError> {
        let (mut deadline, mut last_progress) = (Instant::now() + self.timeout, None);
        // The epoch of the first attempt that was accepted or got no answer.
        let mut pending_epoch = None;
        let error = loop {
            let ReplicaStatus { membership, primary, view, .. } =
                match self.find_current_status().await {
                    Ok(status) => status,
                    Err(error) => break error,
                };
            let command = match create_command(&membership) {
                Ok(Some(command)) => command,
                Ok(None) => return Ok(membership),
                Err(error) => break error,
            };
            let (client, epoch) = (self.with_timeout(STATUS_TIMEOUT), membership.get_epoch());
            let result = client.send_operator_command(primary, &command).await;
            let error =
                result.err().unwrap_or(ClientError::NoNewEpoch { epoch, timeout: self.timeout });
            if error.get_execution() != Execution::NotExecuted {
                pending_epoch.get_or_insert(epoch);
            }
            if let ClientError::Operator(OperatorError::ChangeRefused(refusal)) = &error
                && let ChangeRefusal::CopiesNotVerified { verified_bytes, missing_bytes } = *refusal
                && let progress = Some((view, verified_bytes, Reverse(missing_bytes)))
                && progress > last_progress
            {
                (deadline, last_progress) = (Instant::now() + self.timeout, progress);
            }
            if !is_temporary(&error) {
                // A permanent refusal applies to every attempt in its epoch.
                pending_epoch.take_if(|pending| {
                    *pending == epoch && matches!(error, ClientError::Operator(_))
                });
                break error;
            } else if Instant::now() >= deadline {
                break error;
            }
            self.sleep_for(RETRY_INTERVAL).await;
        };
        Err(if pending_epoch.is_some() { error.into_unknown_outcome() } else { error })
    }

    pub(super) async fn sleep_for(&self, duration: Duration) {
        let _ = self.owner.driver.runtime.limit_time(duration, std::future::pending::<()>()).await;
    }
}

fn is_temporary(error: &ClientError) -> bool {
    use ChangeRefusal::{Busy, HistoryNotCopied, NoLiveQuorum, NotReady, WrongEpoch};
    matches!(
        error,
        ClientError::NoNewEpoch { .. }
            | ClientError::Call(
                CallError::Timeout { .. }
                    | CallError::Cancelled { .. }
                    | CallError::UnknownReplica { .. }
            )
            | ClientError::Operator(
                OperatorError::NotPrimary { .. }
                    | OperatorError::ChangeRefused(
                        Busy | WrongEpoch { .. }
                            | NotReady { .. }
                            | NoLiveQuorum { .. }
                            | HistoryNotCopied { .. }
                            | ChangeRefusal::CopiesNotVerified { .. }
                            | ChangeRefusal::VotersLackHistory { .. }
                            | ChangeRefusal::StandbysLackHistory { .. }
                            | ChangeRefusal::NoLinkedSuccessor
                            | ChangeRefusal::ToleranceNeedsMembers { .. }
                            | ChangeRefusal::LogNotImported { .. }
                    )
            )
    )
}
