#!/usr/bin/env python3
"""One full disk of six and a broken link of the primary must not stop commits. Requires root.

Steps: run six replicas in three zones. Fill the disk of the backup in the primary's zone, and append until that backup
stays full. Then cut the links between the primary and one other zone. All other links work, the client reaches every
replica, and the primary still has two backups with space.
Expected: in the next 50 s of appends, replies never pause for 25 s.
CONTROL=1 kills the full backup before the links are cut.
"""

import time

from cluster import Cluster, run_reproduction

import vsrlog


def check_commits(is_control):
    with Cluster("vsrlog", 6, "[storage]\nsegment_size_mib = 4") as cluster:
        cluster.start_replicas()
        time.sleep(3)
        client = vsrlog.LogClient.connect(cluster.get_config_path(20), timeout=25)
        primary, backup, zone = 0, 1, (2, 3)
        cluster.fill_disk(backup)
        for _ in range(600):
            client.append(bytes(100_000))
            time.sleep(0.01)
        cluster.fill_disk(backup)
        cluster.move_primary(primary)
        if is_control:
            cluster.stop_replica(backup)
        cluster.set_links(
            {
                link: dict(loss_permille=1000)
                for replica in zone
                for link in ((primary + 1, replica + 1), (replica + 1, primary + 1))
            }
        )
        end_time = time.monotonic() + 50
        while time.monotonic() < end_time:
            try:
                client.append(bytes(100_000))
            except vsrlog.Error as error:
                print(cluster.describe_status())
                return f"no reply for 25 s: {error}"
            time.sleep(0.05)
        print(cluster.describe_status())


run_reproduction(check_commits)
