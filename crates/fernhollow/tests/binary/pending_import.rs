//! Backups, damage and full disks while the log of release 0.1.0 awaits its import.

use std::path::Path;
use std::process::{Command, Output};
use std::sync::Arc;
use std::time::Duration;

use fernhollow::{LedgerClient, LedgerError, Transfer, generate_transfer_id};
use serde_json::Value;
use vsrlog::backup::{
    BackupOptions, create_backup, prune_backups, prune_backups_for, restore_backup,
};
use vsrlog::{OpNumber, PlainLog, ReplicaId, ReplicaLocation, Wait, read_log};
use vsrlog_checkpoint::checkpoint::{ChunkStore, Manifest};
use vsrlog_format::entry::EntryRange;
use vsrlog_format::storage::{DurableState, WriteCommand, WriteOperation};
use vsrlog_harness::SmallFileSystem;
use vsrlog_storage::{DirectoryMetadata, FileDisk, LogIterator, RESERVE_DIRECTORY_NAME, Storage};

use crate::disk_format::{ROUND_SIZE, open_history_fixture, parse_lines, remove_operator_key};
use crate::fixture::{
    TestCluster, check_error, create_command, expect_error, expect_success, wait_until,
};

fn get_op(transfer: &Value) -> u64 {
    transfer["op"].as_u64().unwrap()
}

fn flip_bit(path: &Path, offset: usize) {
    let mut bytes = std::fs::read(path).unwrap();
    bytes[offset] ^= 1;
    std::fs::write(path, bytes).unwrap();
}

/// Damages the first copy of `body` in each file below `directory`.
fn damage_copies(directory: &Path, body: &[u8]) {
    for path in crate::fixture::compute_checksums(directory).keys() {
        if let Some(offset) =
            std::fs::read(path).unwrap().windows(body.len()).position(|window| window == body)
        {
            flip_bit(path, offset);
        }
    }
}

fn damage_entry(cluster: &TestCluster, op: u64) {
    let directory = &cluster.config.replicas[0].data_directory;
    let log = LogIterator::open(Arc::new(FileDisk::open_read_only(directory).unwrap())).unwrap();
    let location = log.create_reader().locate_entry(OpNumber(op)).unwrap().unwrap();
    flip_bit(&directory.join(location.file_name), location.byte_range.end - 1);
}

/// Makes replica 0 use a copy of its data directory on the returned file system.
fn move_to_small_disk(cluster: &mut TestCluster) -> SmallFileSystem {
    let disk = SmallFileSystem::mount(64).unwrap();
    let directory = disk.get_path().join("data");
    let source = &cluster.config.replicas[0].data_directory;
    expect_success(Command::new("cp").args(["-R", "--sparse=never"]).arg(source).arg(&directory));
    cluster.edit_config(|config| config.replicas[0].data_directory = directory);
    disk
}

/// Returns the stopped cluster that `force-new-cluster` with `options` creates from replica 0 of `cluster`.
fn force_new_cluster(cluster: &TestCluster, options: &str) -> TestCluster {
    let mut command = cluster.build_command(format!("force-new-cluster {options}").trim_end());
    command.arg("--data-directory").arg(&cluster.config.replicas[0].data_directory);
    TestCluster::create_with(1, &mut command)
}

/// Runs an idempotent command with a short timeout, which ends its wait for the damaged entry. On a
/// loaded machine a write can exceed that timeout too, so only that error causes a repetition.
fn run_beside_damaged_entry(cluster: &TestCluster, arguments: &str) -> Output {
    let mut command = cluster.build_command(&format!("{arguments} --timeout-ms 4000"));
    wait_until("no write of the command times out", || {
        let output = command.output().unwrap();
        let error = String::from_utf8_lossy(&output.stderr);
        let is_timeout =
            error.ends_with("no reply before the deadline; the request may have executed\n");
        // A later step of a deletion must not fail at the damaged entry.
        (!is_timeout || error.contains("are deleted")).then_some(output)
    })
}

#[test]
fn import_stops_at_a_damaged_entry_until_it_is_skipped() {
    let (mut cluster, expected) = open_history_fixture("whole");
    let op = get_op(&expected[ROUND_SIZE]);
    damage_entry(&cluster, op);
    let operator_config = remove_operator_key(&mut cluster);
    let _processes = cluster.start_replicas();
    cluster.edit_config(|config| *config = operator_config);
    let output = run_beside_damaged_entry(&cluster, "import-log");
    check_error(output, &format!("may retain op {op} "), "import-log");

    let output = run_beside_damaged_entry(&cluster, &format!("import-log --skip-ops {op}"));
    assert!(output.status.success(), "{output:?}");
    let run_export = |range: String| parse_lines(&cluster.run_client(&format!("export {range}")));
    assert_eq!(run_export(format!("--to-op {}", op - 1)), expected[..ROUND_SIZE]);
    assert_eq!(run_export(format!("--from-op {}", op + 1)), expected[ROUND_SIZE + 1..]);
    let export = format!("export --from-op {op}");
    expect_error(&mut cluster.build_client_command(&export), "complete from op");
    assert!(!cluster.build_client_command("export").output().unwrap().status.success());
}

#[test]
fn import_stops_at_its_memory_bound_and_a_later_one_completes_it() {
    let (mut cluster, expected) = open_history_fixture("whole");
    let operator_config = remove_operator_key(&mut cluster);
    let _processes = cluster.start_replicas();
    cluster.edit_config(|config| *config = operator_config);
    let ledger = LedgerClient::connect(&cluster.config.to_operator_config()).wait().unwrap();

    let error = ledger.import_log_within_memory(64).wait().unwrap_err();

    assert!(matches!(error, LedgerError::Replay(_)), "{error}");
    assert!(ledger.import_log_within_memory(8 << 20).wait().unwrap());
    let export = format!("export --to-op {}", get_op(expected.last().unwrap()));
    assert_eq!(parse_lines(&cluster.run_client(&export)), expected);
}

#[test]
fn deletion_by_time_uses_the_timestamps_of_the_log_if_the_import_is_blocked() {
    let (mut cluster, expected) = open_history_fixture("whole");
    damage_entry(&cluster, get_op(&expected[ROUND_SIZE]));
    let operator_config = remove_operator_key(&mut cluster);
    let _processes = cluster.start_replicas();
    cluster.edit_config(|config| *config = operator_config);
    let deletion = format!("delete-history --before-time {}", expected[1]["timestamp_ns"]);
    let output = run_beside_damaged_entry(&cluster, &deletion);
    assert!(output.status.success(), "{output:?}");

    remove_operator_key(&mut cluster);
    let export_from =
        |index| format!("export --allow-incomplete --from-op {}", get_op(&expected[index]));
    expect_error(&mut cluster.build_client_command(&export_from(0)), "is trimmed");
    cluster.run_client(&export_from(1));
}

#[test]
fn export_works_on_a_full_disk_before_the_import() {
    let (mut cluster, expected) = open_history_fixture("whole");
    remove_operator_key(&mut cluster);
    let disk = move_to_small_disk(&mut cluster);
    let _processes = cluster.start_replicas();
    let ledger =
        LedgerClient::connect(&cluster.config).wait().unwrap().with_timeout(Duration::from_secs(3));
    wait_until("the disk is full", || {
        disk.fill().unwrap();
        let create_transfer = |_| Transfer { id: generate_transfer_id(), ..Default::default() };
        let transfers: Vec<_> = (0..8_000).map(create_transfer).collect();
        ledger.create_transfers(&transfers).wait().err().and(cluster.find_full_replica())
    });
    let export = format!("export --allow-incomplete --to-op {}", get_op(expected.last().unwrap()));
    let transfers = parse_lines(&cluster.run_client(&export));
    assert_eq!(transfers.len(), expected.len() - ROUND_SIZE);
}

#[test]
fn backup_fails_while_another_member_may_have_unimported_ops() {
    let (mut cluster, _) = open_history_fixture("recent");
    let operator_config = remove_operator_key(&mut cluster).to_operator_config();
    let _processes = cluster.start_replicas();
    let backup = cluster.get_directory().join("backup");
    expect_success(&mut cluster.build_backup_command(0, &backup));

    let stopped = TestCluster::create(1);
    let operator = vsrlog::Client::connect(&operator_config).wait().unwrap();
    operator
        .add_standby(ReplicaId(1), Some(&stopped.config.replicas[0].address), 0)
        .wait()
        .unwrap();
    expect_error(&mut cluster.build_backup_command(0, &backup), "which replica 1 may have");
}

#[test]
fn backup_functions_keep_the_log_without_a_state_machine_and_restore_refuses_its_damage() {
    let (mut cluster, expected) = open_history_fixture("whole");
    cluster.edit_config(|config| config.storage.log_retention_mib = 0);
    let (config, join_path) = (&cluster.config, |name| cluster.get_directory().join(name));
    let (source, backup) = (&config.replicas[0].data_directory, join_path("backup"));
    create_backup(config, source, &backup, &BackupOptions::default()).unwrap();
    let repository = prune_backups(&backup, 1.try_into().unwrap()).unwrap();
    let locations = [ReplicaLocation::new(&config.replicas[0].address, 0)];
    let (restored, _) = restore_backup(&repository, None, join_path("intact"), &locations).unwrap();
    let mut log = read_log(&restored.replicas[0].data_directory).unwrap().map(Result::unwrap);
    let entry = log
        .find(|entry| entry.get_header().op.0 == get_op(&expected[0]))
        .expect("the op is restored");

    damage_copies(&backup, entry.get_body());
    let mut restore = create_command();
    restore.arg("restore").arg(&backup).arg(join_path("damaged"));
    expect_error(&mut restore, "awaits an import, and is damaged");
    expect_success(restore.arg("--allow-history-loss"));
}

#[test]
fn plain_log_prunes_and_restores_a_ledger_of_the_first_release_with_its_required_log() {
    let (mut cluster, expected) = open_history_fixture("whole");
    cluster.edit_config(|config| config.storage.log_retention_mib = 0);
    let (config, join_path) = (&cluster.config, |name| cluster.get_directory().join(name));
    let (source, backup) = (&config.replicas[0].data_directory, join_path("backup"));
    create_backup(config, source, &backup, &BackupOptions::default()).unwrap();

    let repository = prune_backups_for::<PlainLog>(&backup, 1.try_into().unwrap()).unwrap();

    let locations = [ReplicaLocation::new(&config.replicas[0].address, 0)];
    let (restored, _) =
        restore_backup(&repository, None, join_path("restored"), &locations).unwrap();
    let mut log = read_log(&restored.replicas[0].data_directory).unwrap();
    assert!(log.any(|entry| entry.unwrap().get_header().op.0 == get_op(&expected[0])));
}

#[test]
fn force_new_cluster_keeps_all_three_intact_parts_of_a_damaged_log() {
    let (cluster, expected) = open_history_fixture("whole");
    let mut ops = Vec::from_iter(expected.iter().map(get_op));
    ops.dedup();
    damage_entry(&cluster, ops[1]);
    damage_entry(&cluster, ops[3]);
    let forced = force_new_cluster(&cluster, "--allow-history-loss");
    let _processes = forced.start_replicas();
    expect_success(&mut forced.build_command("import-log"));
    for op in [ops[0], ops[2]] {
        let output =
            forced.build_command(&format!("export --from-op {op} --to-op {op}")).output().unwrap();
        let is_exported = output.status.success() && !output.stdout.is_empty();
        assert!(is_exported, "the new cluster lacks the intact op {op}");
    }
}

#[test]
fn force_new_cluster_refuses_a_damaged_log_before_the_import() {
    let (cluster, expected) = open_history_fixture("whole");
    let op = get_op(&expected[ROUND_SIZE]);
    damage_entry(&cluster, op);
    let build_command = || {
        let mut command = cluster.build_command("force-new-cluster");
        command.arg("--data-directory").arg(&cluster.config.replicas[0].data_directory);
        command
    };
    let directory = cluster.get_directory().join("refused");
    expect_error(build_command().arg(&directory), &format!("op {op} awaits an import"));
    assert!(!directory.exists());

    let forced = TestCluster::create_with(1, build_command().arg("--allow-history-loss"));
    let _processes = forced.start_replicas();
    expect_success(&mut forced.build_command("import-log"));
    let run_export = |range: String| parse_lines(&forced.run_client(&format!("export {range}")));
    assert_eq!(run_export(format!("--to-op {}", op - 1)), expected[..ROUND_SIZE]);
    let last_op = get_op(expected.last().unwrap());
    let later = run_export(format!("--from-op {} --to-op {last_op}", op + 1));
    assert_eq!(later, expected[ROUND_SIZE + 1..]);
}

#[test]
fn verify_names_the_original_ops_of_a_forced_cluster() {
    let (cluster, expected) = open_history_fixture("whole");
    let (preserved_op, current_op) = (get_op(&expected[0]), get_op(expected.last().unwrap()));
    // The log before this entry becomes the preserved log of the new cluster.
    damage_entry(&cluster, get_op(&expected[ROUND_SIZE]));
    let source_directory = &cluster.config.replicas[0].data_directory;
    for (op, advice) in [(preserved_op, "--skip-ops"), (current_op, "fetches this from its peers")]
    {
        let forced = force_new_cluster(&cluster, "--allow-history-loss");
        let mut entries = read_log(source_directory).unwrap().filter_map(Result::ok);
        let entry = entries.find(|entry| entry.get_header().op.0 == op).unwrap();
        damage_copies(&forced.config.replicas[0].data_directory, entry.get_body());

        let output = forced.build_command("verify --replica 0").output().unwrap();

        let error = String::from_utf8(output.stderr).unwrap();
        assert!(error.contains(&format!("damaged ops: {op} to {op};")), "{error}");
        assert!(error.contains(advice), "{error}");
        assert_eq!(error.contains("start the replica"), op == current_op, "{error}");
        let entries = expect_success(&mut forced.build_command("inspect --replica 0 --entries"));
        let damaged = parse_lines(&entries).into_iter().find(|value| value["kind"] == "Damaged");
        assert_eq!(damaged.as_ref().map(get_op), (op == current_op).then_some(op));
    }
}

#[test]
fn import_fails_after_its_timeout_if_the_disk_has_no_space_for_a_checkpoint() {
    let mut forced = force_new_cluster(&open_history_fixture("whole").0, "");
    let operator_config = remove_operator_key(&mut forced);
    let disk = move_to_small_disk(&mut forced);
    // On a disk that is just large enough, the directory has no reserve and no unused blocks for chunks.
    let directory = &forced.config.replicas[0].data_directory;
    std::fs::remove_dir_all(directory.join(RESERVE_DIRECTORY_NAME)).unwrap();
    expect_success(Command::new("fallocate").arg("--dig-holes").arg(directory.join("chunks")));
    disk.fill().unwrap();
    let _processes = forced.launch_replicas();
    wait_until("the replica reports its full disk", || forced.find_full_replica());
    let operator = LedgerClient::connect(&operator_config.to_operator_config()).wait().unwrap();
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();

    let result = runtime.block_on(async {
        let operator = operator.with_timeout(Duration::from_secs(4));
        tokio::time::timeout(Duration::from_secs(40), operator.import_log()).await
    });

    assert!(matches!(result, Ok(Err(LedgerError::NoImportSpace { .. }))), "{result:?}");
    disk.remove_filler().unwrap();
    wait_until("the disk has space", || forced.find_full_replica().is_none().then_some(()));
    assert!(operator.import_log().wait().unwrap());
}

/// Returns a cluster with the state of `source`, whose replica got that by a state transfer. Its earlier log ended
/// at `op`, which it had not recorded as committed.
fn copy_with_unconfirmed_op(source: &TestCluster, op: OpNumber) -> TestCluster {
    let open_disk = |cluster: &TestCluster| {
        Arc::new(FileDisk::open(&cluster.config.replicas[0].data_directory).unwrap())
    };
    let entries = Vec::from_iter(LogIterator::open(open_disk(source)).unwrap().map(Result::unwrap));
    let entries = EntryRange::new(entries).unwrap();
    let DirectoryMetadata { checkpoint, chunks, .. } =
        DirectoryMetadata::read_from(open_disk(source)).unwrap();
    let cluster = TestCluster::create(1);
    let disk = open_disk(&cluster);
    let identity = DirectoryMetadata::read_from(disk.clone()).unwrap().identity.unwrap();
    let mut storage = Storage::open(disk, &identity, &Default::default()).unwrap();
    for id in Manifest::load_from(&*chunks, checkpoint.manifest).unwrap().iter_chunks() {
        storage.chunks.write_chunk(id, &chunks.read_chunk(id).unwrap()).unwrap();
    }
    storage.chunks.sync_chunks().unwrap();
    storage.writer.set_last_required_op(OpNumber(u64::MAX));
    let head = entries.get_head();
    let create_append = |first_op, last_op, commit| {
        entries
            .slice_ops(first_op, last_op)
            .map(|entries| WriteOperation::Append { entries, commit })
    };
    let state = DurableState { view: head.view, ..Default::default() };
    let operations = [
        Some(WriteOperation::SaveMembership(identity.membership, state)),
        create_append(OpNumber(1), op, op - 1),
        Some(WriteOperation::ResetLog(checkpoint)),
        Some(WriteOperation::SaveCheckpoint(checkpoint)),
        create_append(checkpoint.head.op + 1, head.op, head.op),
    ];
    for operation in operations.into_iter().flatten() {
        let mut queue = std::collections::VecDeque::from([WriteCommand { id: 1, operation }]);
        while !queue.is_empty() {
            storage.writer.write_batch(&mut queue).unwrap();
        }
    }
    while storage.writer.run_idle_step().unwrap() {}
    cluster
}

#[test]
fn import_omits_unconfirmed_ops_only_if_they_are_named() {
    let (source, expected) = open_history_fixture("whole");
    let op = get_op(&expected[ROUND_SIZE]);
    let cluster = copy_with_unconfirmed_op(&source, OpNumber(op));
    let _processes = cluster.start_replicas();
    let command = format!("import-log --skip-ops {op}-{op}");
    for _ in 0..2 {
        expect_error(&mut cluster.build_client_command("import-log"), &command);
    }

    cluster.run_client(&command);

    let transfers = parse_lines(&cluster.run_client(&format!("export --to-op {}", op - 1)));
    assert_eq!(transfers, expected[..ROUND_SIZE]);
}
