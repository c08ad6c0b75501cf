"""A replay must stop at a stored list that the type reorders (P88).

A request has a `Vec`, which release 2 declares as a `BTreeSet`, and a flattened `HashMap` with two
entries. CONTROL=1 gives that map one entry. Expected: the replica stops.
"""

import json

from cluster_fixture import IS_CONTROL, Cluster, find_example, run_reproduction, wait_until
from typed_fixture import read_state


def find_fault():
    with Cluster(find_example("upgrade_services"), 27100, 1, SERVICE="orders-1") as cluster:
        cluster.start_all()
        labels = {"a": "x"} if IS_CONTROL else {"a": "x", "b": "y"}
        cluster.run_command("submit", json.dumps({"hops": [3, 1, 2], **labels}))
        expected = read_state(cluster)
        cluster.stop_all()
        cluster.environment["SERVICE"] = "orders-2"
        cluster.start_all(is_waiting=False)
        has_stopped = wait_until(cluster.list_stopped_replicas, 5)
        if not has_stopped and (state := read_state(cluster)) != expected:
            return f"the state is {state}, expected {expected}"
    return None


run_reproduction(find_fault)
