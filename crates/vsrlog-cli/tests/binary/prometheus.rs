//! The alert rules and the dashboard of `deploy/`, on a Prometheus server that scrapes a cluster.

use std::collections::BTreeSet;
use std::fs;
use std::process::Command;

use serde_json::{Value, json};
use vsrlog_harness::launcher::ReplicaProcesses;

use crate::fixture::{TestCluster, wait_until};

const ALERT_RULES: &str = include_str!("../../../../deploy/alerts.yml");
const DASHBOARD: &str = include_str!("../../../../deploy/dashboard.json");
/// Other tests on the same machine can cause these.
const LOAD_ALERTS: [&str; 4] =
    ["VsrlogDiskFilling", "VsrlogFrequentViewChanges", "VsrlogSlowCommits", "VsrlogSlowSyncs"];

struct Prometheus {
    address: String,
    process: ReplicaProcesses,
}

impl Prometheus {
    fn start_server(cluster: &TestCluster) -> Self {
        let directory = cluster.get_directory().join("prometheus");
        fs::create_dir(&directory).unwrap();
        let targets = Vec::from_iter(cluster.config.replicas.iter().map(|config| &config.address));
        let config = json!({
            "global": { "scrape_interval": "1s", "evaluation_interval": "1s" },
            "rule_files": ["alerts.yml"],
            "scrape_configs": [{ "job_name": "vsrlog", "static_configs": [{ "targets": targets }] }],
        });
        fs::write(directory.join("prometheus.yml"), config.to_string()).unwrap();
        fs::write(directory.join("alerts.yml"), ALERT_RULES).unwrap();
        let address = vsrlog::testing::find_free_address().unwrap().to_string();
        let mut command = Command::new("prometheus");
        command.current_dir(&directory).args(["--web.listen-address", &address]);
        Self { process: ReplicaProcesses::start_all(vec![command], &directory).unwrap(), address }
    }

    /// Returns `Null` until the server is ready.
    fn call_api(&self, path: &str, parameter: &str) -> Value {
        self.process.check_for_exit().unwrap();
        let mut command = Command::new("curl");
        command.args(["--silent", "--get", "--data-urlencode", parameter]);
        let output = command.arg(format!("http://{}/api/v1/{path}", self.address)).output();
        serde_json::from_slice(&output.unwrap().stdout).unwrap_or_default()
    }

    /// Waits until `query` returns a finite value. `add_load` precedes each attempt.
    fn wait_for_value(&self, query: &str, add_load: impl Fn()) {
        wait_until(&format!("{query} has a value"), || {
            add_load();
            let response = self.call_api("query", &format!("query={query}"));
            assert_ne!(response["errorType"], "bad_data", "{query}: {response}");
            let samples = response["data"]["result"].as_array()?.iter();
            let mut values =
                samples.filter_map(|value| value["value"][1].as_str()?.parse::<f64>().ok());
            values.find(|value| value.is_finite())
        });
    }

    /// Waits until exactly the `expected` alerts are pending or firing, and no rule has failed.
    fn wait_for_alerts(&self, expected: &[&str]) {
        wait_until(&format!("the alerts are {expected:?}"), || {
            let response = self.call_api("rules", "type=alert");
            let rules = response["data"]["groups"][0]["rules"].as_array()?;
            let active = rules.iter().filter(|rule| rule["state"] != "inactive");
            let mut names = BTreeSet::from_iter(active.filter_map(|rule| rule["name"].as_str()));
            names.retain(|name| !LOAD_ALERTS.contains(name));
            (rules.iter().all(|rule| rule["health"] == "ok") && names.iter().eq(expected))
                .then_some(())
        });
    }
}

#[test]
#[ignore = "needs the program `prometheus`"]
fn alerts_and_dashboard_work_on_prometheus() {
    let cluster = TestCluster::create(3);
    let processes = cluster.start_replicas();
    let prometheus = Prometheus::start_server(&cluster);
    let add_load = || drop(cluster.run_client(&format!("read {}", cluster.append_record("a"))));

    let words =
        ALERT_RULES.split(|character: char| !character.is_ascii_lowercase() && character != '_');
    for metric in BTreeSet::from_iter(words.filter(|word| word.starts_with("vsrlog_"))) {
        prometheus.wait_for_value(&format!("count({metric})"), || ());
    }
    let dashboard: Value = serde_json::from_str(DASHBOARD).unwrap();
    for panel in dashboard["panels"].as_array().unwrap() {
        for target in panel["targets"].as_array().unwrap() {
            let query = target["expr"].as_str().unwrap().replace("$job", "vsrlog");
            prometheus.wait_for_value(&query.replace("$__rate_interval", "1m"), add_load);
        }
    }

    prometheus.wait_for_alerts(&[]);
    processes.kill_replica(2);
    prometheus.wait_for_alerts(&["VsrlogReplicaDown"]);
    processes.kill_replica(1);
    prometheus.wait_for_alerts(&["VsrlogNotServing", "VsrlogReplicaDown", "VsrlogReplicaNotReady"]);
    processes.kill_replica(0);
    prometheus.wait_for_alerts(&["VsrlogNotServing", "VsrlogReplicaDown"]);
}
