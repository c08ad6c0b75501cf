//! The quorum sizes intersect as the safety argument requires, for every assignment of zones.

use vsrlog_format::quorum::{MAX_VOTER_COUNT, Membership};
use vsrlog_format::types::{Epoch, ReplicaId, View};

fn create_membership(zones: &[u8]) -> Membership {
    Membership::new(Epoch(0), zones.to_vec()).unwrap()
}

fn iter_memberships() -> impl Iterator<Item = Membership> {
    (1..=MAX_VOTER_COUNT as u32).flat_map(|replica_count| {
        (0..3u32.pow(replica_count)).map(move |code| {
            let zones: Vec<u8> =
                (0..replica_count).map(|i| (code / 3u32.pow(i) % 3) as u8).collect();
            create_membership(&zones)
        })
    })
}

#[test]
fn six_replicas_in_three_zones_use_quorums_of_three_and_four() {
    let membership = create_membership(&[0, 0, 1, 1, 2, 2]);
    assert_eq!(membership.get_replication_quorum(), 3);
    assert_eq!(membership.get_view_change_quorum(), 4);
    assert_eq!(membership.get_recovery_quorum(), 3);
    assert_eq!([0, 1, 6].map(|count| membership.get_vote_quorum(count, 1)), [4, 5, 5]);
    let primaries = [1, 2, 3, 4, 5, 6, 7].map(|view| membership.get_primary(View(view)).0);
    assert_eq!(primaries, [0, 2, 4, 1, 3, 5, 0]);
    assert_eq!(membership.find_next_view(View(1), ReplicaId(0)), View(7));
    assert_eq!(
        membership.find_replicated_value(membership.iter_replicas().zip([9, 1, 7, 0, 8, 2])),
        7
    );
    assert_eq!(membership.find_replicated_value(membership.iter_replicas().zip([9, 8])), 0);
}

/// These are the voters that remain of six when a zone has been demoted.
#[test]
fn four_voters_in_two_zones_need_no_extra_vote_for_one_rollback() {
    let count_votes = |zones, tolerance| create_membership(zones).get_vote_quorum(4, tolerance);
    assert_eq!([0, 1, 2].map(|tolerance| count_votes(&[0, 0, 1, 1], tolerance)), [3, 3, 4]);
    assert_eq!(count_votes(&[0, 1, 2, 3], 1), 4);
}

#[test]
fn quorums_intersect_and_span_zones() {
    for membership in iter_memberships() {
        let zones: Vec<u8> = membership.get_members().iter().map(|member| member.zone).collect();
        let replica_count = membership.get_voter_count();
        let (replication, view_change) =
            (membership.get_replication_quorum(), membership.get_view_change_quorum());
        assert!(replication <= replica_count && replication + view_change > replica_count);
        assert!(2 * view_change > replica_count);
        // Both sets exclude the recovering replica.
        assert!(membership.get_recovery_quorum() + (view_change - 1) > replica_count - 1);
        if replica_count > 1 {
            // One of the shared replicas may have been rolled back.
            let vote_count = membership.get_vote_quorum(1, 1);
            assert!(replication.min(view_change) + vote_count >= replica_count + 2, "{zones:?}");
        }
        for zone in &zones {
            let zone_size = zones.iter().filter(|&other| other == zone).count();
            assert!(zone_size == replica_count || replication > zone_size, "{zones:?}");
        }
    }
}

#[test]
fn replica_count_outside_the_range_is_refused() {
    for replica_count in [0, 10] {
        let error = Membership::new(Epoch(0), vec![0; replica_count]).unwrap_err();
        assert_eq!(error.to_string(), format!("a cluster has 1 to 9 voters, not {replica_count}"));
    }
}

#[test]
fn id_beyond_every_set_is_no_member() {
    let membership = create_membership(&[0; 9]);
    assert!(
        (9..=u8::MAX).map(ReplicaId).all(|id| !membership.contains(id) && !membership.is_voter(id))
    );
}

/// Disk format 1 was released with an optional replica id in place of `FirstView`.
#[test]
fn released_encodings_of_the_first_view_are_decoded() {
    // Epoch 1, version 1, the voters 0 and 1 in zone 0 without addresses, and the previous voter 0.
    let prefix = [1, 1, 2, 0, 0, 0, 0, 1, 0, 0, 0, 1];
    for (suffix, expected_view) in [(&[0][..], View(5)), (&[1, 1], View(6))] {
        let bytes = [&prefix, suffix].concat();
        let membership = Membership::decode(&bytes).unwrap();
        assert_eq!(
            (membership.find_first_view(View(4)), membership.encode()),
            (expected_view, bytes)
        );
    }
}
