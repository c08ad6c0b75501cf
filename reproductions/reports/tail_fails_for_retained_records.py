#!/usr/bin/env python3
"""`tail -n COUNT` must succeed while the last COUNT records are retained. Requires the Python package.

1. Three replicas start with default settings and `retention --max-mib 100`, which keeps 2,000 records of 52,000 bytes.
2. A client fills the log with one record per op, and continues at 40 records per second at most.
3. `tail -n 1100` runs ten times. The first of its records is retained for at least 22 s more.

Expected: every run prints 1,100 records.
CONTROL=1 sets no retention.
"""

import threading
import time

from support import IS_CONTROL, Cluster, ProductFault, get_base_port, run_test

import vsrlog

RECORD = b"x" * 52_000


def test():
    cluster = Cluster("cluster").create(3, get_base_port(26940)).start_replicas(range(3))
    if not IS_CONTROL:
        cluster.run_command("retention", "--max-mib", 100)
    client, stop_event = vsrlog.LogClient.connect(cluster.config_path), threading.Event()
    for _ in range(2100):
        client.append(RECORD)

    def append_records():
        deadline = time.monotonic() + 120
        while not stop_event.wait(0.025) and time.monotonic() < deadline:
            client.append(RECORD)

    (writer := threading.Thread(target=append_records)).start()
    start_time, errors = time.monotonic(), []
    for _ in range(10):
        result = cluster.run_command("tail", "-n", 1100, check=False)
        if result.returncode != 0 or result.stdout.count("\n") != 1100:
            errors.append(result.stderr.strip())
    stop_event.set()
    writer.join()
    if errors:
        raise ProductFault(
            f"{len(errors)} of 10 runs failed within {time.monotonic() - start_time:.0f} s: {errors[0]}"
        )


run_test(test)
