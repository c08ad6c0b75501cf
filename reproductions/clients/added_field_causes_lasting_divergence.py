#!/usr/bin/env python3
"""An added field with a default is compatible, also if a replica lags at the upgrade.


1. Start three replicas of release 1, and stop replica 2. CONTROL=1 keeps it running.
2. Submit requests, take a checkpoint, and stop all replicas. The two releases never run together.
3. Start all with release 2, whose state and reply have a new field with `#[serde(default)]`.
4. Submit requests and take a checkpoint, three times.

Expected: all replicas run, have one state, and report no divergence.
"""

import json

from cluster_fixture import IS_CONTROL, Cluster, find_example, run_reproduction, wait_until
from typed_fixture import read_state, take_checkpoint


def list_divergences(cluster):
    report = json.loads(cluster.run_command("status", "--json", check=False).stdout)
    statuses = [replica["status"] for replica in report["replicas"] if replica["status"]]
    return [status["divergence"] for status in statuses if status["divergence"]]


def find_fault():
    with Cluster(find_example("typed_services"), 24550, SERVICE="added_field-1") as cluster:
        cluster.start_all()
        if not IS_CONTROL:
            cluster.stop_replica(2)
        cluster.run_command("submit", 1, 2, 3)
        take_checkpoint(cluster)
        cluster.stop_all()

        cluster.environment["SERVICE"] = "added_field-2"
        cluster.start_all(is_waiting=False)
        cluster.run_command("status", "--wait-s", 20, check=False)
        for _ in range(3):
            cluster.run_command("submit", 10)
            take_checkpoint(cluster)
        if stopped := cluster.list_stopped_replicas():
            return f"replicas {stopped} stopped: {cluster.read_log(stopped[0]).splitlines()[-1]}"
        if not wait_until(lambda: not list_divergences(cluster), 15):
            status = cluster.run_command("status", check=False)
            print(status.stdout, status.stderr, f"status exited with {status.returncode}", sep="\n")
            states = {read_state(cluster, replica) for replica in range(3)}
            return f"the replicas have the states {states}, and report {list_divergences(cluster)}"


run_reproduction(find_fault)
