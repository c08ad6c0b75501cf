"""A cluster grows from one voter to three. The first machine is then restored from a snapshot of before that, with
its cluster.toml. Both peers keep running, and no link is cut.

Every acknowledged record must be in the final log. CONTROL=1 restores only the data directory. Needs the Python client.
"""

import re
import shutil
import signal
import subprocess
import threading
import time

from support import (
    IS_CONTROL,
    Cluster,
    ProductFault,
    find_base_port,
    join_path,
    processes,
    run_test,
)

import vsrlog


def add_voter(cluster, zone):
    address = f"127.0.0.1:{find_base_port(1)}"
    command = [
        cluster.program,
        "member",
        "add",
        address,
        "--zone",
        str(zone),
        "--allow-single-point-of-failure",
    ]
    process = subprocess.Popen(command, stdout=subprocess.PIPE, text=True, env=cluster.environment)
    processes.append(process)
    cluster.start_replica(int(re.match(r"Replica (\d+) is a member", process.stdout.readline())[1]))
    process.communicate(timeout=60)


def append_records(config_path, name, acknowledged_records, stop_event):
    while not stop_event.is_set():
        record = f"{name}-{time.monotonic_ns()}"
        try:
            with vsrlog.LogClient.connect(config_path, timeout=1, connect_timeout=0.03) as log:
                position = log.append(record.encode())
                acknowledged_records[record] = position.op
        except vsrlog.Error:
            pass


def check_records():
    cluster, restored = Cluster().create_files(1), Cluster("restored")
    cluster.start_replicas([0]).wait_until_ready().run_command("append", "first")
    cluster.stop_replicas([0], signal.SIGTERM)
    shutil.copytree(cluster.directory, join_path("snapshot"))
    cluster.start_replicas([0]).wait_until_ready()
    for zone in (1, 2):
        add_voter(cluster, zone)
    cluster.wait_until_ready().stop_replicas([0], signal.SIGTERM)
    for attempt in range(10):
        cluster.run_command("append", "after-growth")
        shutil.copytree(join_path("snapshot"), restored.directory)
        if IS_CONTROL:
            shutil.copy(cluster.config_path, restored.config_path)
        time.sleep(6)
        acknowledged_records, stop_event = {}, threading.Event()
        threads = [
            threading.Thread(
                target=append_records,
                args=(restored.config_path, index, acknowledged_records, stop_event),
            )
            for index in range(6)
        ]
        for thread in threads:
            thread.start()
        restored.start_replica(0)
        time.sleep(3)
        stop_event.set()
        for thread in threads:
            thread.join()
        print(
            f"attempt {attempt}: replica 0 runs: {restored.is_running(0)}; {len(acknowledged_records)} appends"
        )
        restored.stop_replicas([0])
        lost_records = set(acknowledged_records) - set(cluster.run_command("tail").stdout.split())
        if lost_records:
            print(restored.read_log(0)[-2500:])
            raise ProductFault(f"{len(lost_records)} acknowledged records are not in the log")
        shutil.rmtree(restored.directory)


run_test(check_records)
