"""Large records are linked into the history while the power fails. Every acknowledged record must stay readable.

ROUND_COUNT=0 injects no fault. RECORD_SIZE below 16 KiB disables the links.
"""

import os
import random
import signal
import threading
import time

from power_cluster import Cluster, ProductFault, run_script

ROUND_COUNT = int(os.environ.get("ROUND_COUNT", 10))
RECORD_SIZE = int(os.environ.get("RECORD_SIZE", 200_000))
REPLICA_COUNT = int(os.environ.get("REPLICA_COUNT", 1))
BASE_PORT = int(os.environ.get("BASE_PORT", 29400))


def create_record(index):
    return random.Random(index).randbytes(RECORD_SIZE)


def check_cluster(file_system):
    from vsrlog import LogClient, Error

    rng = random.Random(int(os.environ.get("SEED", 0)))
    with Cluster(file_system, "vsrlog", REPLICA_COUNT) as cluster:
        cluster.ports = [BASE_PORT + replica for replica in cluster.replicas]
        cluster.locations = [
            f"--replica=127.0.0.1:{port},zone={zone}" for zone, port in enumerate(cluster.ports)
        ]
        cluster.settings = cluster.settings.replace("segment_size_mib = 2", "segment_size_mib = 8")
        cluster.settings = cluster.settings.replace("interval_mib = 1", "interval_mib = 8")
        cluster.initialize_cluster()
        cluster.start_replicas()
        cluster.wait_until_ready(60)
        client = LogClient.connect(str(cluster.config_path), timeout=60).with_timeout(60)
        positions = []

        def append_records(size):
            for _ in range(size // RECORD_SIZE):
                positions.append(client.append(create_record(len(positions))))

        def list_maps():
            return list(cluster.get_data_directory(0).glob("history/*/*.map"))

        append_records((20 if ROUND_COUNT else 60) << 20)
        for _ in range(ROUND_COUNT):
            map_count = len(list_maps())
            thread = threading.Thread(target=append_records, args=[18 << 20])
            thread.start()
            while len(list_maps()) == map_count and thread.is_alive():
                time.sleep(0.001)
            time.sleep(rng.choice([0, 0, 0.002, 0.01, 0.05, 0.2]))
            cluster.cycle_power(None, rng.choice([0, 0, 0.5]), rng.getrandbits(30))
            if REPLICA_COUNT == 1:
                cluster.verify_replica(0)
            cluster.start_replicas()
            cluster.wait_until_ready(60)
            thread.join()
        map_count = len(list_maps())
        print(f"{len(positions)} acknowledged records, {map_count} linked segments", flush=True)
        index = 0
        try:
            for record in client.with_timeout(20).subscribe(positions[0]):
                if record.body != create_record(index):
                    raise ProductFault(f"record {index} differs")
                if (index := index + 1) == len(positions):
                    break
        except Error as error:
            raise ProductFault(f"record {index} of {len(positions)} is unreadable: {error!r}")
        client.close()
        cluster.stop_replicas(signal_number=signal.SIGTERM)
        for replica in cluster.replicas:
            cluster.verify_replica(replica)
    return f"all {len(positions)} records are intact, with {map_count} linked segments"


run_script(check_cluster)
