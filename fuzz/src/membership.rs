//! The bodies that the message decoder leaves uninterpreted and that describe members: a membership,
//! as in `Membership`, `MembershipNotification`, a `Reconfigure` entry and the superblock, and an operator's
//! command with its result.

use vsrlog_format::operator::{
    MembershipChange, OperatorCommand, decode_command, decode_result, encode_command,
};
use vsrlog_format::quorum::{
    FirstView, MAX_REPLICA_COUNT, MAX_VOTER_COUNT, Member, MemberRole, Membership, MembershipRecord,
};
use vsrlog_format::types::{Epoch, ReplicaId, View};

use crate::input::Input;
use crate::limit_allocation;

/// serde reserves at most 1 MiB for a sequence, whatever length the input declares.
const MAX_ALLOCATED_BYTES: usize = 2 << 20;

/// Decodes a patched membership or command. An accepted membership must have safe quorums.
pub fn check_membership(input: &[u8]) -> bool {
    let body = build_body(&mut Input(input));
    limit_allocation(MAX_ALLOCATED_BYTES, || {
        let _ = decode_result(&body).map_err(|error| error.to_string());
        let membership = match decode_command(&body) {
            Ok(OperatorCommand::ChangeMembership(change)) => {
                Membership::from_members(change.epoch, change.members).ok()
            }
            _ => None,
        };
        let memberships = membership.into_iter().chain(Membership::decode(&body));
        memberships.inspect(check_invariants).count() > 0
    })
}

fn check_invariants(membership: &Membership) {
    assert_eq!(Membership::decode(&membership.encode()).as_ref(), Some(membership));
    assert!(membership.iter_replicas().all(|id| id.to_index() < MAX_REPLICA_COUNT));
    assert!(membership.get_voting_set().iter().all(|id| membership.contains(id)));
    let voter_count = membership.get_voter_count();
    let (replication_quorum, view_change_quorum) =
        (membership.get_replication_quorum(), membership.get_view_change_quorum());
    assert!((1..=MAX_VOTER_COUNT).contains(&voter_count), "{membership:?}");
    assert!(replication_quorum.max(view_change_quorum) <= voter_count, "{membership:?}");
    assert!(replication_quorum.min(view_change_quorum) + view_change_quorum > voter_count);
    let first_view = membership.find_first_view(View(1));
    assert!(first_view > View(1) && membership.is_voter(membership.get_primary(first_view)));
}

fn build_body(input: &mut Input<'_>) -> Vec<u8> {
    let (kind, member_count) = (input.take_index(4), 1 + input.take_index(MAX_REPLICA_COUNT));
    let members = (0..member_count as u8).map(|id| build_member(input, ReplicaId(id))).collect();
    let epoch = Epoch(input.take_byte().into());
    let mut body = match kind {
        0 => {
            let change = MembershipChange {
                epoch,
                members,
                allows_single_point_of_failure: false,
                allows_fewer_copies: false,
                allows_history_loss: false,
            };
            encode_command(&OperatorCommand::ChangeMembership(change)).to_vec()
        }
        1 => input.take_slice().to_vec(),
        _ => {
            let previous_voters =
                (0..input.take_index(member_count) as u8).map(ReplicaId).collect();
            let primary = ReplicaId(input.take_byte());
            let continued = FirstView::Continued { view: View(input.take_byte().into()), primary };
            let first_view =
                [FirstView::Next, FirstView::LedBy(primary), continued][input.take_index(3)];
            let record = MembershipRecord {
                epoch,
                version: 1,
                members,
                previous_voters,
                first_view,
                ..Default::default()
            };
            postcard::to_stdvec(&record).expect("a vector has no size limit")
        }
    };
    (0..input.take_index(4)).for_each(|_| input.patch_bytes(&mut body));
    body
}

fn build_member(input: &mut Input<'_>, id: ReplicaId) -> Member {
    let bits = input.take_byte();
    let role = [MemberRole::Voter, MemberRole::Standby, MemberRole::Demoted][usize::from(bits % 3)];
    let address = (bits >= 128).then(|| "a".repeat(input.take_index(300)));
    Member { id, zone: bits / 4 % 4, role, address }
}
