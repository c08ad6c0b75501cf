"""The power of all replicas fails while an embedded store rewrites its header, and that sector gets random bytes.

Guarantee 7 says that such a write is discarded. The argument is the number of replicas, by default 1.
CONTROL=1 leaves the old sector.
"""

import json
import os
import shutil
import sys

from write_fault_cluster import IS_CONTROL, Cluster, ProductFault, run_test, wait_until

REPLICAS = range(int((sys.argv[1:] or [1])[0]))
SCAN = json.dumps({"Scan": {"owner": 1, "first": 0, "end": 1 << 30}})


def check_store():
    os.environ["EXTRA_TOML"] = "checkpoint_interval_mib = 1"
    cluster = Cluster(
        program=os.path.join(os.environ["EXAMPLE_DIR"], "store_service")
    ).create_files(len(REPLICAS))
    for replica in REPLICAS:
        cluster.start_with_faulty_disk(replica)
    cluster.wait_until_ready()

    def put_values(first, **options):
        request = {"Put": {"owner": 1, "first": first, "count": 2000, "step": 1, "size": 1000}}
        return (
            cluster.run_command(
                "submit", json.dumps(request), "--timeout-ms", 5000, **options
            ).returncode
            == 0
        )

    acknowledged_count = 0
    while (
        not min(status["checkpoint"]["head"]["op"] for status in cluster.list_statuses())
        or acknowledged_count < 30_000
    ):
        acknowledged_count += 2000 * put_values(acknowledged_count)
    for replica in REPLICAS:
        cluster.arm_fault(replica, "first_sector", "state.redb", 1, seed=int(not IS_CONTROL))
    while all(map(cluster.is_running, REPLICAS)) and acknowledged_count < 200_000:
        acknowledged_count += 2000 * put_values(acknowledged_count, check=False)
    wait_until(lambda: all(map(cluster.read_event, REPLICAS)), 20, "a replica wrote no header")
    cluster.cut_power()
    if not cluster.start_replicas(REPLICAS).is_serving(20):
        error = cluster.read_log(0).splitlines()[-1]
        cluster.stop_replicas(REPLICAS)
        for replica in REPLICAS:
            shutil.rmtree(os.path.join(cluster.get_data_directory(replica), "store"))
        cluster.start_replicas(REPLICAS).is_serving(15)
        result = cluster.run_command("read", SCAN, "--timeout-ms", 5000, check=False)
        raise ProductFault(
            f"{error}; without store/: {result.text}; {cluster.get_status().get('explanation')}"
        )
    value_count = json.loads(cluster.run_command("read", SCAN).stdout)[0]
    if value_count < acknowledged_count:
        raise ProductFault(f"{value_count} of {acknowledged_count} values remain")
    return f"it has {value_count} values"


run_test(check_store, "a cluster that serves every acknowledged value")
