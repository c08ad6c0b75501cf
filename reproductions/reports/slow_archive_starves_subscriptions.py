#!/usr/bin/env python3
"""Subscriptions to archived records must make progress when the archive is slow. Requires the Python package.

1. Three replicas have an S3 archive (a mock on loopback) and a local budget of 16 MiB. 100 MB are appended, so old records are freed.
2. The archive now answers every request correctly, after LATENCY_S seconds (default 2).
3. One client with default options opens SUBSCRIPTION_COUNT subscriptions (default 32) at op 1, and reads for 75 s.

Expected: together they receive at least 100 batches. A single subscription receives about 20.
CONTROL=1 opens 4 subscriptions, and expects 15 batches.
"""

import os
import threading
import time

from mock_s3 import MockS3
from support import (
    IS_CONTROL,
    Cluster,
    ProductFault,
    create_records,
    get_base_port,
    list_files,
    run_test,
    wait_until,
)

import vsrlog

BASE_PORT = get_base_port(26820)


def test():
    archive = MockS3(BASE_PORT + 9)
    cluster = Cluster("cluster").create(
        3, BASE_PORT, "--archive", archive.format_url("archive"), "--local-budget-mib", 16
    )
    cluster.start_replicas(range(3)).append_records(create_records("record", 100_000))
    # It removes nothing, and starts a checkpoint.
    cluster.run_command("trim", "--before-op", 1)

    def is_history_freed():
        sizes = [
            sum(map(os.path.getsize, list_files(cluster.get_data_directory(it) + "/history")))
            for it in range(3)
        ]
        return len(archive.objects) >= 6 and max(sizes) < 20 << 20

    time.sleep(10)
    wait_until(is_history_freed, 60, "the history is not freed")
    archive.latency_s, first_request_count = (
        float(os.environ.get("LATENCY_S", 2)),
        archive.request_count,
    )
    client, batch_sizes, errors = vsrlog.LogClient.connect(cluster.config_path), [], []

    def read_batches():
        subscription = client.subscribe(1)
        while True:
            try:
                batch_sizes.append(len(subscription.next_batch()))
            except vsrlog.ClosedError:
                return
            except vsrlog.Error as error:
                errors.append(error)

    for _ in range(4 if IS_CONTROL else int(os.environ.get("SUBSCRIPTION_COUNT", 32))):
        threading.Thread(target=read_batches).start()
    time.sleep(75)
    client.close()
    summary = f"{len(batch_sizes)} batches and {len(errors)} errors in 75 s, while the archive answered {archive.request_count - first_request_count} requests"
    print(*set(map(str, errors)), sep="\n")
    if len(batch_sizes) < (15 if IS_CONTROL else 100):
        raise ProductFault(summary)
    print(summary)


run_test(test)
