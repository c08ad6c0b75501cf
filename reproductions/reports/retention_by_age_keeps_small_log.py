#!/usr/bin/env python3
"""A retention by age must also remove the records of a log with a low rate.

1. Three replicas start with default settings, and the operator runs `retention --max-age 2s`.
2. A client appends ten records of 100 bytes per second for 30 s.
3. `tail --json` prints the log.

Expected: the oldest record is at most 10 s older than the newest, which is five times the limit.
CONTROL=1 appends records of 100,000 bytes.
"""

import time

from support import IS_CONTROL, Cluster, ProductFault, get_base_port, run_test

import vsrlog


def test():
    cluster = Cluster("cluster").create(3, get_base_port(26520)).start_replicas(range(3))
    cluster.run_command("retention", "--max-age", "2s", echo=True)
    with vsrlog.LogClient.connect(cluster.config_path) as client:
        deadline = time.monotonic() + 30
        while time.monotonic() < deadline:
            last_position = client.append(b"x" * (100_000 if IS_CONTROL else 100))
            time.sleep(0.1)
        oldest, newest = (
            next(client.subscribe(it)) for it in (client.get_bounds().first_op, last_position)
        )
    cluster.run_command("retention", echo=True)
    age_s = (newest.timestamp_ns - oldest.timestamp_ns) / 1e9
    print(f"the oldest record has an age of {age_s:.1f} s")
    if age_s > 10:
        raise ProductFault(
            f"max_age is 2 s, but a record with an age of {age_s:.1f} s is still readable"
        )


run_test(test)
