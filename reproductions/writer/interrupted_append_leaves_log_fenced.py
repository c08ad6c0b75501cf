"""SIGTERM or Ctrl-C leaves the log fenced, without a message, if `append --fence` is waiting for its writer.

The command installs its signal handlers only after `acquire_writer` has returned. To hit that round trip on loopback, the
script runs the command in short time slices, and sends SIGTERM as soon as the log is fenced. CONTROL=1 sends the signal
one second later.
"""

import signal
import subprocess
import time

from log_cluster import IS_CONTROL, VSRLOG, Cluster, SetupError, run_reproduction

import vsrlog

ATTEMPT_COUNT = 5
TIME_SLICE_S = 0.0003


def is_fenced(log):
    try:
        log.append_batch([])
    except vsrlog.FencedError:
        return True
    return False


def interrupt_append(cluster, log):
    """Return the exit code and the output of the command."""
    process = subprocess.Popen(
        [VSRLOG, "append", "--fence"],
        env=cluster.get_environment(),
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        text=True,
    )
    try:
        deadline = time.monotonic() + 20
        while not is_fenced(log):
            if time.monotonic() > deadline:
                raise SetupError("the command has not fenced the log")
            process.send_signal(signal.SIGCONT)
            time.sleep(TIME_SLICE_S)
            process.send_signal(signal.SIGSTOP)
            time.sleep(0.003)
        if IS_CONTROL:
            process.send_signal(signal.SIGCONT)
            time.sleep(1)
        process.send_signal(signal.SIGTERM)
        process.send_signal(signal.SIGCONT)
        return process.wait(30), process.stdout.read().strip()
    finally:
        process.kill()


def check_behavior():
    cluster = Cluster.create_cluster(21450)
    cluster.start_replicas()
    log = vsrlog.LogClient.connect(cluster.config_path)
    for attempt in range(ATTEMPT_COUNT):
        exit_code, output = interrupt_append(cluster, log)
        print(f"attempt {attempt}: exit code {exit_code}, output {output!r}")
        time.sleep(2)
        if (result := cluster.run_command("append", "next", check=False)).returncode:
            return (
                False,
                f"expected appends to work after the command has ended; got {result.stderr.strip()!r}",
            )
    return True, "expected appends to work after the command has ended, and they did"


run_reproduction(check_behavior)
