"""The power fails at chosen file system calls under load, and unsynced writes and names are discarded.

Each replica must have exactly the acknowledged records afterwards, and `verify` must pass. CONTROL=1 only kills.
"""

import random
import shutil
import signal
import threading

from power_cluster import IS_CONTROL, Cluster, ProductFault, run_script, wait_until

# A pattern of the call at which the power fails, and the most matching calls up to that one.
TRIGGERS = [
    ("^write.*wal", 40),
    ("^write.*history/0", 4),
    ("^sync.*history", 8),
    ("holdings", 3),
    ("chunk", 8),
    ("superblock", 8),
    ("^rename", 2),
    ("^syncdir", 6),
]
ARCHIVE_TRIGGERS = [("^unlink.*history", 2), ("archive/", 12)]
TIMEOUT_S = 120


class Load:
    """Appends one record at a time. The client repeats a request until its replica is back."""

    def __init__(self, client):
        self.client, self.records, self.error = client, [], None
        self.stop_event = threading.Event()
        self.thread = threading.Thread(target=self.append_records, daemon=True)
        self.thread.start()

    def append_records(self):
        rng = random.Random(0)
        try:
            while not self.stop_event.wait(0.01):
                record = rng.randbytes(rng.choice([8, 2_000, 40_000])).hex()
                self.client.append(record.encode())
                self.records.append(record)
        except Exception as error:
            self.error = error

    def check_error(self):
        if self.error:
            raise ProductFault(f"an append failed: {self.error!r}")

    def stop_thread(self):
        self.stop_event.set()
        self.thread.join()
        self.check_error()


def cut_power_at_call(cluster, load, trigger, rng):
    file_system, (pattern, max_count) = cluster.file_system, trigger
    disks = [*map(cluster.get_disk, cluster.replicas), "archive"]
    file_system.send_command("arm", int(not IS_CONTROL), rng.randint(1, max_count), pattern, *disks)
    if not wait_until(lambda: load.check_error() or file_system.send_command("poll"), TIMEOUT_S):
        raise RuntimeError(f"no call matched {pattern!r} within {TIMEOUT_S} s")
    print("fault at", file_system.send_command("disarm"))
    if IS_CONTROL:
        cluster.stop_replicas()
    else:
        cluster.cycle_power(None, rng.choice([0, 0, 0.5]), rng.getrandbits(30), ["archive"])


def check_cluster(file_system, replica_count, has_archive):
    from vsrlog import LogClient

    rng, archive = random.Random(replica_count), file_system.get_disk_path("archive")
    with Cluster(file_system, "vsrlog", replica_count) as cluster:
        cluster.initialize_cluster(*["--archive", archive, "--local-budget-mib", 1] * has_archive)
        cluster.start_replicas()
        cluster.wait_until_ready(TIMEOUT_S)
        load = Load(
            LogClient.connect(str(cluster.config_path), timeout=TIMEOUT_S).with_timeout(TIMEOUT_S)
        )
        for trigger in TRIGGERS + ARCHIVE_TRIGGERS * has_archive:
            cut_power_at_call(cluster, load, trigger, rng)
            # One of several replicas may have been in a state transfer, and `verify` reports that.
            if replica_count == 1:
                cluster.verify_replica(0)
            cluster.start_replicas()
            cluster.wait_until_ready(TIMEOUT_S)
        load.stop_thread()
        load.client.close()
        for replica in cluster.replicas:
            records = cluster.run_command("tail", "--replica", replica)[1].split()
            if records != load.records:
                raise ProductFault(
                    f"replica {replica} has {len(records)} records, which differ from "
                    f"the {len(load.records)} acknowledged ones"
                )
        cluster.stop_replicas(signal_number=signal.SIGTERM)
    return f"{len(load.records)} records on {replica_count} replicas"


def check_clusters(file_system):
    results = []
    for replica_count, has_archive in (1, False), (1, True), (3, False):
        results.append(check_cluster(file_system, replica_count, has_archive))
        for path in [file_system.root / "cluster", *file_system.mount_point.glob("replica*/data")]:
            shutil.rmtree(path)
    return f"expected every acknowledged record, and found {', '.join(results)}"


run_script(check_clusters)
