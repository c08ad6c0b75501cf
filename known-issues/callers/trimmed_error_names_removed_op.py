"""With one replica down, `Client.subscribe` cannot resume at `TrimmedError.first_op`."""

import signal
import threading
import time

from cluster_fixture import BINARY_DIRECTORY, IS_CONTROL, Cluster, SetupError, run_reproduction

import vsrlog

TIMEOUT_S = 5
MAX_ATTEMPT_COUNT = 6
SETTINGS = "[storage]\ncheckpoint_interval_mib = 2\nlog_retention_mib = 16\nsegment_size_mib = 2"


def append_records(log, stop_event):
    while not stop_event.wait(0.02):
        log.append(bytes(50_000))


def resume_subscription(consumer):
    start_op = 1
    for _ in range(MAX_ATTEMPT_COUNT):
        start_time = time.monotonic()
        try:
            print("resumed at op", next(consumer.subscribe(start_op)).op)
        except vsrlog.TrimmedError as error:
            start_op, elapsed_s = error.first_op, time.monotonic() - start_time
            actual_op = consumer.get_status(0)["trimmed_op"] + 1
            print(f"Trimmed after {elapsed_s:.2f} s: first_op {start_op}, actual {actual_op}")
        else:
            if start_op == 1:
                raise SetupError("op 1 is retained")
            return None
    return f"{MAX_ATTEMPT_COUNT} consecutive TrimmedErrors, each with a first_op that is removed"


def find_fault():
    with Cluster(BINARY_DIRECTORY / "vsrlog", 24100, settings=SETTINGS) as cluster:
        cluster.start_all()
        if not IS_CONTROL:
            cluster.stop_replica(2, signal.SIGKILL)
        log, stop_event = vsrlog.LogClient.connect(cluster.config_path), threading.Event()
        for _ in range(800):
            log.append(bytes(50_000))
        producer = threading.Thread(target=append_records, args=(log, stop_event))
        producer.start()
        try:
            with vsrlog.Client.connect(cluster.config_path, timeout=TIMEOUT_S) as consumer:
                return resume_subscription(consumer)
        finally:
            stop_event.set()
            producer.join()


run_reproduction(find_fault)
