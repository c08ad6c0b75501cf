"""Two overlapping `member replace` commands must leave a cluster.toml with every member.

1. Both replicas of zone 2 (4 and 5) of six die.
2. The operator runs `member replace 4 ...`, and while that waits for its machine, `member replace 5 ...`.
   The second machine starts first. CONTROL=1 runs one command after the other.
3. Each added replica is restarted with the resulting cluster.toml.
Expected: it starts, and all replicas become ready. A second command that is refused, or that waits for the
first, is accepted.
"""

import select

from cluster_support import IS_CONTROL, Cluster, ProductFault, run_script, wait_until


def run_scenario(work_directory):
    cluster = Cluster(work_directory / "cluster", "vsrlog", 25520)
    cluster.create_files(6, "[storage]\nsegment_size_mib = 4")
    cluster.start_replicas(*range(6))
    cluster.wait_until_ready()
    cluster.kill_replicas(4, 5)
    if IS_CONTROL:
        added_ids = [
            cluster.complete_member_command("replace", old, cluster.get_address(old + 2))
            for old in [4, 5]
        ]
    else:
        first, first_id = cluster.begin_member_command("replace", 4, cluster.get_address(6))
        second = cluster.spawn_command("member", "replace", 5, cluster.get_address(7))
        added_ids = [first_id]
        if not select.select([second.stdout], [], [], 10)[0]:
            cluster.start_replicas(first_id)
        if " is a member at " in (line := second.stdout.readline()):
            added_ids.append(int(line.split()[1]))
            cluster.start_replicas(added_ids[1])
        print("second command: exit code", second.wait(60))
        if first_id not in cluster.replicas:
            cluster.start_replicas(first_id)
        print("first command: exit code", first.wait(60), first.stdout.read().splitlines()[-1])
    for replica_id in added_ids:
        cluster.stop_replicas(replica_id)
        cluster.start_replicas(replica_id)
        if wait_until(lambda: cluster.replicas[replica_id].poll(), 3):
            raise ProductFault(
                f"voter {replica_id} cannot restart: {cluster.read_log(replica_id).splitlines()[-1]}"
            )
    if len(added_ids) == 2:
        cluster.wait_until_ready()


run_script(run_scenario)
