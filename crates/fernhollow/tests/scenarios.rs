//! `fernhollow bench` and `fernhollow demo` with real processes. The scenario files are scaled down
//! and checked for answers only, and together they cover every kind of fault.

use std::io::{BufRead, BufReader, Read};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Output, Stdio};
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;
use tempfile::TempDir;
use vsrlog_harness::scenario::Scenario;

const SMALL_LOAD: &str = "[load]\naccounts = 1000\ntransfers_per_s = 3000\nclients = 6\n";

/// A scaled run then takes about two checkpoints per second, and keeps no log before them.
const CHECKPOINT_ARGUMENTS: [&str; 3] = [
    "--cluster=checkpoint_interval_bytes=131072",
    "--cluster=log_retention_mib=0",
    "--cluster=segment_size_mib=1",
];

/// The files of one run. A run takes two cores, so a process has only one at a time. nextest starts
/// several processes, within the limits of `.config/nextest.toml`.
struct Fixture {
    directory: TempDir,
    _guard: MutexGuard<'static, ()>,
}

impl Fixture {
    fn new() -> Self {
        static LOCK: Mutex<()> = Mutex::new(());
        let _guard = LOCK.lock().unwrap_or_else(PoisonError::into_inner);
        Self { directory: tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap(), _guard }
    }

    fn get_path(&self, name: &str) -> PathBuf {
        self.directory.path().join(name)
    }

    fn write_scenario(&self, text: &str) -> PathBuf {
        std::fs::write(self.get_path("scenario.toml"), text).unwrap();
        self.get_path("scenario.toml")
    }

    fn create_command(&self, name: &str) -> Command {
        let mut command = Command::new(env!("CARGO_BIN_EXE_fernhollow"));
        command.args([name, "--directory"]).arg(self.get_path("clusters"));
        // Every descendant inherits the variable, which is how `list_processes` finds them.
        command.env("SCENARIO_TEST_DIRECTORY", self.directory.path());
        command
    }

    fn create_bench_command(&self, scenario: &Path) -> Command {
        let mut command = self.create_command("bench");
        command.arg(scenario).arg("--json").arg(self.get_path("report.json"));
        command.arg("--svg").arg(self.get_path("plot.svg"));
        command
    }

    fn read_report(&self) -> Value {
        serde_json::from_slice(&std::fs::read(self.get_path("report.json")).unwrap()).unwrap()
    }

    /// Returns the id and the command line of each running process of this fixture.
    fn list_processes(&self) -> Vec<(Pid, String)> {
        let marker = format!("SCENARIO_TEST_DIRECTORY={}", self.directory.path().display());
        let read_process = |path: PathBuf| {
            let pid = Pid::from_raw(path.file_name()?.to_str()?.parse().ok()?)?;
            let read_text = |name| {
                Some(String::from_utf8_lossy(&std::fs::read(path.join(name)).ok()?).into_owned())
            };
            read_text("environ")?.contains(&marker).then_some((pid, read_text("cmdline")?))
        };
        std::fs::read_dir("/proc")
            .unwrap()
            .filter_map(|entry| read_process(entry.ok()?.path()))
            .collect()
    }

    fn is_cleaned_up(&self) -> bool {
        let entry_count = std::fs::read_dir(self.get_path("clusters")).map_or(0, Iterator::count);
        entry_count == 0 && self.list_processes().is_empty()
    }

    fn run_to_exit(&self, command: &mut Command, expected_code: i32) -> String {
        let Output { status, stdout, stderr } = command.output().unwrap();
        let text = String::from_utf8([stderr, stdout].concat()).unwrap();
        assert_eq!(status.code(), Some(expected_code), "{text}");
        assert!(self.is_cleaned_up(), "{:?}", self.list_processes());
        text
    }

    /// Starts a long run, and returns once it has paused a backup.
    fn start_long_run(&self) -> Child {
        let faults = "faults = [{ at_s = 0, kind = 'pause', target = 'backup' }]";
        let scenario =
            self.write_scenario(&format!("warmup_s = 0\nduration_s = 300\n{faults}\n{SMALL_LOAD}"));
        let mut command = self.create_bench_command(&scenario);
        let mut child = command.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
        let mut lines = BufReader::new(child.stderr.as_mut().unwrap()).lines();
        assert!(lines.any(|line| line.unwrap().contains("pause of backup")));
        child
    }
}

fn get_scenario_path(name: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join(format!("../../scenarios/{name}.toml"))
}

/// Runs a file of `scenarios/`, checks that it passes with `fault_count` faults, and returns its report.
fn run_scaled_scenario(name: &str, duration_s: u32, fault_count: usize) -> Value {
    run_with_arguments(name, duration_s, fault_count, &["--max-backlog-ops=1000"])
}

/// Runs a scaled scenario as `run_scaled_scenario` does, and checks that its log was trimmed.
fn run_with_checkpoints(name: &str, duration_s: u32, fault_count: usize) -> Value {
    let arguments = [&CHECKPOINT_ARGUMENTS[..], &["--wait-for-trimming"]].concat();
    let report = run_with_arguments(name, duration_s, fault_count, &arguments);
    assert!(get_count(&report, "/coverage/trimmed_op") > 0);
    report
}

fn run_with_arguments(
    name: &str,
    duration_s: u32,
    fault_count: usize,
    arguments: &[&str],
) -> Value {
    let fixture = Fixture::new();
    let path = get_scenario_path(name);
    let mut command = fixture.create_bench_command(&path);
    command.args(["--answers-only", "--max-accounts=5000"]);
    if !arguments.iter().any(|argument| argument.starts_with("--max-transfers-per-s")) {
        command.arg("--max-transfers-per-s=4000");
    }
    command.args(["--max-clients=12", "--complete-faults", "--verify-history"]).args(arguments);
    let text = fixture.run_to_exit(command.arg(format!("--max-duration-s={duration_s}")), 0);
    assert!(text.trim_end().ends_with("scaled down; answers only"), "{text}");

    let report = fixture.read_report();
    assert_eq!(report["verified"], true);
    assert_eq!(report["scaled"]["max_accounts"], 5000);
    assert_eq!(report["faults"].as_array().unwrap().len(), fault_count);
    let plot = std::fs::read_to_string(fixture.get_path("plot.svg")).unwrap();
    for fault in report["faults"].as_array().unwrap() {
        assert!(plot.contains(&format!("\n{}", fault["kind"].as_str().unwrap())), "{fault}");
    }
    assert!(get_count(&report, "/processors/core_count") > 0);
    let replica_count = Scenario::load(&path).unwrap().replicas;
    let replica_count =
        report["scaled"]["max_replicas"].as_u64().map_or(replica_count, |count| count as usize);
    let replica_cores = report["processors"]["replica_cores"].as_array().unwrap();
    assert!(replica_cores.len() >= replica_count && replica_cores.iter().any(|cores| cores != 0.0));
    assert!(get_count(&report, "/coverage/accepted_transfers") > 0);
    assert!(
        get_count(&report, "/exported_transfers")
            >= get_count(&report, "/coverage/accepted_transfers")
    );
    assert!(
        get_count(&report, "/coverage/accepted_transfers")
            < get_count(&report, "/coverage/transfers")
    );
    report
}

fn get_count(report: &Value, pointer: &str) -> u64 {
    report
        .pointer(pointer)
        .and_then(Value::as_u64)
        .unwrap_or_else(|| panic!("no count at {pointer}"))
}

#[test]
fn answers_survive_repeated_primary_crashes() {
    let report = run_scaled_scenario("primary_crash", 12, 10);
    assert!(get_count(&report, "/view_changes") > 0);
}

#[test]
fn answers_survive_a_view_change_with_a_backlog() {
    let report = run_scaled_scenario("backlog_view_change", 5, 1);
    assert!(report["uncommitted_ops_at_kill"].is_u64() && report["dropped_ops"].is_u64());
}

#[test]
fn answers_survive_flapping_deaf_slow_and_paused_primaries() {
    let report = run_scaled_scenario("gray_primary", 10, 4);
    assert!(get_count(&report, "/emulator/packets/dropped_by_cut") > 0);
}

#[test]
fn answers_survive_old_erased_and_corrupt_disks() {
    assert!(run_scaled_scenario("disk_loss", 12, 3)["catch_up_s"].is_f64());
}

#[test]
fn answers_survive_packet_corruption() {
    assert!(get_count(&run_scaled_scenario("corruption", 3, 1), "/emulator/packets/corrupted") > 0);
}

#[test]
fn answers_survive_a_failover_under_packet_loss() {
    let report = run_scaled_scenario("loss_30_failover", 6, 2);
    assert!(get_count(&report, "/emulator/packets/dropped_by_loss") > 0);
}

#[test]
fn answers_survive_the_death_of_an_entry_point() {
    let report = run_scaled_scenario("dead_entry_point", 4, 1);
    assert!(report["faults"][0]["longest_wait_ms"].as_f64() > Some(0.0), "{report}");
}

#[test]
fn answers_survive_a_failover_with_slow_disks() {
    assert!(get_count(&run_scaled_scenario("failover_slow_disks", 5, 2), "/view_changes") > 0);
}

#[test]
fn answers_survive_retries_of_old_ids() {
    run_with_arguments("old_retries", 5, 0, &["--cluster=checkpoint_interval_mib=1"]);
}

#[test]
fn answers_survive_the_loss_of_a_zone() {
    let report = run_scaled_scenario("zone_loss", 5, 1);
    assert_eq!(report["faults"][0]["replicas"].as_array().unwrap().len(), 2);
}

#[test]
fn answers_survive_a_restart_of_all_replicas() {
    let report = run_scaled_scenario("full_restart", 5, 1);
    assert_eq!(report["faults"][0]["replicas"].as_array().unwrap().len(), 6);
}

#[test]
fn answers_survive_a_rolling_upgrade() {
    run_scaled_scenario("rolling_upgrade", 5, 1);
}

#[test]
fn answers_survive_the_replacement_of_every_replica() {
    assert_eq!(run_scaled_scenario("replace_all", 5, 1)["final_voters"], 6);
}

#[test]
fn answers_survive_a_primary_crash_after_the_loss_of_a_zone() {
    run_with_arguments("zone_then_primary", 12, 2, &["--cluster=demotion_timeout_ms=1000"]);
}

#[test]
fn backup_under_load_restores_the_balances_and_recognizes_repeated_ids() {
    assert!(
        get_count(&run_scaled_scenario("backup_restore", 5, 2), "/repeated_ids_after_restore") > 0
    );
}

#[test]
fn answers_survive_a_burst_of_load() {
    assert!(get_count(&run_scaled_scenario("overload", 5, 1), "/coverage/transfers") > 60_000);
}

#[test]
fn answers_survive_a_restart_with_late_ids() {
    run_with_checkpoints("late_ids_restart", 6, 1);
}

#[test]
fn answers_survive_a_failover_under_single_transfers() {
    assert!(get_count(&run_scaled_scenario("many_clients_failover", 4, 1), "/view_changes") > 0);
}

#[test]
fn answers_survive_a_restart_of_the_primary_during_the_loss_of_a_zone() {
    run_scaled_scenario("restart_during_zone_loss", 6, 2);
}

/// The zone returns only 14 s after the kill of the primary in this run.
#[test]
fn replies_resume_after_a_restart_of_the_primary_during_the_loss_of_a_zone() {
    let report = run_scaled_scenario("restart_during_zone_loss", 30, 2);
    let scenario = Scenario::load(&get_scenario_path("restart_during_zone_loss")).unwrap();
    let gap_ms = report["commit_gap_ms"].as_f64().unwrap();
    assert!(
        gap_ms <= scenario.expect["commit_gap_ms"].max.unwrap(),
        "commit_gap_ms exceeds the scenario's limit: {gap_ms}"
    );
}

#[test]
fn answers_survive_the_loss_of_one_zone_after_another() {
    run_with_arguments("zone_after_zone", 10, 2, &["--cluster=demotion_timeout_ms=1000"]);
}

#[test]
fn answers_survive_a_burst_of_load_on_capped_links() {
    run_scaled_scenario("link_overload", 4, 1);
}

/// Returns the mean size of the delivered packets of at least 1,200 bytes.
fn get_mean_packet_size(report: &Value) -> u64 {
    get_count(report, "/emulator/packets/delivered_large_bytes")
        / get_count(report, "/emulator/packets/delivered_large")
}

#[test]
fn answers_survive_a_small_mtu() {
    assert!(get_mean_packet_size(&run_scaled_scenario("small_mtu", 4, 0)) > 1200);
}

#[test]
fn answers_survive_a_drop_of_the_mtu() {
    let report = run_scaled_scenario("mtu_drop", 4, 1);
    assert!(get_count(&report, "/emulator/packets/dropped_by_mtu") > 0);
}

/// A path sends its first large message in packets of 1,200 bytes, while it probes. The rate is high
/// enough that the paths of all six entry points carry several before the MTU drops.
#[test]
fn jumbo_frames_are_used_around_a_drop_of_the_mtu() {
    let report = run_with_arguments("mtu_drop", 4, 1, &["--max-transfers-per-s=40000"]);
    assert!(get_count(&report, "/emulator/packets/dropped_by_mtu") > 0);
    let mean_size = get_mean_packet_size(&report);
    assert!(mean_size > 1500, "the mean packet size is {mean_size}: jumbo frames were not used");
}

#[test]
fn three_replicas_survive_the_loss_of_a_zone() {
    let report = run_with_arguments("zone_loss", 4, 1, &["--max-replicas=3"]);
    assert_eq!(report["faults"][0]["replicas"].as_array().unwrap().len(), 1);
    assert_eq!(report["final_voters"], 3);
}

#[test]
fn export_equals_the_acknowledgements_after_kills_a_restore_and_an_erased_disk() {
    let report = run_with_checkpoints("book_of_record", 15, 7);
    assert!(report["restore_s"].is_f64() && report["local_history_ratio"].is_f64());
}

#[test]
fn export_equals_the_acknowledgements_with_an_archive() {
    let report = run_with_checkpoints("book_of_record_archive", 30, 7);
    assert!(report["restore_s"].is_f64() && report["local_history_ratio"].is_f64());
}

#[test]
fn export_beside_the_load_is_compared_and_timed() {
    let report = run_scaled_scenario("mission_export", 3, 0);
    assert!(report["export_transfers_per_s"].is_f64());
}

/// It lasts until its holds of 30 s have expired.
#[test]
fn holds_references_and_statements_are_verified_through_a_failover() {
    let fixture = Fixture::new();
    let mut command = fixture.create_bench_command(&get_scenario_path("payments_day"));
    command.args([
        "--answers-only",
        "--max-accounts=5000",
        "--max-transfers-per-s=2000",
        "--max-clients=12",
    ]);
    fixture.run_to_exit(
        command.args(["--max-duration-s=8", "--complete-faults"]).args(CHECKPOINT_ARGUMENTS),
        0,
    );
    let report = fixture.read_report();
    assert!(
        report["verified"] == true
            && report["read_ratio"].is_f64()
            && report["read_p99_ms"].is_f64()
    );
}

#[test]
fn id_history_is_loaded_and_verified() {
    let report = run_scaled_scenario("soak", 2, 0);
    let rows = report["timeline"].as_array().unwrap();
    let scheduled_count: u64 = rows.iter().map(|row| get_count(row, "/scheduled_transfers")).sum();
    assert!(get_count(&report, "/coverage/transfers") >= scheduled_count + 6250);
}

#[test]
fn backup_behind_the_trimmed_log_fetches_a_checkpoint() {
    // The lag is 3 MiB of entries.
    let arguments = [
        "--cluster=log_retention_mib=0",
        "--cluster=checkpoint_interval_mib=1",
        "--max-backlog-ops=20000",
        "--wait-for-trimming",
    ];
    let report = run_with_arguments("far_behind", 10, 1, &arguments);
    assert!(get_count(&report, "/checkpoint_transfers") > 0);
    assert!(get_count(&report, "/coverage/trimmed_op") > 0);
}

#[test]
fn id_history_survives_checkpoints() {
    let report = run_with_checkpoints("soak", 6, 0);
    assert!(report["checkpoints"].is_u64() && report["checkpoints_during_transfer"].is_u64());
}

#[test]
fn answers_survive_old_erased_and_corrupt_checkpoints() {
    assert!(get_count(&run_with_checkpoints("disk_loss", 12, 3), "/checkpoint_transfers") > 0);
}

#[test]
fn all_replicas_restart_from_their_checkpoints() {
    assert!(run_with_checkpoints("full_restart", 8, 1)["checkpoints"].is_null());
}

#[test]
fn dropped_ops_are_counted_after_the_log_is_trimmed() {
    let arguments = [
        CHECKPOINT_ARGUMENTS[0],
        "--cluster=log_retention_mib=2",
        CHECKPOINT_ARGUMENTS[2],
        "--max-backlog-ops=1000",
        "--wait-for-trimming",
    ];
    let report = run_with_arguments("backlog_view_change", 8, 1, &arguments);
    assert!(report["dropped_ops"].is_u64() && get_count(&report, "/coverage/trimmed_op") > 0);
}

#[test]
fn lagging_backup_catches_up_over_a_narrow_link() {
    let fixture = Fixture::new();
    let scenario = fixture.write_scenario(&format!(
        "warmup_s = 0
        duration_s = 5
        cluster = {{ segment_size_mib = 1, log_cache_bytes = 0 }}
        network = {{ backup_ingress_mib_s = 4 }}
        faults = [{{ at_s = 0, kind = 'kill', target = 'backup', until_lag_ops = 500 }}]
        expect = {{ lag_ops_at_restart = {{ min = 500 }} }}
        {SMALL_LOAD}batch_sizes = [[1, 10, 1]]"
    ));
    fixture.run_to_exit(fixture.create_bench_command(&scenario).arg("--complete-faults"), 0);
    assert!(fixture.read_report()["scaled"].is_null());
}

#[test]
fn stages_attribute_the_delay_of_slow_disks_to_the_write() {
    let fixture = Fixture::new();
    let faults = "faults = [{ at_s = 0, kind = 'slow_disk', target = 'replicas', delay_ms = 20 }]";
    let scenario =
        fixture.write_scenario(&format!("warmup_s = 1\nduration_s = 4\n{faults}\n{SMALL_LOAD}"));
    let text = fixture.run_to_exit(fixture.create_bench_command(&scenario).arg("--stages"), 0);
    assert!(text.contains("CRITICAL PATH") && text.contains("The limit is"), "{text}");
    let stages = &fixture.read_report()["stages"];
    assert!(get_count(stages, "/request_count") > 0, "{text}");
    assert_eq!(stages["replicas"].as_array().unwrap().len(), 6);
    let segments = stages["by_request"]["segments"].as_array().unwrap();
    let write = segments.iter().find(|row| row["segment"] == "write").unwrap();
    assert!(write["typical_ms"].as_f64() >= Some(20.0), "{text}");
    assert!(fixture.read_report()["disk_probe"]["p50_ms"].as_f64() > Some(0.0), "{text}");
    assert!(text.contains("a synced write of 4 KiB beside the replicas"), "{text}");
}

#[test]
fn missed_expectation_fails_a_verified_run() {
    let fixture = Fixture::new();
    let expect = "[expect]\ntransfers_per_s = { min = 1e9 }";
    let scenario =
        fixture.write_scenario(&format!("warmup_s = 0\nduration_s = 1\n{SMALL_LOAD}{expect}"));
    let text = fixture.run_to_exit(&mut fixture.create_bench_command(&scenario), 1);
    let result_line = text.lines().last().unwrap();
    assert!(
        result_line.starts_with("FAIL") && result_line.ends_with("missed: transfers_per_s"),
        "{text}"
    );
    assert_eq!(fixture.read_report()["verified"], true);
}

#[test]
fn sweep_reports_and_plots_one_run_for_each_rate() {
    let fixture = Fixture::new();
    let load = format!("{SMALL_LOAD}batch_sizes = [[10, 10, 1]]");
    let scenario = fixture.write_scenario(&format!("warmup_s = 0\nduration_s = 1\n{load}"));
    fixture.run_to_exit(fixture.create_bench_command(&scenario).arg("--sweep=500,5000"), 0);
    let reports = fixture.read_report();
    let counts = ["/0", "/1"].map(|run| get_count(&reports, &format!("{run}/coverage/transfers")));
    assert!(counts[0] < 1000 && counts[1] > 4000, "{counts:?}");
    let plot = std::fs::read_to_string(fixture.get_path("plot.svg")).unwrap();
    assert!(plot.contains("latency against throughput"));
}

#[test]
fn unusable_scenarios_are_refused_with_the_cause() {
    let fixture = Fixture::new();
    for (text, expected) in [
        ("[load]\nacounts = 5".to_owned(), "acounts"),
        (format!("cluster.colour = 1\n{SMALL_LOAD}"), "`cluster.colour`"),
        (format!("cluster.heartbeat_interval_ms = 0\n{SMALL_LOAD}"), "heartbeat_interval_ms is 0"),
        ("duration_s = 86_400\nload.transfers_per_s = 1e9".to_owned(), "of disk space"),
    ] {
        let output = fixture
            .run_to_exit(&mut fixture.create_bench_command(&fixture.write_scenario(&text)), 1);
        assert!(output.contains(expected), "{output}");
    }
}

#[test]
fn replica_that_exits_by_itself_fails_the_run() {
    let fixture = Fixture::new();
    let mut child = fixture.start_long_run();
    let is_last_replica =
        |(_, command_line): &(Pid, String)| command_line.contains("replica-5.toml");
    kill_process(
        fixture.list_processes().into_iter().find(is_last_replica).unwrap().0,
        Signal::KILL,
    )
    .unwrap();
    let mut text = String::new();
    child.stdout.take().unwrap().read_to_string(&mut text).unwrap();
    assert_eq!(child.wait().unwrap().code(), Some(1));
    assert!(text.contains("replica 5 exited by itself"), "{text}");
    assert_eq!(fixture.read_report()["verified"], false);
    assert!(fixture.is_cleaned_up());
}

#[test]
fn interrupted_run_leaves_nothing_behind() {
    let fixture = Fixture::new();
    let mut child = fixture.start_long_run();
    assert!(fixture.list_processes().len() >= 8);
    kill_process(Pid::from_child(&child), Signal::INT).unwrap();
    assert_eq!(child.wait().unwrap().code(), Some(130));
    assert!(fixture.is_cleaned_up(), "{:?}", fixture.list_processes());
}

#[test]
fn killed_run_leaves_nothing_behind() {
    let fixture = Fixture::new();
    let mut child = fixture.start_long_run();
    child.kill().unwrap();
    child.wait().unwrap();
    let deadline = Instant::now() + Duration::from_secs(120);
    while !fixture.is_cleaned_up() {
        assert!(Instant::now() < deadline, "{:?}", fixture.list_processes());
        std::thread::sleep(Duration::from_millis(100));
    }
}

#[test]
fn demo_reports_failover_agreement_and_conservation() {
    let fixture = Fixture::new();
    let text = fixture.run_to_exit(&mut fixture.create_command("demo"), 0);
    for expected in
        ["Throughput", "Latency", "Failover", "all six replicas", "conserved", "PASS demo"]
    {
        assert!(text.contains(expected), "{text}");
    }
}
