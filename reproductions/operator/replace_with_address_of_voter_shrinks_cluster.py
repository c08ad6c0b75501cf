"""`member replace` must keep the number of voters, or fail.

1. In a cluster of six, replica 0 is replaced by replica 6.
2. The operator runs `member replace 2` with the address of replica 6. CONTROL=1 uses that of replica 1,
   one of the first members.
Expected: the cluster still has six voters.
"""

from cluster_support import IS_CONTROL, Cluster, ProductFault, run_script


def run_scenario(work_directory):
    cluster = Cluster(work_directory / "cluster", "vsrlog", 25700)
    cluster.create_files(6, "[storage]\nsegment_size_mib = 4")
    cluster.start_replicas(*range(6))
    cluster.wait_until_ready()
    cluster.complete_member_command("replace", 0, cluster.get_address(6))
    result = cluster.run_command(
        "member", "replace", 2, cluster.get_address(1 if IS_CONTROL else 6)
    )
    voter_ids = [
        replica["id"]
        for replica in cluster.get_status()["replicas"]
        if replica["member_role"] == "voter"
    ]
    if len(voter_ids) != 6:
        raise ProductFault(
            f"member replace exits with {result.returncode}, and leaves the voters {voter_ids}"
        )


run_script(run_scenario)
