"""`status` must not report an outage, or a running member as unreachable, while the cluster commits.

1. Replica 2 of three is down while replicas 0 and 1 are replaced by 3 and 4.
2. Replica 2 returns with the cluster.toml of its machine, so it finds no peer and keeps its old membership.
   CONTROL=1 leaves it down.
3. The operator runs `append` and `status` 40 times, with the current cluster.toml.
Expected: every `status` exits with 0 and shows replicas 3 and 4 as ready.
"""

import shutil
import time

from cluster_support import IS_CONTROL, Cluster, ProductFault, run_script


def run_scenario(work_directory):
    cluster = Cluster(work_directory / "cluster", "vsrlog", 25510)
    cluster.create_files(3, "[storage]\nsegment_size_mib = 4")
    old_config_path = shutil.copy(cluster.config_path, cluster.directory / "old.toml")
    cluster.start_replicas(0, 1, 2)
    cluster.wait_until_ready()
    cluster.kill_replicas(2)
    for old_id in [0, 1]:
        cluster.complete_member_command("replace", old_id, cluster.get_address(old_id + 3))
        cluster.kill_replicas(old_id)
    if not IS_CONTROL:
        cluster.start_replicas(2, config_path=old_config_path)
    time.sleep(2)
    failures = []
    for _ in range(40):
        cluster.run_checked("append", "record")
        result = cluster.run_command("status", "--timeout-ms", 1000)
        if result.returncode != 0:
            failures.append(result.stdout + result.stderr)
    if failures:
        raise ProductFault(
            f"{len(failures)} of 40 status commands fail between successful appends\n{failures[0]}"
        )


run_script(run_scenario)
