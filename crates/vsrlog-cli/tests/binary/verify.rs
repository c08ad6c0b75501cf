//! `inspect` and `verify`, with planted damage.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Arc;

use serde_json::Value;
use vsrlog::{OpNumber, read_log};
use vsrlog_storage::{BLOCK_SIZE, BlockContent, FileDisk, LogIterator, list_used_blocks};

use crate::fixture::{
    TestCluster, compute_checksums, create_command, expect_error, expect_success,
};
use crate::log_fixture::terminate_replica;

pub(crate) fn flip_bit(path: &Path, offset: u64) {
    let (file, mut byte) = (File::options().read(true).write(true).open(path).unwrap(), [0]);
    file.read_exact_at(&mut byte, offset).unwrap();
    file.write_all_at(&[byte[0] ^ 1], offset).unwrap();
    file.sync_all().unwrap();
}

/// Flips a bit in the last byte of the entry at `op`, and returns where that is.
pub(crate) fn damage_entry(directory: &Path, op: u64) -> (std::path::PathBuf, u64) {
    let log = LogIterator::open(Arc::new(FileDisk::open_read_only(directory).unwrap())).unwrap();
    let location = log.create_reader().locate_entry(OpNumber(op)).unwrap().unwrap();
    let (path, offset) = (directory.join(location.file_name), location.byte_range.end as u64 - 1);
    flip_bit(&path, offset);
    (path, offset)
}

#[test]
fn verify_finds_planted_damage_and_neither_command_writes() {
    let mut cluster = TestCluster::create(1);
    cluster.edit_config(|config| config.storage.checkpoint_interval_mib = Some(1));
    let processes = cluster.start_replicas();
    let op = cluster.append_record("first");
    // Enough for one checkpoint and not for a second, so every stored chunk belongs to it.
    cluster.append_lines("", 1_500);
    cluster.wait_for_checkpoint(op);
    let build_verify = || cluster.build_command("verify --replica 0");
    expect_error(&mut build_verify(), "in use by another process");
    terminate_replica(&processes, 0);

    let directory = &cluster.config.replicas[0].data_directory;
    let checksums = compute_checksums(directory);
    let head_op = read_log(directory).unwrap().get_head().op;
    let report = expect_success(&mut build_verify());
    assert!(
        report.starts_with(&format!("{head_op} entries"))
            && report.lines().skip(1).eq(["1 segments of the history are intact"]),
        "{report}"
    );
    let summary =
        expect_success(create_command().args(["inspect", "--data-directory"]).arg(directory));
    assert!(summary.contains(&cluster.config.cluster_id.to_string()), "{summary}");
    let read_entry = || {
        let arguments = format!("inspect --replica 0 --entries --from-op {op}");
        let lines = expect_success(&mut cluster.build_command(&arguments));
        serde_json::from_str::<Value>(lines.lines().next().unwrap()).unwrap()
    };
    assert_eq!((&read_entry()["op"], &read_entry()["kind"]), (&op.into(), &"Request".into()));

    let (path, offset) = damage_entry(directory, op);
    expect_error(&mut build_verify(), &format!("damaged ops: {op} to {op};"));
    assert_eq!(read_entry()["kind"], "Damaged");
    flip_bit(&path, offset);

    let mut chunk_count = 0;
    for used in list_used_blocks(&FileDisk::open_unlocked(directory).unwrap()).unwrap() {
        let (path, offset) =
            (directory.join(&used.file_name), used.blocks.start * BLOCK_SIZE as u64 + 100);
        flip_bit(&path, offset);
        match used.content {
            BlockContent::Chunk(id) => {
                chunk_count += 1;
                expect_error(&mut build_verify(), &format!("damaged chunks: {id}"));
            }
            BlockContent::Log => drop(expect_error(&mut build_verify(), "damaged ops")),
            BlockContent::History => unreachable!("`list_history_blocks` lists those"),
            BlockContent::Metadata => {
                assert!(expect_success(&mut build_verify()).contains("a copy of"))
            }
        }
        flip_bit(&path, offset);
    }
    assert!(chunk_count > 2 && report.contains(&format!(" {chunk_count} chunks")), "{report}");
    let segment_path = directory.join(vsrlog_storage::format_history_file_name(0));
    flip_bit(&segment_path, 100);
    expect_error(&mut build_verify(), "damaged segments of the history: 0 to 0");
    flip_bit(&segment_path, 100);
    assert_eq!(compute_checksums(directory), checksums);

    for name in vsrlog_storage::SUPERBLOCK_FILE_NAMES {
        fs::remove_file(directory.join(name)).unwrap();
    }
    expect_error(&mut build_verify(), "may have acknowledged is missing");
    fs::remove_dir_all(directory).unwrap();
    expect_error(&mut build_verify(), "No such file");
    assert!(!directory.exists());
}

#[test]
fn staged_segment_of_the_saved_checkpoint_is_no_damage() {
    let mut cluster = TestCluster::create(1);
    cluster.trim_log_early();
    let processes = cluster.start_replicas();
    cluster.append_history("a", 1);
    terminate_replica(&processes, 0);
    let path =
        cluster.config.replicas[0].data_directory.join(vsrlog_storage::format_history_file_name(0));
    fs::rename(&path, path.with_extension("staged")).unwrap();
    expect_success(&mut cluster.build_command("verify --replica 0"));
}
