#!/usr/bin/env python3
"""A Python subscription must stay usable and have no gap after Ctrl-C.


1. Append 1,000,000 numbered records.
2. Consume them with `list.extend`, which runs no Python code of the application between records.
3. Another process sends SIGINT every 5 ms. CONTROL=1 omits this. The consumer ignores it while it waits for the
   first record of a batch. After each `KeyboardInterrupt`, it continues with the same subscription.

Expected: the consumer receives each record once.
"""

import itertools
import os
import signal
import subprocess

from cluster_fixture import BINARY_DIRECTORY, IS_CONTROL, Cluster, run_reproduction

import vsrlog

RECORD_COUNT, BATCH_SIZE = 1_000_000, 50_000
is_consuming = False


def raise_while_consuming(_signal_number, _frame):
    global is_consuming
    if is_consuming:
        is_consuming = False
        raise KeyboardInterrupt


def consume_records(subscription):
    """Return the numbers of the records, and the number of interrupts."""
    global is_consuming
    records, interrupt_count = [], 0
    while len(records) < RECORD_COUNT:
        records.append(next(subscription))
        remaining_count = BATCH_SIZE - 1 - records[-1].item_index
        try:
            try:
                is_consuming = True
                records.extend(itertools.islice(subscription, remaining_count))
            finally:
                is_consuming = False
        except KeyboardInterrupt:
            interrupt_count += 1
    return [int(record.body) for record in records], interrupt_count


def find_fault():
    with Cluster(BINARY_DIRECTORY / "vsrlog", 24580) as cluster:
        cluster.start_all()
        with vsrlog.LogClient.connect(cluster.config_path) as log:
            # The additional batch lets a consumer with gaps finish.
            for first in range(0, RECORD_COUNT + BATCH_SIZE, BATCH_SIZE):
                log.append_batch(b"%7d" % number for number in range(first, first + BATCH_SIZE))
            signal.signal(signal.SIGINT, raise_while_consuming)
            script = f"for i in $(seq 10000); do kill -INT {os.getpid()} || exit; sleep 0.005; done"
            sender = subprocess.Popen(["sh", "-c", "true" if IS_CONTROL else script])
            try:
                numbers, interrupt_count = consume_records(log.subscribe(1))
            except RuntimeError as error:
                return f"the subscription is unusable after KeyboardInterrupt: {error}"
            finally:
                sender.kill()
                sender.wait()
        if numbers != list(range(RECORD_COUNT)):
            missing = sorted(set(range(numbers[-1])) - set(numbers))
            return f"after {interrupt_count} interrupts, {len(missing)} records are missing: {missing[:5]}"


run_reproduction(find_fault)
