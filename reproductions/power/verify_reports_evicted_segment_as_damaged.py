"""A replica deletes an archived segment before it saves `history/holdings`, so `verify` reports damage after a crash between them.

CONTROL=1 cuts the power once the replica is idle.
"""

import time

from power_cluster import IS_CONTROL, Cluster, ProductFault, run_script


def check_eviction(file_system):
    from vsrlog import LogClient

    with Cluster(file_system, "vsrlog", 1) as cluster:
        cluster.initialize_cluster(
            "--archive", file_system.get_disk_path("archive"), "--local-budget-mib", 1
        )
        for attempt in range(16):
            cluster.start_replicas(), cluster.wait_until_ready()
            with LogClient.connect(str(cluster.config_path), timeout=1) as client:
                if not IS_CONTROL:
                    file_system.send_command(
                        "arm", 1, 1 + attempt % 4, "^write.*holdings", "replica0"
                    )
                try:
                    for _ in range(12):
                        client.append(b"x" * 300_000), time.sleep(0.02)
                    time.sleep(1)
                except Exception:
                    if not file_system.send_command("poll"):
                        raise
                file_system.send_command("disarm"), cluster.cycle_power()
            exit_code, output = cluster.verify_replica(0, is_required=False)
            if exit_code:
                break
    if exit_code:
        raise ProductFault(
            f"expected verify to pass after power loss {attempt + 1}, but it reported {output.splitlines()[-1]!r}"
        )
    return "expected verify to pass after 16 power losses, and it did"


run_script(check_eviction)
