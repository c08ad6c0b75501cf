"""The power of all replicas fails at a random write of the log, while a remote client's large records are prewritten.

Small records of a second client make some predictions wrong. Each replica must then have every acknowledged record.
Arguments: the number of replicas. FILE_SYSTEM is that of ../power/power_cluster.py. Only a kernel's one gets linked segments.
"""

import glob
import os
import random
import sys
import threading
import time
import zlib

from fault_cluster import SOURCE_DIRECTORY, SetupError, run_in_namespaces
from prewritten_record_survives_write_faults import (
    TIMEOUT_S,
    ZONE_DELAY_US,
    PrewriteCluster,
    read_checksums,
)

import vsrlog

sys.path.append(os.path.join(SOURCE_DIRECTORY, "..", "power"))
from power_cluster import create_file_system, wait_until

FILE_SYSTEM, ROUND_COUNT = os.environ.get("FILE_SYSTEM", "strict"), int(os.environ.get("ROUND_COUNT", 12))


def run_rounds(file_system):
    class VolatileCluster(PrewriteCluster):
        def get_data_directory(self, replica):
            return f"{file_system.get_disk_path(f'replica{replica}')}/data"

        def start_replica(self, replica, options=""):
            super().start_replica(replica, options)
            file_system.send_command("register", f"replica{replica}", self.processes[replica].pid)

    interval_mib = 1 if FILE_SYSTEM == "strict" else 6
    settings = (
        "[protocol]\nsuspicion_timeout_ms = 1000\n[storage]\nsegment_size_mib = 2\nlog_retention_mib = 1\n"
        f"checkpoint_interval_mib = {interval_mib}\nmemory_limit_mib = 1024\n"
    )
    cluster = VolatileCluster(
        "vsrlog", int(sys.argv[1]), settings, log_directory=os.environ.get("LOG_DIRECTORY"), zone_delay_us=ZONE_DELAY_US
    )
    disks = [f"replica{replica}" for replica in cluster.replicas]
    for replica in cluster.replicas:
        directory = cluster.get_data_directory(replica)
        os.system(f"sync {directory}/* {directory} {directory}/..")
    cluster.start_replicas()
    acknowledged, rng = [[], []], random.Random(int(os.environ.get("SEED", 1)))

    def append_records(checksums, sizes, delay_s, stop_event):
        client = vsrlog.LogClient.connect(cluster.config_path, timeout=2)
        while not stop_event.wait(random.random() * delay_s):
            record = random.randbytes(random.randrange(*sizes))
            try:
                client.append(record)
                checksums.append(zlib.crc32(record))
            except vsrlog.Error:
                pass
        client.with_timeout(0.1).close()

    for _ in range(ROUND_COUNT):
        wait_until(lambda: cluster.find_primary() is not None, TIMEOUT_S)
        zone = (cluster.zones[cluster.find_primary()] + rng.choice([1, 2])) % 3
        backups = [replica for replica in cluster.replicas if cluster.zones[replica] == zone]
        cluster.set_quorum_links([], backups, False)
        stop_event = threading.Event()
        threads = [
            threading.Thread(target=append_records, args=(*arguments, stop_event))
            for arguments in [(acknowledged[0], (132_000, 500_000), 0.03), (acknowledged[1], (8, 9000), 0.6)]
        ]
        for thread in threads:
            thread.start()
        initial_count = cluster.read_state(backups[0])[2]
        wait_until(lambda: cluster.read_state(backups[0])[2] >= initial_count + 8, 10)
        if FILE_SYSTEM == "strict":
            file_system.send_command("arm", 1, rng.randint(1, 12), f"^write./replica{backups[0]}/.*wal", *disks)
        else:
            file_system.send_command("arm", 1, 1, "", f"replica{backups[0]}")
        if not wait_until(lambda: file_system.send_command("poll"), 30):
            raise SetupError("no write within 30 s")
        file_system.send_command("cut", *disks)
        event = file_system.send_command("disarm")
        stop_event.set()
        for replica in cluster.replicas:
            cluster.stop_replica(replica)
            cluster.delete_restart_record(replica)
        for thread in threads:
            thread.join()
        file_system.cycle_power(disks, rng.choice([0, 0.5, 0.99]), rng.getrandbits(30))
        for replica in cluster.replicas:
            cluster.start_replica(replica)
        if not cluster.wait_until_ready(TIMEOUT_S):
            print(f"FAIL: not ready after {event}: {cluster.run_command('status').stdout}")
            return True
    cluster.set_links({})
    for replica in cluster.replicas:
        log = read_checksums(cluster, 30, replica) or []
        for expected in acknowledged:
            if (actual := [checksum for checksum in log if checksum in expected]) != expected:
                print(f"FAIL: replica {replica} has {len(actual)} of {len(expected)} acknowledged records")
                return True
    counts = [cluster.read_state(replica)[1:] for replica in cluster.replicas]
    map_count = len(glob.glob(f"{cluster.get_data_directory(0)}/history/*/*.map"))
    for replica in cluster.replicas:
        cluster.stop_replica(replica)
    print(f"PASS: {list(map(len, acknowledged))} records, {map_count} linked segments; prewrites and used ones: {counts}")
    return False


def run_test():
    with create_file_system(FILE_SYSTEM) as file_system:
        return run_rounds(file_system)


if __name__ == "__main__":
    run_in_namespaces(run_test)
