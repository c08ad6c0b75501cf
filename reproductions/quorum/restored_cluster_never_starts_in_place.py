"""Deploys a restored cluster as docs/deployment.md says for Kubernetes: the replicas wait without `cluster_id`, and each
`replica-N` is copied under another name, synced, and renamed with `mv -T`. Each copy takes 2 s.

CONTROL=1 renames all directories at once, after the last copy. REPLICA_COUNT defaults to 3.
"""

import os
import subprocess
import time

from local_cluster import Cluster, SetupError, run_reproduction, wait_until


def reproduce_bug(is_control):
    replica_count = int(os.environ.get("REPLICA_COUNT", 3))
    with Cluster(1) as source, Cluster(replica_count) as cluster:
        source.run_command("init", source.directory, *source.locations)
        source.append_settings()
        source.start_replica(0)
        source.require_ready()
        source.run_command("append", input="first\n")
        source.run_command("backup", "create", "--replica", 0, f"{source.root}/backup")
        source.stop_replicas([0])
        cluster.run_command(
            "restore", f"{source.root}/backup", cluster.directory, *cluster.locations
        )
        replica_config = cluster.copy_config("replicas.toml", has_cluster_id=False)
        for replica in cluster.replicas:
            os.rename(cluster.get_data_directory(replica), f"{cluster.root}/restored-{replica}")
            cluster.start_replica(replica, config_path=replica_config)
        if not wait_until(
            lambda: all("bootstrap" in cluster.read_log(replica) for replica in cluster.replicas),
            20,
        ):
            raise SetupError("the replicas do not wait for `bootstrap`")
        errors = []

        def rename_directory(replica):
            path = cluster.get_data_directory(replica)
            errors.extend(
                subprocess.run(
                    ["mv", "-T", f"{path}.copy", path], capture_output=True, text=True
                ).stderr.splitlines()
            )

        for replica in cluster.replicas:
            path = cluster.get_data_directory(replica)
            subprocess.run(
                ["cp", "-a", f"{cluster.root}/restored-{replica}", f"{path}.copy"], check=True
            )
            subprocess.run(["find", f"{path}.copy", "-exec", "sync", "{}", "+"], check=True)
            time.sleep(2)
            if not is_control:
                rename_directory(replica)
        for replica in cluster.replicas * is_control:
            rename_directory(replica)
        cluster.wait_until_ready(30)
        result = cluster.run_command("append", input="second\n", is_required=False)
        print(*errors, cluster.describe_status(), sep="\n")
        return result.returncode != 0, (
            f"expected the restored cluster to serve; {len(errors)} of {replica_count} renames failed, "
            f"and `append` exited with {result.returncode}: {result.stdout.strip()[:200]!r}"
        )


run_reproduction(reproduce_bug)
