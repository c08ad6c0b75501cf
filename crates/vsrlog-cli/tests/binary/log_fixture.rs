//! The plain log's additions to [`TestCluster`].

use std::io::{Seek, Write};
use std::process::Command;

use rustix::process::Signal;
use vsrlog_harness::launcher::ReplicaProcesses;

use crate::fixture::{TestCluster, expect_success, send_signal, wait_until};

impl TestCluster {
    /// Builds a client command that reads `input`.
    pub(crate) fn build_input_command(&self, arguments: &str, input: &[u8]) -> Command {
        let mut file = tempfile::tempfile().unwrap();
        file.write_all(input).unwrap();
        file.rewind().unwrap();
        let mut command = self.build_client_command(arguments);
        command.stdin(file);
        command
    }

    /// Returns the standard output of a client command that must succeed.
    pub(crate) fn read_output(&self, arguments: &str) -> Vec<u8> {
        let output = self.build_client_command(arguments).output().unwrap();
        assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
        output.stdout
    }

    /// Appends `record`, and returns its op.
    pub(crate) fn append_record(&self, record: &str) -> u64 {
        let summary = self.run_client(&format!("append {record}"));
        summary.rsplit(' ').next().unwrap().split('.').next().unwrap().parse().unwrap()
    }

    /// Appends `size_kib` distinct lines of 1 KiB, and returns them.
    pub(crate) fn append_lines(&self, prefix: &str, size_kib: usize) -> String {
        let lines: String =
            (0..size_kib).map(|index| format!("{:1023}\n", format!("{prefix}{index}"))).collect();
        expect_success(&mut self.build_input_command("append", lines.as_bytes()));
        lines
    }
}

/// Sends SIGTERM to `replica`, and waits until it has exited.
pub(crate) fn terminate_replica(processes: &ReplicaProcesses, replica: usize) {
    send_signal(processes.get_process_id(replica).unwrap(), Signal::TERM);
    wait_until("the replica exits", || {
        let _ = processes.check_for_exit();
        processes.get_process_id(replica).is_none().then_some(())
    });
}
