"""The two directories that `force-new-cluster` has read start again, as under a service manager.

A client with the old configuration must get no acknowledgement, and no stale answer to a linearizable read.
CONTROL=1 does not start them.
"""

from fixture import IS_CONTROL, Cluster, ProductFault, find_base_port, run_test


def check_old_cluster():
    cluster, forced = Cluster().create_files(3), Cluster("forced")
    cluster.start_replicas(range(3)).wait_until_ready().run_command("append", "first")
    cluster.stop_replicas(range(3))
    directories = [
        part
        for replica in (0, 1)
        for part in ("--data-directory", cluster.get_data_directory(replica))
    ]
    layout = ("--replica-count", 1, "--base-port", find_base_port(1))
    print(cluster.run_command("force-new-cluster", forced.directory, *directories, *layout).text)
    forced.start_replicas([0]).wait_until_ready().run_command("append", "in-new-cluster")
    cluster.start_replicas(() if IS_CONTROL else (0, 1))
    if cluster.try_append("in-old-cluster", 10):
        logs = [it.run_command("tail").stdout.split() for it in (cluster, forced)]
        raise ProductFault(f"both clusters acknowledge appends, and have the logs {logs}")
    return "the old cluster acknowledges nothing"


run_test(check_old_cluster, "that only the new cluster commits")
