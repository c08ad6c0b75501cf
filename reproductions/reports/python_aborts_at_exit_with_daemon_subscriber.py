#!/usr/bin/env python3
"""A Python program whose daemon threads wait for records must exit with 0. Requires the Python package.

1. One replica starts.
2. A program connects, iterates over a subscription in each of THREAD_COUNT daemon threads (default 4), and returns from
   its main thread after 0.2 s. It runs 150 times.

Expected: every run exits with 0, as it does with daemon threads that wait for a socket or a queue.
CONTROL=1 connects too, but its threads wait for a queue.
"""

import collections
import os
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor

from support import (
    IS_CONTROL,
    Cluster,
    ProductFault,
    SetupError,
    get_base_port,
    run_test,
    work_directory,
)

PROGRAM = """
import queue, sys, threading, time
import vsrlog

log = vsrlog.LogClient.connect(sys.argv[1])

def follow_log():
    for record in iter(queue.Queue().get, None) if sys.argv[2] == "True" else log.subscribe(1):
        pass

for _ in range(int(sys.argv[3])):
    threading.Thread(target=follow_log, daemon=True).start()
time.sleep(0.2)
"""


def test():
    cluster = Cluster("cluster").create(1, get_base_port(26900)).start_replicas([0])
    # -E ignores PYTHONUNBUFFERED, so that standard error has its default buffer.
    command = [
        sys.executable,
        "-E",
        "-c",
        PROGRAM,
        cluster.config_path,
        str(IS_CONTROL),
        os.environ.get("THREAD_COUNT", "4"),
    ]
    with ThreadPoolExecutor(3) as executor:
        results = list(
            executor.map(
                lambda _: subprocess.run(
                    command, cwd=work_directory, capture_output=True, text=True, timeout=60
                ),
                range(150),
            )
        )
    print(
        f"exit codes: {dict(collections.Counter(it.returncode for it in results))}; {sum(bool(it.stderr) for it in results)} runs printed an error"
    )
    if crashes := [it for it in results if it.returncode < 0]:
        raise ProductFault(
            f"{len(crashes)} of {len(results)} runs ended with a signal:\n{crashes[0].stderr[-600:]}"
        )
    if failures := [it for it in results if it.returncode]:
        raise SetupError(failures[0].stderr)


run_test(test)
