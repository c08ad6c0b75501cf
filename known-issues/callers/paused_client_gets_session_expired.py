"""A client that is paused with a reply in its socket does not renew its expired session."""

import signal
import subprocess
import time

from cluster_fixture import (
    BINARY_DIRECTORY,
    IS_CONTROL,
    Cluster,
    SetupError,
    run_reproduction,
    wait_until,
)

SETTINGS = "[protocol]\nsession_timeout_ms = 3000"


def find_fault():
    with Cluster(BINARY_DIRECTORY / "vsrlog", 24140, settings=SETTINGS) as cluster:
        cluster.start_all()
        appenders = [
            subprocess.Popen(
                [cluster.binary, "append"],
                env=cluster.environment,
                stdin=subprocess.PIPE,
                stdout=subprocess.PIPE,
                stderr=subprocess.STDOUT,
                bufsize=0,
            )
            for _ in range(6)
        ]

        def write_line(line):
            for appender in appenders:
                appender.stdin.write(line)

        def signal_appenders(signal_number):
            for appender in appenders:
                appender.send_signal(signal_number)

        def wait_for_records(text):
            def has_records():
                return cluster.run_command("tail").stdout.count(text) == len(appenders)

            if not wait_until(has_records, 10):
                raise SetupError(f"the log lacks records {text!r}")

        write_line(b"first\n")
        wait_for_records("first")
        # A delay of 30 ms in the cluster makes the pause begin between a request and its reply.
        cluster.signal_all(signal.SIGSTOP)
        write_line(b"second\n")
        time.sleep(0.03)
        if not IS_CONTROL:
            signal_appenders(signal.SIGSTOP)
        cluster.signal_all(signal.SIGCONT)
        wait_for_records("second")
        time.sleep(0.5)
        signal_appenders(signal.SIGSTOP)
        time.sleep(12)
        signal_appenders(signal.SIGCONT)
        time.sleep(0.5)
        outputs = [it.communicate(b"third\n", timeout=30)[0].decode().strip() for it in appenders]
        print(*outputs, sep="\n")
        if errors := [it for it in outputs if "appended 2 records" in it and "expired" in it]:
            return f"{len(errors)} of {len(appenders)} idle clients failed: {errors[0]}"
    return None


run_reproduction(find_fault)
