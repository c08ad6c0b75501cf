//! The safety properties, each a predicate that must hold in every reachable state.

use stateright::Property;

use super::ProtocolModel;
use super::state::{State, iter_mask};
use super::tree::{LogTree, Viewstamp};
use super::view_change::create_vote;

/// No view has started twice, so a viewstamp identifies one entry.
pub const VIEW_STARTS_ONCE: &str = "a view starts at most once";
/// All committed entries lie on one log.
pub const ONE_ORDER: &str = "committed entries have one order";
/// Every view above that of a commit holds the entry, and so would any view that started next.
pub const COMMITS_SURVIVE: &str = "no committed entry is lost";
/// No primary completes a read round that began after a later view had committed.
pub const READS_ARE_CURRENT: &str = "no read is stale";

pub(super) fn list_properties() -> Vec<Property<ProtocolModel>> {
    vec![
        Property::always(VIEW_STARTS_ONCE, |_, state: &State| !state.has_view_started_twice),
        Property::always(ONE_ORDER, |_, state| has_one_order(state)),
        Property::always(COMMITS_SURVIVE, |model, state: &State| {
            do_later_views_hold_commits(&state.tree) && would_next_view_hold_commits(model, state)
        }),
        Property::always(READS_ARE_CURRENT, are_reads_current),
    ]
}

fn has_one_order(State { tree, .. }: &State) -> bool {
    let last_entry = tree.iter_commits().map(|(_, entry)| entry).max_by_key(|entry| entry.op);
    tree.iter_commits().all(|(_, entry)| tree.contains(last_entry.unwrap_or_default(), entry))
}

pub(super) fn do_later_views_hold_commits(tree: &LogTree) -> bool {
    tree.iter_commits().all(|(commit_view, entry)| {
        (tree.iter_started_views().filter(|&view| view > commit_view))
            .all(|view| tree.contains(tree[view].parent, entry))
    })
}

/// Checks one view more than the bounds without exploring it. A log can be selected if the voters
/// whose logs do not outrank it are a quorum; one more voter never undoes a quorum.
fn would_next_view_hold_commits(model: &ProtocolModel, state: &State) -> bool {
    let State { replicas, tree, .. } = state;
    let is_offered = |&log: &Viewstamp| {
        model.is_coarse() || replicas.iter().any(|voter| model.may_vote(voter) && voter.log == log)
    };
    tree.iter_logs().filter(is_offered).all(|log| {
        if tree.iter_commits().all(|(_, entry)| tree.contains(log, entry)) {
            return true;
        }
        let voters = state.select_replicas(|voter| {
            model.may_vote(voter) && model.get_log_rank(voter.log) <= model.get_log_rank(log)
        });
        !model.is_vote_quorum(iter_mask(voters).map(|voter| create_vote(&replicas[voter])))
    })
}

fn are_reads_current(model: &ProtocolModel, state: &State) -> bool {
    (1..=model.options.max_view).all(|view| {
        let confirmed =
            state.select_replicas(|replica| replica.messages[view].has_confirmed_stale_read);
        (confirmed.count_ones() as usize) < model.membership.get_replication_quorum()
    })
}
