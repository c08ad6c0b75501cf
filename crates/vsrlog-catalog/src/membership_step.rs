//! The steps of a move: add the target as a standby, exchange its role with the source's, remove the source, and tell
//! the catalog.
//!
//! Any number of nodes may take steps at once, and each may pause for any time. A step is therefore planned from a
//! record that the catalog had both before and after a quorum confirmed the membership, and is valid only in that
//! membership's epoch. A delayed step can then at most add the target of a cancelled move as a standby, which the next
//! step removes.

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
    if earlier_group.state != group.state || !group.is_open() {
        return None;
    }
    let mut members = membership.get_members().to_vec();
    let is_recorded =
        |member: &Member| group.iter_members().any(|other| is_same_member(member, other));
    members.retain(|member| member.role != MemberRole::Standby || is_recorded(member));
    if members.len() < membership.get_members().len() {
        return Some(MembershipStep::ChangeMembers(members));
    }
    let &Move { id: move_id, ref source, ref target, is_cancelled } = group.find_move()?;
    let finish_move = |is_moved| {
        let group_id = group.route.group_id;
        Some(MembershipStep::Report(Request::FinishMove { group_id, move_id, is_moved }))
    };
    // Each result is an index into `members`, and whether that member votes or is only demoted.
    let find_member = |expected| {
        let index = members.iter().position(|member| is_same_member(member, expected))?;
        Some((index, members[index].role != MemberRole::Standby))
    };
    match (find_member(source), find_member(target)) {
        (Some((_, true)), None) if is_cancelled => return finish_move(false),
        (Some((_, true)), None) => members.push(Member {
            id: target.replica,
            zone: target.zone,
            role: MemberRole::Standby,
            address: Some(target.to_member_address()),
        }),
        (Some((_, true)), Some((target_index, false))) if is_cancelled => {
            members.remove(target_index);
        }
        (Some((source_index, true)), Some((target_index, false))) => {
            members[source_index].role = MemberRole::Standby;
            members[target_index].role = MemberRole::Voter;
        }
        (Some((source_index, false)), Some((_, true))) => _ = members.remove(source_index),
        (None, Some((_, true))) => return finish_move(true),
        // No step leads here, so an operator has changed the membership.
        _ => return None,
    }
    Some(MembershipStep::ChangeMembers(members))
}

fn is_same_member(member: &Member, expected: &RouteMember) -> bool {
    RouteMember::from_member(member).as_ref() == Some(expected)
}
