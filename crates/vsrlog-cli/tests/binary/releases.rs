//! The plain logs and typed services of earlier releases open whole. A failure means that existing data would no
//! longer open, or would change its meaning.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use serde_json::Value;
use vsrlog::backup::{Repository, restore_backup};
use vsrlog::store::Stored;
use vsrlog::testing::find_free_address;
use vsrlog::{
    ApplyContext, ClientOptions, Config, Connector, Replica, ReplicaLocation, TypedClient,
    TypedStateMachine, Wait,
};
use vsrlog_harness::launcher::ReplicaProcesses;

use crate::fixture::{
    TIMEOUT, TestCluster, compute_checksums, create_command, expect_error, expect_success,
    wait_until,
};
use crate::job_queue::{JobQueue, Reply, Request};
use crate::migration_fixture::check_kill_at_every_write;
use crate::release_fixture::{
    Layout, RELEASES, extract_both_layouts, extract_release, extract_releases,
};

/// Removes the field `position`, which earlier releases did not print.
fn parse_records(text: &str) -> Vec<Value> {
    let mut records = Vec::from_iter(text.lines().map(|line| line.parse::<Value>().unwrap()));
    records.iter_mut().for_each(|record| _ = record.as_object_mut().unwrap().remove("position"));
    records
}

fn check_plain_logs(layout: Layout) {
    for mut cluster in extract_releases("vsrlog", layout) {
        let expected = parse_records(&cluster.read_expected_output("records.jsonl"));
        let check_records = |cluster: &TestCluster| {
            for replica in cluster.config.iter_replica_ids() {
                let output = cluster.run_client(&format!("tail --json --replica {replica}"));
                let records = parse_records(&output);
                assert_eq!(records.len(), expected.len(), "replica {replica}");
                records
                    .iter()
                    .zip(&expected)
                    .for_each(|(value, expected)| assert_eq!(value, expected));
            }
        };
        cluster.check_directories_and_backup(check_records);
        cluster.replace_release_log(|cluster| _ = cluster.run_client("trim --before-op 1"));
        let _processes = cluster.start_replicas();
        check_records(&cluster);
    }
}

#[test]
fn killed_plain_log_opens_with_its_archive_and_backup() {
    check_plain_logs(Layout::Killed);
}

#[test]
fn stopped_plain_log_opens_with_its_trim_and_backup() {
    check_plain_logs(Layout::Stopped);
}

fn check_kills_of_plain_log(release: &str, layout: Layout) {
    let check_records = |cluster: &TestCluster| {
        let expected = parse_records(&cluster.read_expected_output("records.jsonl"));
        assert!(parse_records(&cluster.run_client("tail --json --replica 0")) == expected);
    };
    check_kill_at_every_write(|| extract_release(release, "vsrlog", layout), check_records);
}

#[test]
fn sole_copy_of_a_plain_log_survives_a_kill_at_every_write_of_its_migration() {
    check_kills_of_plain_log(RELEASES[RELEASES.len() - 1], Layout::Stopped);
}

#[test]
#[ignore = "takes several minutes"]
fn plain_log_of_each_release_survives_a_kill_at_every_write_of_its_migration() {
    for release in RELEASES {
        check_kills_of_plain_log(release, Layout::Killed);
        check_kills_of_plain_log(release, Layout::Stopped);
    }
}

#[test]
fn fenced_log_opens_with_its_fence_offsets_and_conditional_appends() {
    for mut cluster in extract_both_layouts("fenced_log") {
        let records = parse_records(&cluster.read_expected_output("records.jsonl"));
        let offsets = cluster.read_expected_output("offsets.txt");
        let check_log = |cluster: &TestCluster| {
            expect_error(&mut cluster.build_client_command("append unfenced"), "writer");
            assert_eq!(parse_records(&cluster.run_client("tail --json")), records);
            assert_eq!(cluster.run_client("offset"), offsets);
        };
        cluster.check_directories_and_backup(check_log);
        cluster.replace_release_log(|cluster| _ = cluster.run_client("trim --before-op 1"));
        let _processes = cluster.start_replicas();
        check_log(&cluster);
        cluster.run_client("append --fence next-writer");
        assert!(cluster.run_client("tail").ends_with("last-of-writer\nnext-writer\n"));
    }
}

#[test]
fn stored_positions_of_a_restored_log_stay_valid_and_lost_ones_are_refused() {
    for cluster in extract_both_layouts("restored_log") {
        let [records, lost_records] = ["records.jsonl", "lost.jsonl"]
            .map(|name| parse_records(&cluster.read_expected_output(name)));
        let format_command =
            |record: &Value| format!("tail --json --from {}.{}", record["op"], record["index"]);
        cluster.check_directories_and_backup(|cluster| {
            for index in [0, 1, 4, 5, records.len() - 1] {
                let output = cluster.run_client(&format_command(&records[index]));
                assert_eq!(parse_records(&output), records[index..], "record {index}");
            }
            let first_line =
                cluster.run_client("tail --json").lines().next().unwrap().parse::<Value>().unwrap();
            let output = cluster.run_client(&format!(
                "tail --json --after {}",
                first_line["position"].as_str().unwrap()
            ));
            assert_eq!(parse_records(&output), records[1..]);
            for record in [&lost_records[0], lost_records.last().unwrap()] {
                expect_error(&mut cluster.build_client_command(&format_command(record)), "restore");
            }
        });
    }
}

#[test]
fn position_from_before_the_upgrade_is_refused_by_another_upgraded_cluster() {
    let clusters = ["vsrlog", "fenced_log"]
        .map(|workload| extract_release(RELEASES[RELEASES.len() - 1], workload, Layout::Killed));
    let _processes = clusters.each_ref().map(TestCluster::start_replicas);
    let records = clusters[0].run_client("tail --json");
    let first: Value = records.lines().next().unwrap().parse().unwrap();
    let command = format!("tail --json --after {}", first["position"].as_str().unwrap());
    assert_eq!(clusters[0].run_client(&command), records.split_once('\n').unwrap().1);
    expect_error(&mut clusters[1].build_client_command(&command), "another cluster");
}

#[test]
fn directory_is_unchanged_until_a_compatible_peer_runs() {
    for cluster in extract_releases("vsrlog", Layout::Killed) {
        let directory = &cluster.config.replicas[0].data_directory;
        let expected_checksums = compute_checksums(directory);
        let build_command = |replica| cluster.build_command(&format!("start --replica {replica}"));
        let processes =
            ReplicaProcesses::start_all(vec![build_command(0)], cluster.get_directory()).unwrap();
        wait_until("status shows the wait", || {
            cluster.get_status().to_string().contains("a common wire version").then_some(())
        });
        processes.terminate_replica(0);
        assert_eq!(compute_checksums(directory), expected_checksums);

        processes.start_replica(0).unwrap();
        for replica in [1, 2] {
            processes.start_replica(processes.add_replica(build_command(replica))).unwrap();
        }
        cluster.wait_until_ready(&processes, 3);
    }
}

#[test]
fn version_and_status_show_the_wire_version_and_the_disk_format() {
    let cluster = TestCluster::create(1);
    let _processes = cluster.start_replicas();
    let (wire, disk) = (vsrlog_format::message::PROTOCOL_VERSION, vsrlog_storage::FORMAT_VERSION);
    for output in [expect_success(create_command().arg("--version")), cluster.run_client("status")]
    {
        assert!(output.contains(concat!(env!("CARGO_PKG_VERSION"), " (wire version")), "{output}");
        assert!(output.contains(&format!(" {wire}, disk format {disk})")), "{output}");
    }
}

/// The state machine of `examples/totals_service.rs`.
#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
struct Totals {
    debits: u64,
    credits: u64,
}

impl TypedStateMachine for Totals {
    const NAME: &'static str = "totals";
    type Request = (u64, u64, String);
    type Reply = ();
    type Query = ();
    type Answer = String;

    fn apply_request(&mut self, _: &ApplyContext, (debit, credit, _): Self::Request) {
        self.debits += debit;
        self.credits += credit;
    }

    fn answer_query(&self, (): ()) -> String {
        format!("debits={} credits={}", self.debits, self.credits)
    }
}

/// Returns the killed and the stopped clusters of an application's `workload`.
fn extract_service_releases(workload: &str) -> impl Iterator<Item = TestCluster> {
    extract_releases(workload, Layout::Killed).chain(extract_releases(workload, Layout::Stopped))
}

#[test]
fn typed_service_opens_with_its_checkpoint_and_later_requests() {
    for cluster in extract_service_releases("totals_service") {
        let (config, expected) = (&cluster.config, cluster.read_expected_output("totals.txt"));
        for _ in 0..2 {
            let start_replica =
                |id| Replica::start(config, id, Default::default(), Totals::default()).unwrap();
            let _replicas: Vec<_> = config.iter_replica_ids().map(start_replica).collect();
            let client = TypedClient::<Totals>::new(cluster.connect_client().wait());
            assert_eq!(client.read(&()).wait().unwrap().value, expected.trim_end());
            client.submit(&(0, 0, String::new())).wait().unwrap();
        }
    }
}

/// Checks that the queue of the stopped cluster `config` has exactly the jobs with `payloads`, in order, and leases them.
fn check_jobs(config: &Config, payloads: &str) {
    let start_replica =
        |id| Replica::start(config, id, Default::default(), Stored::<JobQueue>::default()).unwrap();
    let _replicas: Vec<_> = config.iter_replica_ids().map(start_replica).collect();
    let options =
        ClientOptions { timeout: TIMEOUT, connect_timeout: TIMEOUT, ..Default::default() };
    let client = Connector::new(config, options).unwrap().connect().wait().unwrap();
    let client = TypedClient::<Stored<JobQueue>>::new(client);
    let request = Request::Claim(Duration::from_secs(86_400));
    let claim_job = || client.submit(&request).wait().unwrap();
    for expected in payloads.lines() {
        assert!(matches!(claim_job().value, Reply::Claimed(_, payload) if payload == expected));
    }
    let last_reply = claim_job();
    assert_eq!(last_reply.value, Reply::Empty);
    for replica in config.iter_replica_ids() {
        let answer = client.read_at(Some(replica), last_reply.op, &()).wait().unwrap();
        assert_eq!(answer.value, payloads.lines().count() as u64, "replica {replica}");
    }
}

#[test]
fn embedded_store_opens_with_its_backup() {
    for cluster in extract_service_releases("job_queue") {
        let repository = Repository::open(cluster.get_directory().join("backup")).unwrap();
        let locations = [ReplicaLocation::new(find_free_address().unwrap(), 0)];
        let directory = cluster.get_directory().join("restored");
        let (config, _) = restore_backup(&repository, None, directory, &locations).unwrap();
        check_jobs(&config, &cluster.read_expected_output("backup-jobs.txt"));
        check_jobs(&cluster.config, &cluster.read_expected_output("jobs.txt"));
    }
}
