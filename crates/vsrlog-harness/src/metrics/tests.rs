use super::*;

fn ms(milliseconds: u64) -> Duration {
    Duration::from_millis(milliseconds)
}

/// Creates an acknowledged batch whose op number is `completed_ms`.
fn create_timing(intended_ms: u64, completed_ms: u64, transfer_count: u32) -> RequestTiming {
    let (intended, completed) = (ms(intended_ms), ms(completed_ms));
    RequestTiming {
        encoding_time: Duration::ZERO,
        intended,
        sent: intended,
        completed,
        op: Some(completed_ms),
        transfer_count,
        is_duplicate: false,
    }
}

fn create_sample(time_ms: u64, view: u32, is_verified: bool, applied_op: u64) -> StatusSample {
    let (queried, answered) = (ms(time_ms - 1), ms(time_ms));
    let (started_view, checkpoints) = (Some(view), CheckpointCounters::default());
    let processor_time = Duration::ZERO;
    StatusSample {
        queried,
        answered,
        started_view,
        is_verified,
        applied_op,
        processor_time,
        checkpoints,
    }
}

#[test]
fn throughput_counts_replies_in_the_window() {
    let timings = [
        create_timing(90, 110, 1),
        create_timing(120, 130, 10),
        create_timing(190, 210, 100),
        RequestTiming { is_duplicate: true, ..create_timing(120, 130, 1000) },
        RequestTiming { op: None, ..create_timing(120, 130, 10_000) },
    ];
    let expected = Throughput { scheduled_transfers: 10_110, acknowledged_transfers: 11 };
    assert_eq!(compute_throughput(&timings, &(ms(100)..ms(200))), expected);
}

#[test]
fn latency_is_the_worse_of_per_request_and_per_transfer() {
    let mut one_slow_large_batch = vec![create_timing(0, 1, 1); 999];
    one_slow_large_batch.push(create_timing(0, 2, 8000));
    assert_eq!(compute_latency(one_slow_large_batch.iter()).p50_ms, 2.0);

    let mut many_slow_small_batches = vec![create_timing(0, 2, 1); 9];
    many_slow_small_batches.push(create_timing(0, 1, 8000));
    assert_eq!(compute_latency(many_slow_small_batches.iter()).p99_ms, 2.0);
}

#[test]
fn latency_includes_unanswered_requests() {
    let timings = [create_timing(0, 1, 1), RequestTiming { op: None, ..create_timing(0, 5000, 1) }];
    assert!((5000.0..5006.0).contains(&compute_latency(timings.iter()).max_ms));
}

#[test]
fn idle_time_is_not_a_gap() {
    let timings = [create_timing(0, 5, 1), create_timing(1000, 1007, 1)];
    assert_eq!(CommitGaps::find(&timings, &[]).get_longest(ms(0)..Duration::MAX), ms(7));
}

#[test]
fn gap_starts_at_the_last_reply_if_an_earlier_request_is_still_waiting() {
    let timings = [create_timing(0, 5, 1), create_timing(95, 100, 1), create_timing(1, 101, 1)];
    assert_eq!(CommitGaps::find(&timings, &[]).get_longest(ms(0)..Duration::MAX), ms(95));
}

#[test]
fn abandoned_request_does_not_end_a_gap() {
    let abandoned = RequestTiming { op: None, ..create_timing(10, 400, 1) };
    let timings =
        [create_timing(0, 5, 1), abandoned, RequestTiming { completed: ms(900), ..abandoned }];
    assert_eq!(CommitGaps::find(&timings, &[]).get_longest(ms(0)..Duration::MAX), ms(890));
}

#[test]
fn gap_of_a_backlog_counts_from_the_kill() {
    let timings = [create_timing(0, 5, 1), create_timing(4, 480, 1)];
    let gaps = CommitGaps::find(&timings, &[ms(6)..ms(400)]);
    assert_eq!(gaps.get_longest(ms(0)..Duration::MAX), ms(80));
}

#[test]
fn each_fault_has_its_own_gap() {
    let timings = [(0, 500), (1000, 1030), (1500, 1510), (2000, 2090), (3000, 3060)];
    let timings = timings.map(|(intended, completed)| create_timing(intended, completed, 1));
    let faults = [1000, 2000, 3000].map(|start| ms(start)..ms(start + 10));
    let gaps = CommitGaps::find(&timings, &[]);
    assert_eq!(gaps.get_longest_per_fault(&faults), [ms(30), ms(90), ms(60)]);
    assert_eq!(gaps.get_longest(ms(600)..Duration::MAX), ms(90));
}

#[test]
fn gap_that_starts_just_before_a_fault_does_not_count_for_the_previous_fault() {
    let timings = [create_timing(999, 1030, 1), create_timing(1999, 2090, 1)];
    let faults = [1000, 2000].map(|start| ms(start)..ms(start + 10));
    assert_eq!(CommitGaps::find(&timings, &[]).get_longest_per_fault(&faults), [ms(31), ms(91)]);
}

#[test]
fn longest_wait_of_a_fault_does_not_end_at_replies_to_other_clients() {
    let mut timings: Vec<_> =
        (0..600).map(|step| create_timing(5 * step, 5 * step + 4, 1)).collect();
    timings.extend(
        [(100, 900), (998, 1078), (1999, 2030)].map(|(start, end)| create_timing(start, end, 1)),
    );
    timings.sort_by_key(|timing| timing.completed);
    let faults = [1000, 2000].map(|start| ms(start)..ms(start + 10));
    assert_eq!(CommitGaps::find(&timings, &[]).get_longest_per_fault(&faults), [ms(5), ms(5)]);
    assert_eq!(find_longest_wait_per_fault(&timings, &faults), [ms(80), ms(31)]);
}

#[test]
fn catch_up_needs_verification_and_recent_ops() {
    let timings: Vec<_> = (1..2000).map(|time| create_timing(time - 1, time, 1)).collect();
    let acknowledged = AcknowledgedOps::new(&timings);
    let samples = [
        create_sample(900, 1, true, 900),
        create_sample(1100, 1, false, 1100),
        create_sample(1200, 1, true, 1099),
        create_sample(1300, 1, true, 1200),
    ];
    assert_eq!(acknowledged.find_catch_up_time(&samples, ms(1000)), Some(ms(300)));
    assert_eq!(acknowledged.find_catch_up_time(&samples[..3], ms(1000)), None);
}

#[test]
fn view_changes_count_started_views_and_not_view_numbers() {
    let samples = [
        vec![create_sample(10, 1, true, 0), create_sample(150, 4, true, 0)],
        vec![create_sample(110, 1, true, 0), create_sample(160, 4, true, 0)],
        vec![create_sample(170, 5, true, 0), create_sample(250, 6, true, 0)],
    ];
    assert_eq!(count_view_changes(&samples, &(ms(100)..ms(200))), 2);
}

#[test]
fn timeline_counts_seconds_from_the_end_of_the_warm_up() {
    let timings = [create_timing(499, 501, 3), create_timing(1600, 1601, 5)];
    let rows = compute_timeline(&timings, ms(500));
    let rows = rows
        .iter()
        .map(|row| (row.second, row.scheduled_transfers, row.transfers_per_s, row.latency.max_ms));
    assert_eq!(rows.collect::<Vec<_>>(), [(-1, 3, 0, 2.0), (0, 0, 3, 0.0), (1, 5, 5, 1.0)]);
}

#[test]
fn checkpoint_counters_add_up_over_boots_and_intervals() {
    let rows = [
        (1, 4, 1, false),
        (1, 5, 1, false),
        (1, 6, 2, true),
        (1, 6, 2, true),
        (2, 0, 1, true),
        (2, 0, 1, true),
        (2, 1, 1, false),
    ];
    let samples: Vec<_> = (1..)
        .zip(rows)
        .map(|(step, (boot, completed_count, transfer_count, is_fetching))| {
            let boot_id = vsrlog_format::types::BootId(boot);
            let checkpoints =
                CheckpointCounters { boot_id, completed_count, transfer_count, is_fetching };
            StatusSample { checkpoints, ..create_sample(100 * step, 1, true, 0) }
        })
        .collect();
    assert_eq!(count_checkpoints(&samples, &[ms(0)..ms(200), ms(0)..ms(700)]), 3);
    assert_eq!(count_checkpoints(&samples, &[ms(150)..ms(300), ms(650)..ms(700)]), 1);
    assert_eq!(count_transfers(&samples, ms(0)), 2);
    assert_eq!(count_transfers(&samples, ms(350)), 1);
    assert_eq!(list_fetch_intervals(&samples), [ms(300)..ms(399), ms(500)..ms(599)]);
}

#[test]
fn recovery_ends_with_the_first_of_five_seconds_at_twice_the_earlier_p99() {
    let find_recovery_s = |latencies_ms: &[u64], start_times_s: &[u64]| {
        let timings: Vec<_> = (latencies_ms.iter().zip((500..).step_by(1000)))
            .map(|(latency_ms, time_ms)| create_timing(time_ms, time_ms + latency_ms, 1))
            .collect();
        let start_times: Vec<_> = start_times_s.iter().map(|time_s| ms(1000 * time_s)).collect();
        let load_end = ms(1000 * timings.len() as u64);
        find_recovery_time(&timings, ms(0)..start_times[0], &start_times, load_end)
            .map(|time| time.as_secs())
    };
    assert_eq!(find_recovery_s(&[1, 2, 2, 2, 2, 2], &[1]), Some(0));
    assert_eq!(find_recovery_s(&[1, 9, 2, 2, 2, 2, 3, 2, 2, 2, 2, 2], &[1]), Some(6));
    assert_eq!(find_recovery_s(&[1, 1, 1, 1, 1, 1, 9, 9, 1, 1, 1, 1, 1], &[1, 6]), Some(2));
    assert_eq!(find_recovery_s(&[1, 900, 9, 1, 1, 1, 1, 1], &[2]), Some(1));
    assert_eq!(find_recovery_s(&[1, 9, 1, 1, 1, 1], &[1]), None);
    assert_eq!(find_recovery_s(&[1; 9], &[0]), None);
}
