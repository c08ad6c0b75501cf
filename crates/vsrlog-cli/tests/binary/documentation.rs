//! Runs the examples of `docs/operations.md` and `docs/configuration.md`. It needs `bash`, `curl` and
//! `openssl`.

use std::fs;
use std::path::Path;
use std::process::Command;

use vsrlog::Config;
use vsrlog_harness::launcher::ReplicaProcesses;

use crate::fixture::{TIMEOUT, wait_until};

/// Keeps the example cluster small, and free of view changes on a slow machine.
const TUNING: &str = r"printf '[protocol]\nsuspicion_timeout_ms = 1500\nlag_timeout_ms = 120000\n[storage]\nsegment_size_mib = 1\n' >> vsrlog-cluster/cluster.toml";

fn read_page(name: &str) -> String {
    fs::read_to_string(Path::new(env!("CARGO_MANIFEST_DIR")).join("../../docs").join(name)).unwrap()
}

fn list_code_blocks<'a>(page: &'a str, language: &str) -> Vec<&'a str> {
    let blocks = page.split("```").skip(1).step_by(2);
    blocks.filter_map(|block| block.strip_prefix(language)?.strip_prefix('\n')).collect()
}

/// Runs the `sh` blocks of `page` in order, as one script whose first command is `vsrlog init`, and
/// returns its output.
fn run_examples(page: &str) -> String {
    let mut script = list_code_blocks(page, "sh").concat();
    for port in 7400..7403 {
        let address = vsrlog::testing::find_free_address().unwrap();
        script = script.replace(&format!("127.0.0.1:{port}"), &address.to_string());
    }
    script = script.replace("\\\n", "").replacen('\n', &format!("\n{TUNING}\n"), 1);
    let directory = tempfile::tempdir().unwrap();
    let program_directory = Path::new(crate::PROGRAM_PATH).parent().unwrap().display();
    let mut command = Command::new("bash");
    command
        .args(["-eux", "-o", "pipefail", "-c", &script])
        .current_dir(&directory)
        .env_clear()
        .envs([
            ("PATH", format!("{program_directory}:{}", std::env::var("PATH").unwrap())),
            ("VSRLOG_TIMEOUT_MS", TIMEOUT.as_millis().to_string()),
        ]);
    let processes = ReplicaProcesses::start_all(vec![command], directory.path()).unwrap();
    let exit = wait_until("the examples end", || processes.check_for_exit().err());
    assert!(exit.status.success(), "{exit}");
    fs::read_to_string(processes.get_log_path(0)).unwrap()
}

#[test]
fn operations_examples_run_and_its_metrics_exist() {
    let page = read_page("operations.md");
    let output = run_examples(&page);
    assert!(
        output.contains("\nrestored: first\n") && output.contains("\nsurvived: first\n"),
        "{output}"
    );
    let words = page.split(|character: char| !character.is_ascii_lowercase() && character != '_');
    for metric in words.filter(|word| word.starts_with("vsrlog_") && *word != "vsrlog_cli") {
        assert!(output.contains(&format!("\n{metric}")), "{metric} is not in /metrics");
    }
}

#[test]
fn configuration_examples_run_and_load() {
    let page = read_page("configuration.md");
    assert!(run_examples(&page).contains("the cluster is serving"));
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("cluster.toml");
    fs::write(&path, list_code_blocks(&page, "toml")[0]).unwrap();
    assert_eq!(Config::load(&path).unwrap().replicas.len(), 3);
}
