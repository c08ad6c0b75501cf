//! How many more replicas may stop before the cluster does.

use vsrlog::{Membership, ReplicaId};

/// Returns the largest number of voters that can be stopped, whichever they are, so that one of the
/// others can still start a view and commit in it. `ready` has each ready replica, with its links.
pub(super) fn count_stoppable_voters(
    membership: &Membership,
    ready: &[(ReplicaId, &[ReplicaId])],
) -> usize {
    let quorum = membership.get_view_change_quorum().max(membership.get_replication_quorum());
    let voters: Vec<_> = ready.iter().filter(|(id, _)| membership.is_voter(*id)).collect();
    let can_continue_without = |stopped_mask: &u32| {
        let remaining = || {
            (0..)
                .zip(&voters)
                .filter(|(index, _)| stopped_mask >> index & 1 == 0)
                .map(|(_, voter)| voter)
        };
        let is_remaining = |peer: &&ReplicaId| remaining().any(|(id, _)| id == *peer);
        remaining().any(|(_, links)| links.iter().filter(is_remaining).count() + 1 >= quorum)
    };
    let fatal_masks = (0..1u32 << voters.len()).filter(|mask| !can_continue_without(mask));
    fatal_masks.map(|mask| mask.count_ones() as usize).min().unwrap_or(0).saturating_sub(1)
}

#[cfg(test)]
mod tests {
    use vsrlog::Epoch;

    use super::*;

    /// The first `ready_count` replicas are ready.
    fn count_stoppable(zones: &[u8], ready_count: usize, is_linked: fn(u8, u8) -> bool) -> usize {
        let membership = Membership::new(Epoch(0), zones.to_vec()).unwrap();
        let list_links = |id: ReplicaId| -> Vec<_> {
            membership
                .iter_replicas()
                .filter(|&replica| replica != id && is_linked(id.0, replica.0))
                .collect()
        };
        let links: Vec<_> = membership.iter_replicas().map(list_links).collect();
        let ready = membership.iter_replicas().zip(links.iter().map(Vec::as_slice));
        count_stoppable_voters(&membership, &ready.take(ready_count).collect::<Vec<_>>())
    }

    #[test]
    fn stoppable_count_follows_the_larger_quorum() {
        let count_six =
            |ready_count| count_stoppable(&[0, 0, 1, 1, 2, 2], ready_count, |_, _| true);
        assert_eq!([6, 5, 4, 3, 0].map(count_six), [2, 1, 0, 0, 0]);
        assert_eq!(count_stoppable(&[0, 0, 0, 0, 1, 1], 6, |_, _| true), 1);
        assert_eq!(count_stoppable(&[0], 1, |_, _| true), 0);
    }

    #[test]
    fn no_voter_is_stoppable_if_only_the_primary_is_linked_to_a_quorum() {
        assert_eq!(count_stoppable(&[0, 1, 2], 3, |first, second| first == 0 || second == 0), 0);
    }
}
