"""Busy groups that share the journal of their nodes must keep every acknowledged record through power losses and kills."""

import os
import random
import shutil
import sys
import threading
import time
import zlib
from pathlib import Path

sys.path.append(str(Path(__file__).absolute().parent.parent / "power"))
from node_fixture import Deployment, wait_until
from power_cluster import create_file_system, sync_path
from vsrlog import LogClient

NODE_COUNT = int(os.environ.get("NODE_COUNT", 1))
SIZES = list(map(int, os.environ.get("SIZES", "10,10,2000,12000").split(",")))
INTERVAL_S = float(os.environ.get("INTERVAL_S", 0))
MAX_BYTES = int(os.environ.get("MAX_MIB", 30)) << 20
NAMES = [f"group-{index}" for index in range(8)]
PATTERNS = [("^write.*journal-", 200), ("uses-journal", 8), ("^sync.*wal", 10), ("^write.*wal", 300),
    ("superblock", 30), ("^rename", 3), ("^syncdir", 10), ("history", 10), ("chunk", 10)]
rng = random.Random(int(os.environ.get("SEED", 1)))
stop_event, acknowledged, errors = threading.Event(), {name: {} for name in NAMES}, []


def append_records(name):
    client = LogClient.connect(deployment.config_path, group=name, timeout=100, connect_timeout=60)
    generator, total_size = random.Random(name), 0
    while not stop_event.is_set():
        record = generator.randbytes(generator.choice(SIZES) if total_size < MAX_BYTES else 10)
        total_size += len(record)
        try:
            acknowledged[name][client.append(record).op] = zlib.crc32(record)
        except Exception as error:
            errors.append((name, repr(error)))
            print("append failed", errors[-1])
        time.sleep(INTERVAL_S)
    client.close()


def start_nodes(nodes):
    deployment.start_nodes(nodes)
    for node in nodes:
        file_system.send_command("register", f"disk{node}", deployment.nodes[node].pid)


def check_records(name):
    client, actual, start = LogClient.connect(deployment.config_path, group=name), {}, 1
    while records := client.read_records(start, 500):
        actual.update((record.op, zlib.crc32(record.body)) for record in records)
        start = records[-1].op + 1
    client.close()
    missing = [op for op, checksum in acknowledged[name].items() if actual.get(op) != checksum]
    print(name, len(acknowledged[name]), "acknowledged,", len(actual), "found, missing:", missing[:9])
    return not missing and len(actual) <= len(acknowledged[name]) + len(errors)


with create_file_system(os.environ.get("FILE_SYSTEM", "strict")) as file_system, Deployment(NODE_COUNT) as deployment:
    all_nodes = list(range(NODE_COUNT))
    for node in all_nodes:
        disk = file_system.get_disk_path(f"disk{node}")
        shutil.move(deployment.directory / f"node-{node}", disk / "node")
        for path in [disk, *disk.rglob("*")]:
            sync_path(path)
        deployment.edit_config(f'data_directory = "node-{node}"', f'data_directory = "{disk}/node"')
    for key, value in dict(segment_size_mib=2, log_retention_mib=1, checkpoint_interval_mib=int(os.environ.get("CHECKPOINT_MIB", 1))).items():
        deployment.edit_config(f"{key} = .*", f"{key} = {value}")
    start_nodes(all_nodes)
    deployment.wait_until_ready()
    deployment.run_checked("group", "create", *NAMES, "--replica-count", NODE_COUNT, "--timeout-ms", 60000)
    threads = [threading.Thread(target=append_records, args=[name], daemon=True) for name in NAMES]
    for thread in threads:
        thread.start()
    deadline = time.monotonic() + int(os.environ.get("DURATION_S", 90))
    while time.monotonic() < deadline:
        time.sleep(rng.choice([0.5, 1, 2, 4]))
        nodes = rng.choice([all_nodes, all_nodes, rng.sample(all_nodes, min(2, NODE_COUNT))])
        disks, (pattern, count) = [f"disk{node}" for node in nodes], rng.choice(PATTERNS)
        marker_count = len(list(file_system.mount_point.glob("*/node/groups/*/uses-journal*")))
        cuts_power = rng.random() < 0.8
        file_system.send_command("arm", int(cuts_power), rng.randint(1, count), pattern, *disks)
        wait_until(lambda: file_system.send_command("poll"), 3, 0.02)
        event = file_system.send_command("disarm")
        for is_repetition in [False] + [True] * (not cuts_power or rng.random() < 0.3):
            if is_repetition:
                # The second fault interrupts the replay, or follows it closely.
                file_system.send_command("arm", 1, rng.randint(1, 150), ".", *disks)
                wait_until(lambda: file_system.send_command("poll"), 1, 0.02)
                file_system.send_command("disarm")
            file_system.send_command("cut" if cuts_power or is_repetition else "kill", *disks)
            deployment.stop_nodes(nodes)
            if cuts_power or is_repetition:
                file_system.cycle_power(disks, rng.choice([0, 0, 0.5]), rng.getrandbits(30))
                for node in nodes:
                    shutil.rmtree(deployment.get_runtime_directory(node))
            start_nodes(nodes)
        start_time = time.monotonic()
        deployment.wait_until_ready(80)
        print(nodes, cuts_power, event[-60:], f"{marker_count} markers, ready in {time.monotonic() - start_time:.1f} s", sum(map(len, acknowledged.values())))
    stop_event.set()
    for thread in threads:
        thread.join()
    print("links:", len(list(file_system.mount_point.glob("*/node/groups/*/history/*/*.log-*"))))
    sys.exit(0 if all([check_records(name) for name in NAMES]) else "records differ")
