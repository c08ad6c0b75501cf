"""A deletion that waits in the queue of a full primary must not spend the disk's reserve on `TimeStep` entries.

Steps, for a state machine with a validator:
1. Fill the disk.
2. One client runs a read of 3 s. Meanwhile another submits a request of 16 KiB, which only the apply thread can validate.
3. An operator trims the log, which waits behind that request.
Expected: the trim adds a few entries, and frees the disk. CONTROL=1 omits the slow read.
"""

import contextlib
import os
import threading
import time

from storage_cluster import IS_CONTROL, Cluster, ProductFault, log_message, run_test, wait_until

import vsrlog

MAX_ENTRY_COUNT = 50


def get_head_op(cluster):
    return cluster.get_replica_statuses()[0]["head"]["op"]


def start_call(function, *arguments):
    def run_call():
        with contextlib.suppress(vsrlog.Error):
            function(*arguments)

    threading.Thread(target=run_call, daemon=True).start()
    time.sleep(0.1)


def check_trim():
    os.environ["VALIDATOR"] = "1"
    file_system = os.environ.get("FILE_SYSTEM", "tmpfs")
    with Cluster("vsrlog", 1, 24130, file_system, disk_mib=100) as cluster:
        client_binary = cluster.binary
        cluster.binary = os.path.join(os.environ["EXAMPLE_DIR"], "wrapped_log_service")
        cluster.fill_disk(0, 40)
        cluster.start_replicas()
        cluster.binary = client_binary
        cluster.wait_until_ready()
        reader = vsrlog.Client.connect(cluster.config_path)
        writer = vsrlog.LogClient.connect(cluster.config_path)
        operator = vsrlog.LogClient.connect(cluster.config_path, operator=True)
        writer.append(b"first")
        operator.append(b"second")
        commit_time = time.monotonic()
        while time.monotonic() < commit_time + 8:
            if cluster.append_records(1, 500)[0] == 0:
                commit_time = time.monotonic()
            else:
                cluster.fill_disk(0)
        first_op = get_head_op(cluster)
        log_message("full:", cluster.describe_usage(0))
        if not IS_CONTROL:
            start_call(reader.read, b"sleep")
        start_call(writer.append, bytes(16 << 10))
        start_call(operator.trim, first_op)
        time.sleep(4)
        entry_count = get_head_op(cluster) - first_op
        is_ready = wait_until(cluster.is_ready, 20)
        message = f"{entry_count} entries; is_ready={is_ready}; {cluster.describe_usage(0)}"
        if not is_ready:
            cluster.kill_replicas([0])
            cluster.binary = os.path.join(os.environ["EXAMPLE_DIR"], "wrapped_log_service")
            cluster.start_replicas()
            cluster.binary = client_binary
            time.sleep(3)
            log_message(cluster.run_command("trim", "--before-op", first_op))
            log_message("ready after a restart:", wait_until(cluster.is_ready, 15))
        if entry_count > MAX_ENTRY_COUNT or not is_ready:
            raise ProductFault(f"expected at most {MAX_ENTRY_COUNT} entries, got {message}")
        log_message(message)


run_test(check_trim)
