"""`force-new-cluster` must need no consent if it has two intact directories of three voters.

Replica 1 is down during five changes of the membership, or during four if CONTROL=1.
The logs then trim those changes.
"""

import os
from pathlib import Path

from cluster_support import IS_CONTROL, Cluster, ProductFault, SetupError, run_script

SETTINGS = "[storage]\nsegment_size_mib = 2\ncheckpoint_interval_mib = 1\nlog_retention_mib = 1"


def run_scenario(directory: Path) -> None:
    cluster = Cluster(directory / "cluster", "vsrlog", 7400)
    cluster.create_files(3, SETTINGS)
    cluster.start_replicas(0, 1, 2)
    cluster.wait_until_ready()
    cluster.run_checked("append", "first")
    cluster.kill_replicas(1)
    for index in range(4 if IS_CONTROL else 5):
        address = cluster.get_address(10 + index)
        cluster.complete_member_command("add", address, "--zone", index % 3, "--standby")
    for _ in range(8):
        records = "".join(f"{os.urandom(500).hex()}\n" for _ in range(2_000))
        cluster.run_checked("append", input_text=records)
    cluster.kill_replicas()
    result = cluster.run_command(
        "force-new-cluster",
        directory / "forced",
        *(f"--data-directory={cluster.directory}/replica-{index}" for index in (0, 1)),
        f"--replica={cluster.get_address(30)}",
    )
    if "--accept-loss-after-op" in result.stderr:
        raise ProductFault(result.stderr)
    if result.returncode != 0:
        raise SetupError(result.stderr)


run_script(run_scenario)
