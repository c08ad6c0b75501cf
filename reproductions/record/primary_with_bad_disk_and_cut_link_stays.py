#!/usr/bin/env python3
"""A single faulty replica must not stop the cluster. Requires root.

Steps, by FAULT:
  hung (default)  Run three replicas. Cut the link between the primary and one backup, and freeze the primary's disk.
  hung-zone       Run six. Cut the links between the primary and one other zone, and freeze the primary's disk.
  full            Run six. Cut the links between the primary and three backups, and keep the primary's disk full.
The backups have working disks and links to each other, and the client reaches every replica. Append up to 330 MB.
Expected: no append waits for 30 s.
CONTROL=1 cuts no link.
"""

import os
import time

from cluster import Cluster, SetupError, run_reproduction

import vsrlog


def check_commits(is_control):
    fault = os.environ.get("FAULT", "hung")
    replica_count, cut_replicas = {
        "hung": (3, [2]),
        "hung-zone": (6, [4, 5]),
        "full": (6, [3, 4, 5]),
    }[fault]
    with Cluster(
        "vsrlog",
        replica_count,
        "[storage]\nsegment_size_mib = 8",
        disk_mib=4000,
        uses_ext4=fault != "full",
    ) as cluster:
        cluster.start_replicas()
        time.sleep(3)
        client = vsrlog.LogClient.connect(cluster.get_config_path(20), timeout=30)
        cluster.move_primary(0)
        if not is_control:
            cluster.set_links(
                {
                    link: dict(loss_permille=1000)
                    for replica in cut_replicas
                    for link in ((1, replica + 1), (replica + 1, 1))
                }
            )
        time.sleep(1)
        client.append(b"first")
        if cluster.find_primary() != 0:
            raise SetupError("trigger missed: replica 0 was replaced before its disk fault")
        (cluster.fill_disk if fault == "full" else cluster.freeze_disk)(0)
        for index in range(80 if fault == "full" else 330):
            try:
                client.append(bytes(1_000_000))
            except vsrlog.Error as error:
                print(cluster.describe_status())
                return f"append {index} got no reply for 30 s: {error}"
            if fault == "full":
                cluster.fill_disk(0)


run_reproduction(check_commits)
