#!/usr/bin/env python3
"""`#[serde(tag = "type")]` on a struct must work like the other usual attributes.


1. Start three replicas whose state is such a struct. CONTROL=1 uses a struct without the attribute.
2. Submit a request, and take a checkpoint.

Expected: the replicas save the checkpoint and continue.
"""

from cluster_fixture import IS_CONTROL, Cluster, find_example, run_reproduction, wait_until
from typed_fixture import take_checkpoint


def find_fault():
    service = "added_field-1" if IS_CONTROL else "tagged_struct"
    with Cluster(find_example("typed_services"), 24810, SERVICE=service) as cluster:
        cluster.start_all()
        cluster.run_command("submit", 5)
        if not take_checkpoint(cluster):
            wait_until(lambda: len(cluster.list_stopped_replicas()) == 3, 3)
            stopped = cluster.list_stopped_replicas()
            return f"replicas {stopped} stopped: {cluster.read_log(stopped[0]).splitlines()[-1]}"


run_reproduction(find_fault)
