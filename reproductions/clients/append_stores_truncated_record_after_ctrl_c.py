#!/usr/bin/env python3
"""Ctrl-C in `PRODUCER | vsrlog append` must not store the unfinished record.


1. Start `cat | vsrlog append` in one process group. `cat` writes "pay 1000\\n", and then "pay 1" of the next line.
2. Send SIGINT to the group, as a terminal does. CONTROL=1 sends it only to `append`.
3. Repeat that 300 times.

Expected: the log holds only "pay 1000", and `append` exits with 130.
"""

import collections
import os
import signal
import subprocess
import time

from cluster_fixture import BINARY_DIRECTORY, IS_CONTROL, Cluster, run_reproduction

import vsrlog


def find_fault():
    with Cluster(BINARY_DIRECTORY / "vsrlog", 24570) as cluster:
        cluster.start_all()
        exit_codes = collections.Counter()
        with vsrlog.LogClient.connect(cluster.config_path) as log:
            subscription = log.subscribe(1)
            for _ in range(300):
                producer = subprocess.Popen(
                    ["cat"], stdin=subprocess.PIPE, stdout=subprocess.PIPE, process_group=0
                )
                appender = subprocess.Popen(
                    [cluster.binary, "append"],
                    env=cluster.environment,
                    stdin=producer.stdout,
                    stdout=subprocess.DEVNULL,
                    stderr=subprocess.DEVNULL,
                    process_group=producer.pid,
                )
                os.write(producer.stdin.fileno(), b"pay 1000\npay 1")
                while next(subscription).body != b"pay 1000":
                    pass
                time.sleep(0.02)
                appender.send_signal(signal.SIGINT) if IS_CONTROL else os.killpg(
                    producer.pid, signal.SIGINT
                )
                exit_codes[appender.wait()] += 1
                producer.communicate()
        records = collections.Counter(cluster.run_command("tail").stdout.splitlines())
        if set(records) != {"pay 1000"} or set(exit_codes) != {130}:
            return f"the log holds {dict(records)}, and the exit codes were {dict(exit_codes)}"


# A background job of a shell ignores SIGINT, and its children would inherit that.
signal.signal(signal.SIGINT, signal.default_int_handler)
run_reproduction(find_fault)
