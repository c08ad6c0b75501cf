//! `planted-bugs/run.sh` takes minutes, so this checks only that it could run.

use std::process::Command;

#[test]
fn every_planted_bug_still_applies() {
    let script = concat!(env!("CARGO_MANIFEST_DIR"), "/planted-bugs/run.sh");
    let output = Command::new("bash").args([script, "--check"]).output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
}
