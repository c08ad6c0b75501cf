"""Any four of six replicas must continue, also if 0.1.0 has demoted a zone.

1. Zone 0 of six replicas of 0.1.0 is down, and is demoted. CONTROL=1 uses the new binary from the start.
2. The other four are stopped, start with the new binary, and commit.
3. Zone 1 fails, and then zone 0 returns with its disks and the new binary.
Expected: zones 0 and 2 commit an append within 30 s.
"""

import time

from cluster_support import IS_CONTROL, Cluster, ProductFault, SetupError, run_script, wait_until


def run_scenario(work_directory):
    cluster = Cluster(work_directory / "cluster", "vsrlog", 25820, is_old=not IS_CONTROL)
    cluster.create_files(6, "[storage]\nsegment_size_mib = 4")
    cluster.start_replicas(*range(6))
    cluster.wait_until_ready()
    cluster.kill_replicas(0, 1)

    def count_demoted():
        return sum(
            replica["member_role"] == "demoted" for replica in cluster.get_status()["replicas"]
        )

    if not wait_until(lambda: count_demoted() == 2, 40):
        raise SetupError("zone 0 is not demoted after 40 s")
    cluster.run_checked("append", "first")
    cluster.stop_replicas()
    cluster.use_current_release()
    cluster.start_replicas(2, 3, 4, 5)
    cluster.run_checked("append", "second")
    time.sleep(12)
    cluster.kill_replicas(2, 3)
    cluster.start_replicas(0, 1)
    if cluster.run_command("append", "third", "--timeout-ms", 30_000).returncode != 0:
        raise ProductFault(f"four of six replicas run: {cluster.run_command('status').stderr}")


run_script(run_scenario)
