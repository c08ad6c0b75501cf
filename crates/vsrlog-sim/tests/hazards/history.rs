//! Replaced replicas, erased disks and a failing archive, with a history that the logs no longer cover.

use std::time::Duration;

use vsrlog_checkpoint::history_store::{HistoryStatus, SegmentId};
use vsrlog_core::TraceEvent;
use vsrlog_format::message::Payload;
use vsrlog_format::types::ReplicaId;
use vsrlog_sim::{A, ArchiveFaults, B, C, ClientId, Cluster, ClusterOptions, D, E, F};
use vsrlog_sim::{HistoryOptions, Nondeterminism, RuleId, Stage};

use crate::history_copies::assert_removal_requires_waiver;
use crate::script::*;

const BUDGET_BYTES: u64 = 32 << 10;

pub(crate) fn create_options(has_archive: bool) -> ClusterOptions {
    let history = Some(HistoryOptions { has_archive, ..Default::default() });
    let mut options = ClusterOptions { history, ..Default::default() }.with_checkpoints();
    options.protocol.history_budget_bytes = has_archive.then_some(BUDGET_BYTES);
    options
}

pub(crate) fn commit_checkpoints(
    cluster: &mut Cluster,
    client: ClientId,
    replicas: &[ReplicaId],
    count: usize,
) {
    (0..count).for_each(|_| _ = cluster.commit_checkpoint(client, replicas));
}

pub(crate) fn start_with_history(options: ClusterOptions) -> (Cluster, ClientId) {
    let replicas: Vec<_> = (0..options.zones.len() as u8).map(ReplicaId).collect();
    let (mut cluster, client) = start_with_options(options);
    commit_checkpoints(&mut cluster, client, &replicas, 30);
    cluster.run_for_timeouts(16);
    (cluster, client)
}

pub(crate) fn get_history(cluster: &Cluster, replica: ReplicaId) -> HistoryStatus {
    cluster.get_status(replica).history.clone().unwrap_or_default()
}

pub(crate) fn count_stored_segments(cluster: &Cluster, replica: ReplicaId) -> usize {
    cluster.select_stored_segments(replica, &cluster.list_segments(replica)).len()
}

pub(crate) fn replace_replica(cluster: &mut Cluster, replica: ReplicaId) {
    cluster.erase_disk(replica);
    cluster.restart_replica(replica);
    cluster.wait_for_convergence();
}

#[track_caller]
pub(crate) fn assert_history_is_readable(cluster: &mut Cluster, replica: ReplicaId) {
    for _ in 0..200 {
        if cluster.read_whole_history(replica) {
            return;
        }
        cluster.run_for_timeouts(1);
    }
    panic!("replica {replica} cannot read its history\n{cluster}");
}

#[test]
fn replaced_replica_serves_before_it_copies_the_history_and_resumes_the_copy_after_a_crash() {
    let (mut cluster, client) = start_with_history(create_options(false));
    cluster.stall_stage(F, Stage::History);
    replace_replica(&mut cluster, F);
    assert_eq!(count_stored_segments(&cluster, F), 0);
    commit_checkpoints(&mut cluster, client, &ALL, 1);
    assert_history_is_readable(&mut cluster, F);
    assert_eq!(get_history(&cluster, A).copy_count, 5);

    cluster.resume_stage(F, Stage::History);
    cluster.wait_until(|cluster| count_stored_segments(cluster, F) >= 10);
    let segments = cluster.list_segments(F);
    assert!(cluster.select_stored_segments(F, &segments[..10]).is_empty(), "the newest come first");
    cluster.restart_replica(F);
    assert!(count_stored_segments(&cluster, F) >= 10);

    cluster.wait_until(|cluster| get_history(cluster, A).copy_count == 6);
    assert_eq!(count_stored_segments(&cluster, F), segments.len());
}

#[test]
fn copy_of_the_history_uses_an_eighth_of_the_time_while_the_log_is_behind() {
    const ROUND_TRIP: Duration = Duration::from_millis(10);
    let (mut cluster, client) = start_with_history(create_options(false));
    cluster.stall_stage(F, Stage::History);
    replace_replica(&mut cluster, F);
    cluster.get_network_options_mut().link_delays[F.to_index()].fill(ROUND_TRIP);
    let entries =
        cluster.hold_packets(|packet| packet.destination == F && find_entries(packet).is_some());
    cluster.commit_request(client);
    cluster.run_for_timeouts(2);
    let requests =
        cluster.copy_packets(match_packets!(Payload::RequestChunk(_), |p| p.source == F));

    cluster.resume_stage(F, Stage::History);
    cluster.run_for(ROUND_TRIP * 40);

    let request_count = cluster.get_matched_packets(requests).len();
    assert!((3..=6).contains(&request_count), "{request_count}");
    cluster.remove_rule(entries);
    cluster.wait_until(|cluster| get_history(cluster, A).copy_count == 6);
}

fn reports_damage(cluster: &Cluster, replica: ReplicaId) -> bool {
    cluster.get_status(replica).damaged_chunk_count > 0
        || get_history(cluster, replica).damaged_segment_count > 0
}

#[test]
fn uncopied_segment_that_a_request_reads_is_not_reported_as_damaged() {
    let (mut cluster, client) = start_with_history(create_options(false));
    cluster.stall_stage(F, Stage::History);
    cluster.erase_disk(F);
    let op = cluster.commit_request(client).op;

    cluster.restart_replica(F);
    cluster.wait_until(|cluster| {
        assert!(!reports_damage(cluster, F), "{cluster}");
        cluster.get_status(F).applied_op >= op
    });

    assert!(cluster.count_event(TraceEvent::ExecutorBlocked) > 0);
}

#[test]
fn segments_that_count_as_held_survive_a_power_loss_at_any_point_of_a_transfer_and_its_copy() {
    // With two voters the transfer fetches the segments, and with three the background copy does.
    for zones in [vec![0, 1], vec![0, 1, 2]] {
        let (mut cluster, client) =
            start_with_options(ClusterOptions { zones, ..create_options(false) });
        let replicas = Vec::from_iter(cluster.iter_replicas());
        commit_checkpoints(&mut cluster, client, &replicas, 3);
        let segments = cluster.list_segments(A);
        let is_complete = |cluster: &Cluster| {
            let history = get_history(cluster, B);
            history.local_bytes > 0 && history.missing_bytes == 0
        };
        for operation_count in 0.. {
            cluster.erase_disk(B);
            cluster.restart_replica(B);
            cluster.get_disk(B).get_memory().schedule_power_loss(operation_count);
            cluster.wait_until(|cluster| !cluster.is_running(B) || is_complete(cluster));
            let was_interrupted = !cluster.is_running(B);

            for _ in 0..2 {
                cluster.restart_replica(B);
                cluster.wait_until(|cluster| {
                    assert!(!reports_damage(cluster, B), "operation {operation_count}: {cluster}");
                    is_complete(cluster)
                });
            }

            assert_eq!(cluster.select_stored_segments(B, &segments), segments, "{operation_count}");
            if !was_interrupted {
                assert!(operation_count > 50, "the copy took only {operation_count} operations");
                break;
            }
        }
    }
}

#[test]
fn erasing_every_disk_without_waiting_for_the_copy_leaves_a_quorum_of_copies() {
    let (mut cluster, client) = start_with_history(create_options(false));
    let oldest = [cluster.list_segments(A)[0]];
    ALL.into_iter().for_each(|replica| cluster.stall_stage(replica, Stage::History));
    for replica in ALL {
        replace_replica(&mut cluster, replica);
        cluster.commit_request(client);
        let has_copy = |&id: &ReplicaId| cluster.select_stored_segments(id, &oldest) == oldest;
        assert!(ALL.into_iter().filter(has_copy).count() >= 3, "after replica {replica}");
    }
    assert_history_is_readable(&mut cluster, A);
}

#[test]
fn transfer_reports_the_segments_that_it_must_fetch() {
    let (mut cluster, _) = start_with_history(create_options(false));
    ALL.into_iter().for_each(|replica| cluster.stall_stage(replica, Stage::History));
    [D, B, C].into_iter().for_each(|replica| replace_replica(&mut cluster, replica));
    let history_bytes: u64 = cluster.list_segments(A).iter().map(|id| id.get_object_size()).sum();

    cluster.erase_disk(F);
    cluster.restart_replica(F);
    cluster.wait_until(|cluster| {
        let progress = cluster.get_status(F).transfer;
        progress.is_some_and(|progress| {
            (progress.remaining_bytes, progress.total_bytes) == (history_bytes, history_bytes)
        })
    });
}

#[test]
fn lagging_replica_keeps_the_quorum_of_a_segment_whose_entries_it_discards() {
    let (mut cluster, client) =
        start_with_history(ClusterOptions { zones: vec![0, 1, 2], ..create_options(false) });
    cluster.crash_replica(C);
    commit_checkpoints(&mut cluster, client, &[A, B], 5);
    cluster.crash_replica(B);
    cluster.stall_stage(C, Stage::History);
    cluster.restart_trusted(C);
    cluster.wait_until(|cluster| cluster.has_converged(&[A, C]));

    assert!(cluster.get_status(C).transfer_count > 0);
    assert_eq!(count_stored_segments(&cluster, C), cluster.list_segments(C).len());
}

#[test]
fn segment_that_is_lost_everywhere_blocks_neither_commits_nor_the_copy_of_the_others() {
    let (mut cluster, client) = start_with_history(create_options(false));
    let segments = cluster.list_segments(A);
    let lost_number = find_record_segment(&cluster).number;
    for replica in ALL {
        let name = vsrlog_storage::format_history_file_name(lost_number);
        cluster.get_disk(replica).remove_file(&name);
    }
    replace_replica(&mut cluster, F);
    commit_checkpoints(&mut cluster, client, &ALL, 2);

    let is_copied =
        |cluster: &Cluster| !cluster.select_stored_segments(F, &segments[..1]).is_empty();
    assert!(cluster.run_until(Duration::from_secs(20), is_copied));
    assert!(!cluster.read_whole_history(F));
    assert!(
        cluster.run_until(Duration::from_secs(20), |cluster| has_only_lost_segments(cluster, F, 1))
    );
    assert_eq!(get_history(&cluster, F).copy_count, 0);
}

pub(crate) fn has_only_lost_segments(cluster: &Cluster, replica: ReplicaId, count: u64) -> bool {
    let history = get_history(cluster, replica);
    (history.lost_segment_count, history.missing_bytes) == (count, 0)
}

/// Returns an old segment of several blocks, which only records fill.
pub(crate) fn find_record_segment(cluster: &Cluster) -> SegmentId {
    *cluster.list_segments(A)[10..].iter().find(|id| id.get_object_size() > 8 << 10).unwrap()
}

pub(crate) fn lose_block(cluster: &mut Cluster, replicas: &[ReplicaId]) -> SegmentId {
    let id = find_record_segment(cluster);
    for &replica in replicas {
        cluster
            .get_disk(replica)
            .flip_bit(&vsrlog_storage::format_history_file_name(id.number), 99);
    }
    id
}

#[test]
fn every_disk_is_replaced_although_a_block_is_lost_everywhere() {
    let cases = [(&ALL[..], true), (&ALL[..], false), (&ALL[..5], true)];
    for (replicas, waits_for_copy) in cases {
        let (mut cluster, client) = start_with_history(create_options(false));
        let id = lose_block(&mut cluster, &ALL);
        ALL[replicas.len()..].iter().for_each(|&replica| cluster.crash_replica(replica));
        for &replica in replicas {
            if !waits_for_copy {
                cluster.stall_stage(replica, Stage::History);
            }
            cluster.erase_disk(replica);
            cluster.restart_replica(replica);
            let is_replaced = |cluster: &Cluster| {
                cluster.has_converged(replicas)
                    && (!waits_for_copy || has_only_lost_segments(cluster, replica, 1))
            };
            assert!(cluster.run_until(Duration::from_secs(20), is_replaced), "{cluster}");
            cluster.commit_request(client);
        }
        if !waits_for_copy {
            replicas.iter().for_each(|&replica| cluster.resume_stage(replica, Stage::History));
            assert!(cluster.run_until(Duration::from_secs(20), |cluster| has_only_lost_segments(
                cluster, A, 1
            )));
        }
        assert_eq!(count_stored_segments(&cluster, A), cluster.list_segments(A).len() - 1);

        // Every other block has survived.
        cluster.restart_replica(A);
        cluster.wait_until(|cluster| has_only_lost_segments(cluster, A, 1));
        let block_count = id.get_object_size() as usize / vsrlog_storage::BLOCK_SIZE;
        assert_eq!(cluster.list_intact_blocks(A, id), (1..block_count).collect());
    }
}

#[test]
fn loss_of_any_released_segment_hides_no_other_from_a_replacement() {
    let options = ClusterOptions { zones: vec![0, 1, 2], ..create_options(false) };
    for number in 0..24 {
        let (mut cluster, _) = start_with_history(options.clone());
        for replica in [A, B, C] {
            cluster
                .get_disk(replica)
                .remove_file(&vsrlog_storage::format_history_file_name(number));
            cluster.stall_stage(replica, Stage::History);
        }
        for replica in [C, B, A] {
            cluster.erase_disk(replica);
            cluster.restart_replica(replica);
            cluster.wait_for_convergence();
            cluster.resume_stage(replica, Stage::History);
        }
        cluster.wait_until(|cluster| has_only_lost_segments(cluster, A, 1));
        assert_eq!(count_stored_segments(&cluster, A), cluster.list_segments(A).len() - 1);
    }
}

#[test]
fn transfer_waits_for_the_unreachable_last_sources_of_a_segment() {
    let (mut cluster, _) = start_with_history(create_options(false));
    ALL.into_iter().for_each(|replica| cluster.stall_stage(replica, Stage::History));
    [D, E, F].into_iter().for_each(|replica| replace_replica(&mut cluster, replica));
    let is_from_source = |packet: &vsrlog_sim::Packet| packet.source == A || packet.source == B;
    let rule =
        cluster.drop_packets(match_packets!(Payload::Chunk(..), |packet| is_from_source(packet)));

    cluster.erase_disk(C);
    cluster.restart_replica(C);
    assert!(
        !cluster.run_until(Duration::from_secs(20), |cluster| cluster.get_status(C).is_ready())
    );

    cluster.remove_rule(rule);
    cluster.wait_for_convergence();
    assert_eq!(count_stored_segments(&cluster, C), cluster.list_segments(A).len());
}

#[test]
fn segment_that_two_sources_lack_is_not_lost_while_the_others_do_not_answer() {
    let (mut cluster, _) = start_with_history(create_options(false));
    lose_block(&mut cluster, &[A, B]);
    let rule = cluster.drop_packets(match_packets!(Payload::Chunk(..), |packet| {
        packet.source != A && packet.source != B
    }));
    assert!(!cluster.read_whole_history(A));

    let has_loss = |cluster: &Cluster| get_history(cluster, A).lost_segment_count > 0;
    assert!(!cluster.run_until(Duration::from_secs(20), has_loss));

    assert!(cluster.count_event(TraceEvent::AbandonedHistoryFetch) > 0);
    cluster.remove_rule(rule);
    assert_history_is_readable(&mut cluster, A);
}

#[test]
fn loss_ends_when_a_member_returns_with_a_copy() {
    let (mut cluster, _) = start_with_history(create_options(false));
    cluster.crash_replica(F);
    lose_block(&mut cluster, &ALL[..5]);
    assert!(!cluster.read_whole_history(A));
    assert!(
        cluster.run_until(Duration::from_secs(20), |cluster| has_only_lost_segments(cluster, A, 1))
    );

    cluster.restart_replica(F);

    assert!(
        cluster.run_until(Duration::from_secs(20), |cluster| has_only_lost_segments(cluster, A, 0))
    );
    assert_history_is_readable(&mut cluster, A);
}

#[test]
fn segment_that_is_lost_before_its_upload_stops_neither_uploads_nor_eviction() {
    let (mut cluster, client) = start_with_options(create_options(true));
    cluster.set_archive_faults(ArchiveFaults { error_probability: 1.0, ..Default::default() });
    commit_checkpoints(&mut cluster, client, &ALL, 30);
    let id = lose_block(&mut cluster, &ALL);

    cluster.set_archive_faults(ArchiveFaults::default());

    let is_evicted = |cluster: &Cluster| {
        ALL.into_iter().all(|replica| {
            let numbers = cluster.list_segment_files(replica);
            numbers[0] == id.number && numbers[1] > id.number + 1
        })
    };
    assert!(cluster.run_until(Duration::from_secs(60), is_evicted), "{cluster}");
    let damaged = cluster.list_objects().into_iter().filter(|&(_, is_intact)| !is_intact);
    assert_eq!(damaged.collect::<Vec<_>>(), [(id, false)]);
    assert_eq!(get_history(&cluster, A).lost_segment_count, 1);
}

#[test]
fn scrubber_finds_damage_in_any_block_of_an_object() {
    let mut options = create_options(true);
    (options.protocol.history_budget_bytes, options.protocol.scrub_interval_ms) = (None, 100);
    let (mut cluster, _) = start_with_history(options);
    let id = *cluster.list_segments(A).iter().max_by_key(|id| id.size).unwrap();
    for offset in (0..id.get_object_size() as usize).step_by(vsrlog_storage::BLOCK_SIZE) {
        cluster.corrupt_object(id, offset);
        assert!(cluster.list_objects().contains(&(id, false)));
        cluster.wait_until(|cluster| cluster.list_objects().contains(&(id, true)));
    }
}

#[test]
fn slow_archive_gets_several_uploads_at_a_time() {
    let mut options = create_options(true);
    options.protocol.history_budget_bytes = None;
    let (mut cluster, client) = start_with_options(options);
    cluster.set_archive_faults(ArchiveFaults { error_probability: 1.0, ..Default::default() });
    commit_checkpoints(&mut cluster, client, &ALL, 30);
    let delay = Duration::from_secs(1);
    cluster.set_archive_faults(ArchiveFaults { delay, ..Default::default() });

    let segment_count = cluster.list_segments(A).len();
    cluster.run_for(delay * segment_count as u32 / 2);
    assert_eq!(cluster.list_objects().len(), segment_count);
}

#[test]
fn object_that_is_read_back_from_a_store_without_the_marker_frees_no_segment() {
    let (mut cluster, client) = start_with_history(create_options(true));
    let list_first_files = |cluster: &Cluster| ALL.map(|id| cluster.list_segment_files(id)[0]);
    let first_files = list_first_files(&cluster);

    cluster.set_archive_faults(ArchiveFaults { lacks_marker: true, ..Default::default() });
    commit_checkpoints(&mut cluster, client, &ALL, 30);
    cluster.run_for_timeouts(16);

    assert_eq!(list_first_files(&cluster), first_files);
    assert!(get_history(&cluster, A).archive_error.is_some());
    cluster.set_archive_faults(ArchiveFaults::default());
    assert!(cluster.run_until(Duration::from_secs(20), |cluster| {
        list_first_files(cluster).iter().zip(first_files).all(|(&new, old)| new > old)
    }));
}

#[test]
fn archive_that_is_down_or_hangs_delays_no_commit_and_frees_no_segment() {
    let hang = ArchiveFaults {
        delay: Duration::from_secs(5),
        error_probability: 1.0,
        ..Default::default()
    };
    for faults in [ArchiveFaults { error_probability: 1.0, ..Default::default() }, hang] {
        let (mut cluster, client) = start_with_history(create_options(true));
        assert!(get_history(&cluster, B).local_bytes <= BUDGET_BYTES);
        let first_file = cluster.list_segment_files(B)[0];
        assert!(first_file > 10);
        cluster.set_archive_faults(faults);

        let max_latency = run_load(&mut cluster, client, Duration::from_millis(300));
        assert!(max_latency < Duration::from_millis(10), "{max_latency:?}");
        replace_replica(&mut cluster, F);
        commit_checkpoints(&mut cluster, client, &ALL, 2);
        assert_eq!(cluster.list_segment_files(B)[0], first_file);
        assert!(!cluster.read_whole_history(B));
        cluster.run_for(faults.delay);
        assert!(get_history(&cluster, A).archive_error.is_some());

        cluster.set_archive_faults(ArchiveFaults::default());
        let is_settled = |cluster: &Cluster| {
            let mut statuses = ALL.into_iter().map(|replica| get_history(cluster, replica));
            statuses.all(|status| {
                status.local_bytes <= BUDGET_BYTES
                    && status.copy_count == 6
                    && status.archive_error.is_none()
            })
        };
        assert!(cluster.run_until(Duration::from_secs(20), is_settled));
        assert_history_is_readable(&mut cluster, F);
    }
}

#[test]
fn object_that_is_damaged_after_its_upload_is_replaced_before_a_copy_is_freed() {
    let (mut cluster, client) = start_with_history(create_options(true));
    let id = *cluster.list_segments(A).last().unwrap();
    assert!(cluster.list_objects().contains(&(id, true)));
    cluster.damage_object(id);

    commit_checkpoints(&mut cluster, client, &ALL, 15);
    cluster.wait_until(|cluster| {
        ALL.iter().all(|&replica| !cluster.list_segment_files(replica).contains(&id.number))
    });
    assert!(cluster.list_objects().contains(&(id, true)));
}

#[test]
fn segment_of_a_superseded_checkpoint_job_replaces_a_damaged_object_before_it_is_freed() {
    assert_ne!((1..=8).filter(|&seed| check_superseded_checkpoint_job(seed)).count(), 0);
}

/// Returns false if the job wrote no segment, because the random state made it read a freed chunk.
fn check_superseded_checkpoint_job(seed: u64) -> bool {
    let mut options = ClusterOptions { seed, ..create_options(true) };
    // Without resident records, the job reads no segment that the transfer has evicted.
    options.history.as_mut().unwrap().resident_count = 0;
    let (mut cluster, client) = start_with_history(options);
    let others = &ALL[..5];
    cluster.stall_stage(F, Stage::Checkpoint);
    commit_checkpoints(&mut cluster, client, others, 1);
    let id = *cluster.list_segments(A).last().unwrap();
    cluster.run_for_timeouts(1);
    cluster.isolate_replicas(&[F]);
    commit_checkpoints(&mut cluster, client, others, 20);
    cluster.restore_links();
    cluster.wait_until(|cluster| cluster.list_segment_files(F) == cluster.list_segment_files(A));
    cluster.run_for_timeouts(16);
    assert!(ALL.iter().all(|&replica| !cluster.list_segment_files(replica).contains(&id.number)));
    cluster.damage_object(id);

    cluster.resume_stage(F, Stage::Checkpoint);
    let timeout = cluster.get_suspicion_timeout();
    if !cluster.run_until(timeout, |cluster| cluster.list_segment_files(F).contains(&id.number)) {
        return false;
    }
    cluster.wait_until(|cluster| !cluster.list_segment_files(F).contains(&id.number));

    assert!(cluster.list_objects().contains(&(id, true)));
    true
}

#[test]
fn last_copies_of_the_history_are_not_removed_from_the_membership() {
    let options = ClusterOptions { zones: vec![0], spare_zones: vec![0], ..create_options(false) };
    let (mut cluster, client) = start_with_history(options);
    cluster.stall_stage(B, Stage::History);
    cluster.commit_membership(&[A], &[B]);
    cluster.wait_for_convergence();
    cluster.commit_membership(&[B], &[A]);
    cluster.wait_for_convergence();

    let change = cluster.create_change(&[B], &[]);
    cluster.request_membership_change(client, B, change);
    cluster.run_for_timeouts(16);
    assert!(cluster.get_membership().contains(A));

    cluster.resume_stage(B, Stage::History);
    cluster.wait_until(|cluster| get_history(cluster, B).copy_count == 2);
    cluster.commit_membership(&[B], &[]);
    assert_history_is_readable(&mut cluster, B);
}

#[test]
fn replica_with_one_damaged_segment_is_not_removed_before_the_others_are_copied() {
    let options = ClusterOptions { zones: vec![0], spare_zones: vec![0], ..create_options(false) };
    let (mut cluster, client) = start_with_history(options);
    let segment_count = cluster.list_segments(A).len();
    cluster.stall_stage(B, Stage::History);
    cluster.commit_membership(&[A], &[B]);
    cluster.wait_for_convergence();
    cluster.commit_membership(&[B], &[A]);
    cluster.wait_for_convergence();
    assert!(cluster.corrupt_segment(A, 3));
    assert!(!cluster.read_whole_history(A));
    cluster.wait_until(|cluster| get_history(cluster, A).damaged_segment_count == 1);
    cluster.run_for_timeouts(1);

    let change = cluster.create_change(&[B], &[]);
    cluster.request_membership_change(client, B, change);
    cluster.run_for_timeouts(16);
    assert!(cluster.get_membership().contains(A));

    // No voter can copy segment 3, so the operator stops A once B has the others.
    cluster.resume_stage(B, Stage::History);
    let is_copied = |cluster: &Cluster| count_stored_segments(cluster, B) >= segment_count - 1;
    assert!(cluster.run_until(Duration::from_secs(60), is_copied));
    cluster.crash_replica(A);
    cluster.run_for_timeouts(2);
    assert_removal_requires_waiver(&mut cluster, B);
}

#[test]
fn segment_that_is_damaged_everywhere_does_not_prevent_the_removal_of_a_member() {
    let options = ClusterOptions { zones: vec![0], spare_zones: vec![0], ..create_options(false) };
    let (mut cluster, _) = start_with_history(options);
    cluster.commit_membership(&[A], &[B]);
    cluster.wait_until(|cluster| get_history(cluster, A).copy_count == 2);
    for replica in [A, B] {
        cluster.get_disk(replica).remove_file(&vsrlog_storage::format_history_file_name(3));
        assert!(!cluster.read_whole_history(replica));
    }
    cluster.wait_until(|cluster| get_history(cluster, A).copy_count == 0);

    assert_removal_requires_waiver(&mut cluster, A);

    assert!(!cluster.get_membership().contains(B));
}

#[test]
fn segments_of_a_nondeterministic_replica_are_replaced_after_a_transfer() {
    let (mut cluster, client) = start_with_history(create_options(false));
    let others: Vec<_> = ALL.into_iter().filter(|&replica| replica != D).collect();
    let rule = diverge_history(&mut cluster, client, D, &others);
    cluster.crash_replica(D);
    cluster.set_nondeterminism(D, None);
    commit_checkpoints(&mut cluster, client, &others, 5);

    cluster.remove_rule(rule);
    cluster.restart_replica(D);
    cluster.wait_for_convergence();
    cluster.wait_until(|cluster| get_history(cluster, D).copy_count == 6);
    assert_eq!(cluster.list_segments(D), cluster.list_segments(A));
    assert_eq!(count_stored_segments(&cluster, D), cluster.list_segments(D).len());
}

/// Makes `replica` save a checkpoint with other segments than those of `others`, and hides the heartbeats
/// that would stop it.
fn diverge_history(
    cluster: &mut Cluster,
    client: ClientId,
    replica: ReplicaId,
    others: &[ReplicaId],
) -> RuleId {
    let rule =
        cluster.drop_packets(
            match_packets!(Payload::Heartbeat(_), |packet| packet.destination == replica)
        );
    cluster.set_nondeterminism(replica, Some(Nondeterminism::Replies));
    let op = cluster.commit_checkpoint(client, others);
    cluster.commit_request(client);
    cluster.wait_until(|cluster| cluster.get_status(replica).checkpoint.head.op == op);
    cluster.run_for_timeouts(1);
    assert_ne!(cluster.list_segments(replica).last(), cluster.list_segments(A).last());
    rule
}

#[test]
fn transfer_fetches_the_segments_whose_numbers_the_previous_checkpoint_used_for_others() {
    let (mut cluster, client) =
        start_with_history(ClusterOptions { zones: vec![0, 1, 2], ..create_options(false) });
    let rule = diverge_history(&mut cluster, client, C, &[A, B]);
    cluster.crash_replica(C);
    cluster.set_nondeterminism(C, None);
    cluster.remove_rule(rule);
    commit_checkpoints(&mut cluster, client, &[A, B], 5);

    cluster.crash_replica(B);
    cluster.stall_stage(C, Stage::History);
    cluster.restart_trusted(C);
    cluster.wait_until(|cluster| cluster.has_converged(&[A, C]));

    assert_eq!(cluster.list_segments(C), cluster.list_segments(A));
    assert_eq!(count_stored_segments(&cluster, C), cluster.list_segments(C).len());
}

#[test]
fn peer_with_another_history_does_not_count_as_a_copy() {
    let (mut cluster, client) = start_with_history(create_options(false));
    for replica in [E, F] {
        cluster.stall_stage(replica, Stage::History);
        replace_replica(&mut cluster, replica);
    }
    let rule = diverge_history(&mut cluster, client, D, &[A, B, C, E, F]);
    // D hears too few replicas to be outvoted.
    cluster.remove_rule(rule);
    cluster.drop_packets(match_packets!(Payload::Heartbeat(_), |packet| {
        packet.destination == D && packet.source != A && packet.source != C
    }));
    cluster.stall_stage(D, Stage::Checkpoint);
    cluster.run_for_timeouts(4);
    assert_eq!(get_history(&cluster, A).copy_count, 3);
    commit_checkpoints(&mut cluster, client, &[A, B, C, E, F], 1);

    cluster.stall_stage(C, Stage::History);
    cluster.erase_disk(C);
    cluster.restart_replica(C);
    cluster.wait_until(|cluster| cluster.has_converged(&[A, B, C]));

    assert_eq!(count_stored_segments(&cluster, C), cluster.list_segments(A).len());
}
