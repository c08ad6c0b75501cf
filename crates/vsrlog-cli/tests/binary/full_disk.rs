//! The plain log with the default configuration on small and full disks.

use std::fs;
use std::time::{Duration, Instant};

use rustix::process::Signal;
use serde_json::Value;

use crate::disk_fixture::DISK_FULL_ERROR;
use crate::fixture::{
    TestCluster, check_error, create_command, expect_success, send_signal, wait_until,
};
use crate::member::add_replica;

const DISK_SIZE_MIB: u64 = 96;

impl TestCluster {
    /// Waits until a replica reports a full disk, and returns the first that does.
    fn wait_until_any_full(&self) -> usize {
        wait_until("a replica is full", || self.find_full_replica())
    }

    /// Returns the disk status of replica 0 if it is still full after a checkpoint of its whole log.
    fn find_full_disk_status(&self) -> Option<Value> {
        wait_until("replica 0 has space or a checkpoint of its head", || {
            let status = self.get_status()["replicas"][0]["status"].take();
            let is_checkpointed =
                status["checkpoint"]["head"]["op"] == status["head"]["op"].as_u64()?;
            if status["wait_reason"]["kind"] != "disk_full" {
                return Some(None);
            }
            (is_checkpointed && status["disk"]["remaining_bytes"] == 0)
                .then(|| Some(status["disk"].clone()))
        })
    }

    /// Appends more than the disks hold, and expects the error that says so.
    fn append_until_refused(&self) {
        let path = self.get_directory().join("lines");
        fs::write(&path, format!("{:1023}\n", "").repeat((DISK_SIZE_MIB << 10) as usize)).unwrap();
        wait_until("appends are refused", || {
            let mut command = self.build_command("append --timeout-ms 3000");
            let output = command.stdin(fs::File::open(&path).unwrap()).output().unwrap();
            let error = String::from_utf8(output.stderr).unwrap();
            (error.contains(DISK_FULL_ERROR) && self.get_status()["is_serving"] == false)
                .then_some(())
        });
    }
}

#[test]
fn retention_below_the_disk_size_accepts_many_times_that_size() {
    let (cluster, _disks) = TestCluster::create_on_small_disks(&[DISK_SIZE_MIB; 3]);
    let processes = cluster.start_replicas();
    cluster.run_client("retention --max-mib 20");
    (0..8).for_each(|_| _ = cluster.append_lines("a", 40 << 10));
    cluster.wait_until_ready(&processes, 3);
    let summary = cluster.run_client("status");
    assert!(summary.contains("more of 96.0 MiB"), "{summary}");
}

#[test]
fn full_cluster_restarts_changes_its_view_and_is_freed_by_a_trim() {
    let (cluster, disks) = TestCluster::create_on_small_disks(&[DISK_SIZE_MIB; 3]);
    let processes = cluster.start_replicas();
    // A late checkpoint also causes a refusal.
    wait_until("the history fills the disks", || {
        cluster.append_until_refused();
        let history = &cluster.get_status()["replicas"][0]["status"]["history"];
        (history["total_bytes"].as_u64()? > (DISK_SIZE_MIB << 20) / 2).then_some(())
    });
    disks.iter().for_each(|disk| disk.fill().unwrap());

    drop(processes);
    let processes = cluster.launch_replicas();
    cluster.run_client("retention --max-mib 1000");
    let status = cluster.get_status();
    let mut replicas = status["replicas"].as_array().unwrap().iter();
    let primary = replicas.position(|value| value["status"]["role"] == "primary").unwrap();
    let process_id = processes.get_process_id(primary).unwrap();
    send_signal(process_id, Signal::STOP);
    let middle_op = status["commit"].as_u64().unwrap() / 2;
    cluster.run_client(&format!("trim --before-op {middle_op}"));
    cluster.append_lines("b", 10 << 10);

    send_signal(process_id, Signal::CONT);
    cluster.wait_until_ready(&processes, 3);
}

#[test]
fn time_with_a_full_disk_counts_toward_a_retention_by_age() {
    let (cluster, disks) = TestCluster::create_on_small_disks(&[DISK_SIZE_MIB]);
    let _processes = cluster.start_replicas();
    let start_time = Instant::now();
    cluster.append_record("first");
    wait_until("the disk stays full", || {
        disks[0].fill().unwrap();
        cluster.append_until_refused();
        cluster.find_full_disk_status()
    });
    // Only the time from now on lets the first record reach this age.
    let max_age = Duration::from_secs(start_time.elapsed().as_secs() + 3);
    while start_time.elapsed() < max_age + Duration::from_secs(3) {
        disks[0].fill().unwrap();
        std::thread::sleep(Duration::from_millis(10));
    }

    cluster.run_client(&format!("retention --max-age {}s", max_age.as_secs()));

    assert!(!cluster.read_output("tail").starts_with(b"first\n"));
}

#[test]
fn trim_frees_a_replica_whose_checkpoint_does_not_fit_while_another_is_paused() {
    let (mut cluster, disks) = TestCluster::create_on_small_disks(&[DISK_SIZE_MIB; 3]);
    cluster.edit_config(|config| config.storage.log_retention_mib = 0);
    let processes = cluster.start_replicas();
    let process_id = processes.get_process_id(0).unwrap();
    send_signal(process_id, Signal::STOP);
    let first_op = cluster.append_record("first");
    cluster.append_lines("a", 20 << 10);
    // A trim starts a checkpoint.
    cluster.run_client(&format!("trim --before-op {}", first_op + 1));
    let get_history_bytes =
        || cluster.get_status()["replicas"][2]["status"]["history"]["total_bytes"].as_u64();
    wait_until("replica 2 has a checkpoint with all records", || {
        (get_history_bytes()? >= 1023 * (20 << 10)).then_some(())
    });
    let first_kept_op = cluster.append_record("kept");
    let lines = cluster.append_lines("b", 6 << 10);
    // Empty files simulate a reserve that the log has consumed.
    for entry in disks[2].get_path().join("data/reserve").read_dir().unwrap() {
        fs::File::create(entry.unwrap().path()).unwrap();
    }
    wait_until("replica 2 has no free space", || {
        disks[2].fill().unwrap();
        (cluster.get_status()["replicas"][2]["status"]["disk"]["available_bytes"] == 0)
            .then_some(())
    });

    cluster.run_client(&format!("trim --before-op {first_kept_op}"));

    wait_until("replica 2 has a checkpoint with the trim", || {
        (get_history_bytes()? < 16 << 20).then_some(())
    });
    cluster.append_record("last");
    send_signal(process_id, Signal::CONT);
    cluster.wait_until_ready(&processes, 3);
    assert!(cluster.read_output("tail --replica 2") == format!("kept\n{lines}last\n").as_bytes());
}

#[test]
fn cluster_resumes_by_itself_when_another_program_frees_the_space() {
    let (cluster, disks) = TestCluster::create_on_small_disks(&[DISK_SIZE_MIB]);
    let processes = cluster.start_replicas();
    cluster.append_lines("a", 10 << 10);
    disks[0].fill().unwrap();
    // A checkpoint can free enough of the log to end a refusal, so the disk must be full before and after `status`.
    let (output, disk) = wait_until("the disk stays full", || {
        cluster.append_until_refused();
        cluster.find_full_disk_status()?;
        let output = cluster.build_client_command("status").output().unwrap();
        Some((output, cluster.find_full_disk_status()?))
    });
    check_error(output, "the disk is full", "status");
    assert_eq!(disk["time_until_full_s"], 0);

    disks[0].remove_filler().unwrap();

    cluster.append_lines("b", 10 << 10);
    cluster.wait_until_ready(&processes, 1);
}

#[test]
fn one_full_replica_stops_nothing_and_is_freed_by_the_trim_of_the_others() {
    let (cluster, _disks) = TestCluster::create_on_small_disks(&[48, 256, 256]);
    let processes = cluster.start_replicas();
    cluster.append_lines("a", 100 << 10);
    assert_eq!(cluster.wait_until_any_full(), 0);

    cluster.run_client(&format!("trim --before-op {}", cluster.append_record("last")));

    cluster.wait_until_ready(&processes, 3);
}

#[test]
fn replica_whose_disk_fills_before_a_transfer_gets_every_record_when_space_returns() {
    let (cluster, disks) = TestCluster::create_on_small_disks(&[DISK_SIZE_MIB; 3]);
    let processes = cluster.start_replicas();
    let process_id = processes.get_process_id(2).unwrap();
    send_signal(process_id, Signal::STOP);
    let lines = cluster.append_lines("a", 40 << 10);
    disks[2].fill().unwrap();
    send_signal(process_id, Signal::CONT);
    wait_until("the transfer has begun", || {
        (cluster.get_status()["replicas"][2]["status"]["transfer_count"].as_u64()? > 0)
            .then_some(())
    });
    cluster.append_record("last");

    disks[2].remove_filler().unwrap();

    cluster.wait_until_ready(&processes, 3);
    assert!(cluster.read_output("tail --replica 2") == format!("{lines}last\n").as_bytes());
}

#[test]
fn member_with_a_full_disk_is_replaced() {
    let (mut cluster, _disks) = TestCluster::create_on_small_disks(&[DISK_SIZE_MIB]);
    let _processes = cluster.start_replicas();
    cluster.append_until_refused();

    let _replacement = add_replica(&mut cluster, "member replace 0", 1);

    cluster.append_lines("b", 10);
}

#[test]
fn restore_omits_an_optional_log_that_does_not_fit() {
    let mut cluster = TestCluster::create(1);
    cluster.edit_config(|config| config.storage.checkpoint_interval_mib = Some(1));
    let _processes = cluster.start_replicas();
    let [backup, path] = ["backup", "lines"].map(|name| cluster.get_directory().join(name));
    expect_success(&mut cluster.build_backup_command(0, &backup));
    // The history fits, but not together with the log.
    fs::write(&path, format!("{:1023}\n", "").repeat(52 << 10)).unwrap();
    expect_success(cluster.build_client_command("append").stdin(fs::File::open(path).unwrap()));
    expect_success(&mut cluster.build_backup_command(0, &backup));

    let disk = vsrlog_harness::SmallFileSystem::mount(DISK_SIZE_MIB).unwrap();
    let directory = disk.get_path().join("restored");
    expect_success(create_command().arg("restore").arg(&backup).arg(&directory));
    let mut log = vsrlog::read_log(directory.join("replica-0")).unwrap();
    assert!(log.next().is_none_or(|entry| entry.unwrap().get_header().op.0 > 1));
}
