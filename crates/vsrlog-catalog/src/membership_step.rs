//! The steps of a move: add the targets as standbys, exchange their roles with the sources', remove the sources, and tell
//! the catalog.
//!
//! Any number of nodes may take steps at once, and each may pause for any time. A step is therefore planned from a
//! record that the catalog had both before and after a quorum confirmed the membership, and is valid only in that
//! membership's epoch. A delayed step can then at most add the targets of a cancelled move as standbys, which the next
//! step removes, or finish a cancelled move without targets, whose result the next step records.

use vsrlog_format::quorum::{Member, MemberRole, Membership};
use vsrlog_format::route::RouteMember;

use crate::catalog::Request;
use crate::records::{GroupRecord, Move};

/// What brings a group's membership and its record closer.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum MembershipStep {
    /// Propose these members for the epoch after that of the confirmed membership.
    ChangeMembers(Vec<Member>),
    /// Submit this request to the catalog.
    Report(Request),
}

/// Returns the next step, if any. `earlier_group` was read before `membership` was confirmed, and `group` by a
/// linearizable read afterwards.
pub fn plan_membership_step(
    earlier_group: &GroupRecord,
    membership: &Membership,
    group: &GroupRecord,
) -> Option<MembershipStep> {
    if earlier_group.state != group.state || !group.is_running() {
        return None;
    }
    let mut members = membership.get_members().to_vec();
    let is_recorded =
        |member: &Member| group.iter_members().any(|other| is_same_member(member, other));
    members.retain(|member| member.role != MemberRole::Standby || is_recorded(member));
    if members.len() < membership.get_members().len() {
        return Some(MembershipStep::ChangeMembers(members));
    }
    let (group_id, epoch) = (group.route.group_id, membership.get_epoch());
    let voters = members.iter().filter(|member| member.role != MemberRole::Standby);
    let voters: Vec<_> = voters.map(RouteMember::from_member).collect::<Option<_>>()?;
    let has_voters = |expected: Vec<&RouteMember>| {
        expected.len() == voters.len() && expected.iter().all(|member| voters.contains(member))
    };
    let is_unmoved = has_voters(group.route.members.iter().collect());
    let is_moved = has_voters(group.iter_next_members().collect());
    let report = match group.find_move() {
        Some(Move { sources, targets, is_cancelled: false, .. }) if is_unmoved && !is_moved => {
            let is_absent =
                |target: &&RouteMember| membership.find_member(target.replica).is_none();
            members.extend(targets.iter().filter(is_absent).map(|target| Member {
                id: target.replica,
                zone: target.zone,
                role: MemberRole::Standby,
                address: Some(target.to_member_address()),
            }));
            if members.len() == membership.get_members().len() {
                for member in &mut members {
                    if sources.iter().any(|source| is_same_member(member, source)) {
                        member.role = MemberRole::Standby;
                    } else if targets.iter().any(|target| is_same_member(member, target)) {
                        member.role = MemberRole::Voter;
                    }
                }
            }
            return Some(MembershipStep::ChangeMembers(members));
        }
        Some(&Move { id: move_id, .. }) if is_unmoved || is_moved => {
            Request::FinishMove { group_id, move_id, is_moved, epoch }
        }
        // A tombstone may wait for this epoch, or the catalog may have missed a change.
        _ if Some(epoch) > group.epoch && !(is_unmoved && group.tombstones.is_empty()) => {
            let generation = group.route.generation;
            Request::RecordMembers { group_id, generation, epoch, members: voters }
        }
        _ => return None,
    };
    members.retain(|member| member.role != MemberRole::Standby);
    Some(match members.len() < membership.get_members().len() {
        true => MembershipStep::ChangeMembers(members),
        false => MembershipStep::Report(report),
    })
}

fn is_same_member(member: &Member, expected: &RouteMember) -> bool {
    RouteMember::from_member(member).as_ref() == Some(expected)
}
