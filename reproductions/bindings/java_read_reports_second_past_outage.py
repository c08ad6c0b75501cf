"""A Java subscriber of an idle log reads only while the cluster is healthy. After the second of two separate outages,
its read fails at once with a timeout. CONTROL=1 appends a record between the outages."""

import signal
import subprocess
import time

from support import BINARY_DIRECTORY, IS_CONTROL, Cluster, build_java_command, run_check


def poll_subscription(process):
    print(file=process.stdin, flush=True)
    return process.stdout.readline().strip()


def check_reads():
    command = build_java_command("PromptedSubscriber")
    with Cluster(BINARY_DIRECTORY / "vsrlog", 27280) as cluster:
        cluster.start_all()
        process = subprocess.Popen(
            [*command, cluster.config_path],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            text=True,
        )
        outcomes = [poll_subscription(process) for _ in range(2)]
        for _ in range(2):
            cluster.signal_all(signal.SIGSTOP)
            time.sleep(5)
            cluster.signal_all(signal.SIGCONT)
            cluster.wait_until_ready()
            time.sleep(4)
            if IS_CONTROL:
                cluster.run_command("append", input="record\n")
            outcomes += [poll_subscription(process) for _ in range(2)]
        process.kill()
    return all(outcome.endswith("records") for outcome in outcomes), outcomes


run_check("no error while the cluster is healthy", check_reads)
