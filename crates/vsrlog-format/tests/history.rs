//! The run-length encoded viewstamps agree with a plain list of each op's view.

use proptest::prelude::*;
use vsrlog_format::entry::{Body, Entry, EntryContent, EntryKind, EntryRange, LogHead};
use vsrlog_format::history::ViewHistory;
use vsrlog_format::types::{Epoch, OpNumber, Timestamp, View};

fn build_history(views: &[u32]) -> ViewHistory {
    let (mut history, mut head) = (ViewHistory::default(), LogHead::default());
    for &view in views {
        let content = EntryContent::new(EntryKind::Request, Body::new(Vec::new()));
        let entry = Entry::new(&head, Epoch(0), View(view), Timestamp(0), content);
        head = entry.get_header().to_head();
        history.record_append(&EntryRange::new(vec![entry]).unwrap());
    }
    history
}

fn generate_views(views: std::ops::Range<u32>) -> impl Strategy<Value = Vec<u32>> {
    prop::collection::vec(views, 0..12).prop_map(|mut views| {
        views.sort_unstable();
        views
    })
}

proptest! {
    #[test]
    fn last_common_op_is_the_end_of_the_shared_prefix(
        prefix in generate_views(1..5),
        continued_count in 0..4usize,
        left_suffix in generate_views(5..9),
        right_suffix in generate_views(9..13),
    ) {
        let continuation = prefix.last().map_or(Vec::new(), |&view| vec![view; continued_count]);
        let (left, right) = ([&prefix[..], &continuation, &left_suffix].concat(), [&prefix[..], &right_suffix].concat());
        let (left_head, right_head) = (OpNumber(left.len() as u64), OpNumber(right.len() as u64));
        let expected = (!prefix.is_empty()).then_some(OpNumber(prefix.len() as u64));
        let (left, right) = (build_history(&left), build_history(&right));
        prop_assert_eq!(left.find_last_common_op(left_head, &right, right_head), expected);
        prop_assert_eq!(right.find_last_common_op(right_head, &left, left_head), expected);
    }

    #[test]
    fn trimming_keeps_every_op_from_the_commit_number_on(views in generate_views(1..9), commit in 0..12u64) {
        let mut history = build_history(&views);
        history.trim_committed(OpNumber(commit), 1);
        prop_assert_eq!(ViewHistory::decode(history.as_bytes()), Ok(history.clone()));
        for (op, &view) in (1..).zip(&views).filter(|&(op, _)| op >= commit) {
            prop_assert_eq!(history.find_view(OpNumber(op)), Some(View(view)));
        }
        prop_assert!(history.get_runs().iter().filter(|run| run.first_op.0 <= commit).count() <= 1);
    }
}
