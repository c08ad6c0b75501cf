"""A write of a prewritten record is dropped, misdirected, torn or refused on the backups of a bare quorum, and the power fails.

The other replicas then start without the primary. They must have every acknowledged record, or wait. After the primary's
return, every replica must have those records. Arguments: the number of replicas, and optionally cases as PREWRITE,FIRST_BLOCK,MARKER.
The case drop,drop,drop is a rollback, and must fail.
"""

import os
import random
import struct
import subprocess
import sys
import time
import zlib

from fault_cluster import CLIENT_NODES, SOURCE_DIRECTORY, Cluster, SetupError
from fault_cluster import map_file, run_in_namespaces, run_shell

import vsrlog

ACTIONS = ["none", "drop", "backward", "forward", "tear", "garble", "no_space"]
CASES = [
    ",".join(action if index == stage else "none" for index in range(3))
    for action in ACTIONS[1:]
    for stage in range(3)
    # A marker that overwrites its own record damages both, which counts as a rollback.
    if (action, stage) != ("backward", 2)
] + ["drop,drop,none"]
FINISHED_STAGE, MARKED_SIZE, ZONE_DELAY_US, TIMEOUT_S = 3, 300_000, 10_000, 90


class PrewriteCluster(Cluster):
    def create_machine(self, replica):
        super().create_machine(replica)
        if replica == 0:
            self.states = {}
            run_shell(f"cc -O2 -shared -fPIC -o {self.directory}/prewrites.so {SOURCE_DIRECTORY}/prewrite_faults.c -ldl")
        self.states[replica] = map_file(f"{self.directory}/prewrites-{replica}", 4096)

    def start_replica(self, replica, options=""):
        directory = self.directory
        run_shell(f"ln -sfn {self.get_data_directory(replica)} {directory}/cluster/replica-{replica}")
        command = (
            f"mount --bind {directory}/shm-{replica} /dev/shm && NODE_ADDRESS=10.0.0.{replica + 1} "
            f"LD_PRELOAD={directory}/prewrites.so:{directory}/faults.so FAULT_FILE={directory}/faults-{replica} "
            f"PREWRITE_FAULT_FILE={directory}/prewrites-{replica} exec {self.binary} start -c {self.config_path} -r {replica} {options}"
        )
        with open(f"{self.log_directory}/replica-{replica}.log", "a") as log:
            self.processes[replica] = subprocess.Popen(
                ["unshare", "-m", "--propagation", "slave", "sh", "-c", command], stdout=log, stderr=log
            )

    def read_state(self, replica):
        """Returns the stage of the fault, the number of prewrites, and the number of those that an append has used."""
        return struct.unpack_from("3q", self.states[replica], 40)

    def set_quorum_links(self, holders, backups, is_cut):
        """Puts all clients into the zone of `backups`. If `is_cut`, only `holders` are reachable."""
        links = {}
        for replica in self.replicas:
            for node in CLIENT_NODES:
                delay = dict(delay_us=0 if replica in backups else ZONE_DELAY_US)
                links[node, replica + 1] = links[replica + 1, node] = delay
        for replica in set(self.replicas) - set(holders) if is_cut else []:
            for node in CLIENT_NODES + [peer + 1 for peer in self.replicas]:
                links[node, replica + 1] = links[replica + 1, node] = dict(loss_permille=1000)
        self.set_links(links)


def read_checksums(cluster, timeout_s, replica=None):
    """Returns the checksums of the log's records, or None if the cluster does not answer."""
    try:
        with vsrlog.LogClient.connect(cluster.config_path, timeout=timeout_s, connect_timeout=timeout_s) as client:
            last_position, checksums = client.find_last_position(), []
            subscription = client.subscribe(vsrlog.Position(1, 0), replica=replica)
            for record in subscription if last_position else []:
                checksums.append(zlib.crc32(record.body))
                if (record.op, record.item_index) >= tuple(last_position[:2]):
                    break
            return checksums
    except vsrlog.Error:
        return None


def check_case(cluster, case, acknowledged, rng):
    """Returns a description of the problem, or None."""
    primary = None
    while primary is None:
        primary = cluster.find_primary()
    zone = (cluster.zones[primary] + rng.choice([1, 2])) % 3
    backups = [replica for replica in cluster.replicas if cluster.zones[replica] == zone]
    holders = [primary, *backups]
    cluster.set_quorum_links(holders, backups, False)
    client = vsrlog.LogClient.connect(cluster.config_path, timeout=20)

    def append_record(size, timeout_s):
        record = rng.randbytes(size)
        try:
            client.with_timeout(timeout_s).append(record)
        except vsrlog.Error:
            return False
        acknowledged.append(zlib.crc32(record))
        return True

    initial_count, deadline = cluster.read_state(backups[0])[2], time.monotonic() + 30
    while cluster.read_state(backups[0])[2] < initial_count + 2:
        if time.monotonic() > deadline:
            states = list(map(cluster.read_state, cluster.replicas))
            raise SetupError(f"replica {backups[0]} has used no prewrite within 30 s: {states}")
        append_record(rng.randrange(132_000, 200_000), 20)
        time.sleep(0.2)
    cluster.set_quorum_links(holders, backups, True)
    actions = [ACTIONS.index(action) for action in case.split(",")]
    for backup in backups:
        struct.pack_into("6q", cluster.states[backup], 0, MARKED_SIZE, *actions, rng.getrandbits(30), 0)
    for _ in range(12):
        is_acknowledged = append_record(MARKED_SIZE + rng.randrange(100_000), 1.5)
        stages = [cluster.read_state(backup)[0] for backup in backups]
        if FINISHED_STAGE in stages:
            break
    for process in cluster.processes.values():
        process.kill()
    for replica in cluster.replicas:
        cluster.stop_replica(replica)
        cluster.delete_restart_record(replica)
        cluster.states[replica][:48] = bytes(48)
    client.with_timeout(0.1).close()
    cluster.set_links({})
    for replica in set(cluster.replicas) - {primary}:
        cluster.start_replica(replica, "--trust-disk")
    checksums = read_checksums(cluster, 4)
    print(f"{case}: stages {stages}, acknowledged {is_acknowledged}, serves without the primary {checksums is not None}", flush=True)
    cluster.start_replica(primary)
    if not cluster.wait_until_ready(TIMEOUT_S):
        return f"not ready after {TIMEOUT_S} s: {cluster.run_command('status').stdout}"
    logs = [read_checksums(cluster, 30, replica) for replica in [rng.choice(backups), primary]]
    if None in logs:
        return "a replica does not return its records within 30 s"
    for log in filter(None, [checksums, *logs]):
        if (actual := [checksum for checksum in log if checksum in acknowledged]) != acknowledged:
            return f"the log has {len(actual)} of {len(acknowledged)} acknowledged records"


def run_cases():
    settings = "[protocol]\nsuspicion_timeout_ms = 1000\n[storage]\nsegment_size_mib = 4\ncheckpoint_interval_mib = 8\nmemory_limit_mib = 1024\n"
    cluster = PrewriteCluster(
        "vsrlog", int(sys.argv[1]), settings, log_directory=os.environ.get("LOG_DIRECTORY"), zone_delay_us=ZONE_DELAY_US
    )
    cluster.start_replicas()
    acknowledged, rng = [], random.Random(int(os.environ.get("SEED", 1)))
    for case in sys.argv[2:] or CASES:
        if problem := check_case(cluster, case, acknowledged, rng):
            print(f"FAIL: {case}: {problem}")
            return True
    counts = [cluster.read_state(replica)[1:] for replica in cluster.replicas]
    if not any(joined_count for _, joined_count in counts):
        raise SetupError("no replica has used a prewrite")
    print(f"PASS: {len(acknowledged)} acknowledged records; prewrites and used ones: {counts}")
    return False


if __name__ == "__main__":
    run_in_namespaces(run_cases)
