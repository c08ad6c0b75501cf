//! A short audit with every kind of fault. Its limits on time are too wide for any machine to miss.

use std::process::{Command, Output};

fn run_audit(arguments: &str) -> Output {
    run_audit_in(&tempfile::tempdir().unwrap(), arguments)
}

fn run_audit_in(directory: &tempfile::TempDir, arguments: &str) -> Output {
    let mut command = Command::new(env!("CARGO_BIN_EXE_fernhollow-audit"));
    command
        .arg("local")
        .args(arguments.split_whitespace())
        .arg("--directory")
        .arg(directory.path());
    command.output().unwrap()
}

#[test]
fn every_promise_holds_under_every_fault() {
    let output = run_audit(
        "--seed 1 --duration-s 10 --transfers-per-s 5000 --accounts 5000 --fault-duration-ms 300 \
         --checkpoint-interval-mib 1 --max-gap-ms 120000 --recovery-timeout-s 600 --verbose",
    );
    let [report, events] =
        [&output.stdout, &output.stderr].map(|text| String::from_utf8_lossy(text));
    assert!(output.status.success(), "{events}\n{report}");
    assert_eq!(report.matches("faults: ").count(), 25, "{report}");
    for metric in [
        "writes acknowledged",
        "reads, linearizable",
        "Subscription ops",
        "Export ops",
        "holds expired",
    ] {
        assert!(report.contains(metric), "the report lacks `{metric}`:\n{report}");
    }
}

/// With three spares, the fourth replacement adds a removed replica again.
#[test]
fn replacements_can_reuse_an_id() {
    let output = run_audit(
        "--seed 1 --duration-s 40 --transfers-per-s 2000 --accounts 2000 --fault-duration-ms 100 \
         --checkpoint-interval-mib 1 --max-gap-ms 120000 --recovery-timeout-s 600 --faults replacement",
    );
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
}

#[test]
fn planted_gap_is_found_and_its_logs_outlive_a_run_that_passes() {
    let directory = tempfile::tempdir().unwrap();
    let output = run_audit_in(
        &directory,
        "--seed 1 --duration-s 1 --transfers-per-s 5000 --accounts 5000 --faults planted-gap \
         --checkpoint-interval-mib 1 --heartbeat-scale 5 --max-gap-ms 120000 --recovery-timeout-s 600",
    );
    let report = String::from_utf8_lossy(&output.stdout);
    assert!(output.status.success(), "{}\n{report}", String::from_utf8_lossy(&output.stderr));

    let paths = report.lines().filter_map(|line| line.split_once("despite a quorum are in "));
    let excerpts: Vec<_> = paths.map(|(_, path)| std::fs::read_to_string(path).unwrap()).collect();
    let is_complete = |excerpt: &String| {
        ["THE GAP STARTS", "no write is sent", "THE GAP ENDS", "Verified Primary"]
            .iter()
            .all(|text| excerpt.contains(text))
    };
    assert!(excerpts.iter().any(is_complete), "{report}\n{excerpts:?}");
    assert_eq!(std::fs::read_dir(&directory).unwrap().count(), 1, "only the excerpts are left");
}

#[test]
fn id_budget_below_the_load_is_refused() {
    let output = run_audit("--transfers-per-s 5000 --id-budget 1000");
    assert_eq!(output.status.code(), Some(1));
    assert!(String::from_utf8_lossy(&output.stderr).contains("--id-budget is 1000"));
}
