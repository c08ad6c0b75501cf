"""`force-new-cluster` must say why it cannot open an embedded store, and not report an intact directory as lost.

The directory of a stopped replica is mounted read-only, as a rescued disk is. CONTROL=1 leaves it writable.
"""

import json
import subprocess

from cluster_support import IS_CONTROL, Cluster, ProductFault, run_script


def run_scenario(directory):
    cluster = Cluster(directory / "cluster", "examples/store_service", 7400)
    cluster.create_files(1, "[storage]\nsegment_size_mib = 1\nlog_retention_mib = 0")
    cluster.start_replicas(0)
    cluster.wait_until_ready()
    # These requests make the replica trim its log, so that the store has the only copy of the state.
    for owner in range(4):
        cluster.run_checked(
            "submit", *[json.dumps({"Save": {"id": 0, "body": "x" * 100_000}})] * 10
        )
        cluster.run_checked(
            "submit",
            json.dumps({"Put": {"owner": owner, "first": 0, "count": 100, "step": 1, "size": 100}}),
        )
    cluster.stop_replicas()
    path = cluster.directory / "replica-0"
    subprocess.run(["mount", "--bind", "-o", "rw" if IS_CONTROL else "ro", path, path], check=True)
    result = cluster.run_command(
        "force-new-cluster", directory / "forced", "--data-directory", path, "--timeout-ms", 100
    )
    subprocess.run(["umount", path], check=True)
    if result.returncode and "Read-only" not in result.stdout + result.stderr:
        raise ProductFault(f"the output does not name the cause: {result.stdout}{result.stderr}")


run_script(run_scenario)
