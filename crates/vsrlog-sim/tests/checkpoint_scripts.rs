//! Scripts that exercise the simulator's interface for checkpoints, and show how to write one.

use vsrlog_core::{FatalError, TraceEvent, WaitReason};
use vsrlog_format::digest::Divergence;
use vsrlog_sim::{A, B, C, Cluster, ClusterOptions, Nondeterminism, Stage};
use vsrlog_storage::SUPERBLOCK_FILE_NAMES;

fn start_three_replicas() -> Cluster {
    Cluster::start(ClusterOptions { zones: vec![0, 1, 2], ..Default::default() }.with_checkpoints())
}

#[test]
fn restarted_replicas_restore_their_checkpoints() {
    let mut cluster = start_three_replicas();
    let client = cluster.add_client();
    let op = cluster.commit_checkpoint(client, &[A, B, C]);
    let version = cluster.commit_request(client).state.version;

    [A, B, C].into_iter().for_each(|replica| cluster.crash_replica(replica));
    [A, B, C].into_iter().for_each(|replica| cluster.restart_replica(replica));

    assert_eq!(cluster.get_status(A).trimmed_op, op);
    assert_eq!(cluster.commit_request(client).state.version, version + 1);
    cluster.wait_for_convergence();
}

#[test]
fn erased_replica_fetches_a_checkpoint() {
    let mut cluster = start_three_replicas();
    let client = cluster.add_client();
    let op = cluster.commit_checkpoint(client, &[A, B, C]);
    cluster.erase_disk(C);
    cluster.stall_stage(C, Stage::Chunk);
    cluster.restart_replica(C);
    cluster.wait_until(|cluster| cluster.get_status(C).transfer.is_some());
    // The reset waits until A and B apply a new entry.
    assert!(cluster.get_status(C).trimmed_op < op);
    cluster.commit_request(client);
    cluster.run_for(cluster.get_suspicion_timeout());
    assert_eq!(cluster.get_status(C).trimmed_op, op);

    cluster.resume_stage(C, Stage::Chunk);
    cluster.wait_for_convergence();

    let chunks = cluster.list_checkpoint_chunks(&cluster.get_status(A).checkpoint);
    assert_eq!(cluster.list_stored_chunks(C), chunks);
    assert_eq!(cluster.get_coverage().count_event(TraceEvent::InstalledCheckpoint), 1);
}

#[test]
fn damaged_chunks_are_repaired_from_peers() {
    let mut cluster = start_three_replicas();
    let client = cluster.add_client();
    cluster.commit_checkpoint(client, &[A, B, C]);
    let checkpoint = cluster.get_status(C).checkpoint;
    assert!(cluster.corrupt_chunk(C, checkpoint.manifest));
    assert_eq!(cluster.list_damaged_chunks(C), [checkpoint.manifest]);

    cluster.restart_replica(C);
    cluster.wait_for_convergence();

    assert_eq!(cluster.list_damaged_chunks(C), []);
    assert_eq!(cluster.get_coverage().count_event(TraceEvent::RepairedChunk), 1);
}

#[test]
fn outvoted_replica_stops() {
    for (kind, checks_replay) in [
        (Nondeterminism::Replies, true),
        (Nondeterminism::Snapshots, true),
        (Nondeterminism::Snapshots, false),
    ] {
        let mut options = ClusterOptions { zones: vec![0, 1, 2], ..Default::default() };
        options.protocol.checks_replay = checks_replay;
        let mut cluster = Cluster::start(options.with_checkpoints());
        let client = cluster.add_client();
        cluster.set_nondeterminism(B, Some(kind));

        cluster.commit_checkpoint(client, &[A, C]);
        cluster.wait_until(|cluster| !cluster.is_running(B));

        let Some(FatalError::Diverged(divergence)) = cluster.find_fatal_error(B) else {
            panic!("B stopped for another reason");
        };
        let is_in_replies = matches!(divergence, Divergence::Replies { .. });
        assert!(is_in_replies == (kind == Nondeterminism::Replies), "{divergence}");
        assert!(cluster.is_running(A) && cluster.is_running(C));
    }
}

#[test]
fn transfer_gets_a_chunk_that_is_damaged_on_the_disks_of_both_sources() {
    let mut cluster = start_three_replicas();
    let client = cluster.add_client();
    cluster.commit_checkpoint(client, &[A, B, C]);
    cluster.wait_for_convergence();
    let checkpoint = cluster.get_status(A).checkpoint;
    for replica in [A, B] {
        // A later checkpoint would replace the damaged chunk.
        cluster.stall_stage(replica, Stage::Checkpoint);
        assert!(cluster.corrupt_chunk_on_disk(replica, checkpoint.manifest));
    }

    cluster.erase_disk(C);
    cluster.restart_replica(C);

    cluster.wait_until(|cluster| cluster.get_status(C).checkpoint == checkpoint);
    assert_eq!(cluster.list_damaged_chunks(C), []);
}

#[test]
fn chunk_that_is_damaged_on_every_replica_is_rewritten_from_memory() {
    let mut cluster = start_three_replicas();
    let client = cluster.add_client();
    cluster.commit_checkpoint(client, &[A, B, C]);
    cluster.wait_for_convergence();
    let manifest = cluster.get_status(A).checkpoint.manifest;
    assert!([A, B, C].into_iter().all(|replica| cluster.corrupt_chunk_on_disk(replica, manifest)));

    for replica in [C, B, A] {
        cluster.restart_replica(replica);
        cluster.wait_for_convergence();
        assert_eq!(cluster.list_damaged_chunks(replica), []);
    }
}

#[test]
fn quorum_waits_for_a_chunk_whose_only_intact_copy_is_on_a_stopped_replica() {
    let mut cluster = start_three_replicas();
    let client = cluster.add_client();
    (0..8).for_each(|_| _ = cluster.commit_checkpoint(client, &[A, B, C]));
    cluster.wait_for_convergence();
    cluster.crash_replica(B);
    for id in cluster.list_checkpoint_chunks(&cluster.get_status(A).checkpoint) {
        assert!([A, C].into_iter().all(|replica| cluster.corrupt_chunk(replica, id)));
    }
    let timeout = cluster.get_options().protocol.get_health_timeout();
    let blocked_call = (0..256).find_map(|_| {
        let call = cluster.submit_request(client);
        (!cluster.run_until(timeout, |cluster| cluster.get_result(call).is_some())).then_some(call)
    });
    let wait_reason = &cluster.get_status(A).wait_reason;
    assert!(matches!(wait_reason, Some(WaitReason::DamagedChunk)), "{cluster}");

    cluster.restart_replica(B);

    cluster.wait_for_reply(blocked_call.unwrap());
}

#[test]
fn chunk_without_an_intact_copy_is_recomputed_from_a_whole_log() {
    let mut options =
        ClusterOptions { zones: vec![0, 1, 2], ..Default::default() }.with_checkpoints();
    (options.protocol.checks_replay, options.storage.log_retention) = (true, 1 << 30);
    let mut cluster = Cluster::start(options);
    let client = cluster.add_client();
    let [old_chunks, chunks] = [(); 2].map(|()| {
        (0..8).for_each(|_| _ = cluster.commit_checkpoint(client, &[A, B, C]));
        cluster.list_checkpoint_chunks(&cluster.get_status(A).checkpoint)
    });
    // Only the log then has the digests of the earlier checkpoints.
    [A, B].into_iter().for_each(|replica| cluster.restart_replica(replica));
    cluster.wait_for_convergence();
    for id in chunks.into_iter().filter(|id| old_chunks.contains(id)) {
        assert!([A, B, C].into_iter().all(|replica| cluster.corrupt_chunk(replica, id)));
    }
    cluster.crash_replica(C);
    for name in SUPERBLOCK_FILE_NAMES {
        cluster.get_disk(C).get_memory().remove_file(name);
    }
    cluster.restart_replica(C);
    assert_eq!(cluster.get_status(C).trimmed_op.0, 0);

    let timeout = cluster.get_suspicion_timeout() * 1000;
    for _ in 0..256 {
        let call = cluster.submit_request(client);
        let is_answered = cluster.run_until(timeout, |cluster| cluster.get_result(call).is_some());
        assert!(is_answered, "no replica recomputes a chunk from its whole log\n{cluster}");
    }
}
