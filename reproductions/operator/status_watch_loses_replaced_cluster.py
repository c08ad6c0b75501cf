"""A running `status --watch` must follow the members of the cluster.

1. `status --watch` runs while all three replicas are replaced, one after another. CONTROL=1 replaces two.
Expected: its last report says that the cluster is serving.
"""

import json
import subprocess
import time

from cluster_support import IS_CONTROL, Cluster, ProductFault, run_script


def run_scenario(work_directory):
    cluster = Cluster(work_directory / "cluster", "vsrlog", 25800)
    cluster.create_files(3, "[storage]\nsegment_size_mib = 4")
    cluster.start_replicas(0, 1, 2)
    cluster.wait_until_ready()
    output_path = work_directory / "reports"
    cluster.spawn_command(
        "status", "--watch", "--json", stdout=output_path.open("w"), stderr=subprocess.DEVNULL
    )
    for old_id in range(2 if IS_CONTROL else 3):
        time.sleep(2)
        cluster.complete_member_command("replace", old_id, cluster.get_address(old_id + 3))
    time.sleep(10)
    cluster.run_checked("append", "record")
    report = json.loads(output_path.read_text().split("\n")[-2])
    if not report["is_serving"]:
        raise ProductFault(f"an append succeeds, and status --watch says: {report['explanation']}")


run_script(run_scenario)
