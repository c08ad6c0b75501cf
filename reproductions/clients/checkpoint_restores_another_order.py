#!/usr/bin/env python3
"""A checkpoint whose value deserializes in another order must not be saved.


1. The state is a queue, `Vec<(String, u64)>`. With `#[serde(with)]` it is serialized as a map in the order of
   the queue, and deserialized through a `BTreeMap`.
2. Enqueue "c", "a", "b". CONTROL=1 enqueues "a", "b", "c".
3. Take a checkpoint, restart replica 2, and read the queue linearizably from each replica.

Expected: the replicas stop instead of saving the checkpoint, or all return the original order.
"""

import json
import re

from cluster_fixture import IS_CONTROL, Cluster, SetupError, find_example, run_reproduction
from typed_fixture import read_state, take_checkpoint


def check_stop_reasons(cluster):
    """Return a description if a replica has stopped for another reason than the order."""
    for replica in cluster.list_stopped_replicas():
        log = cluster.read_log(replica)
        if IS_CONTROL or not re.search("checkpoint failed: .* in another order", log):
            return f"replica {replica} stopped for another reason: {log[-1000:]}"


def find_fault():
    with Cluster(find_example("typed_services"), 24540, SERVICE="queue") as cluster:
        cluster.start_all()
        requests = [json.dumps([name, 1]) for name in ("abc" if IS_CONTROL else "cab")]
        try:
            cluster.run_command("submit", *requests)
            expected = read_state(cluster)
        except SetupError:
            # An idle checkpoint can precede the explicit one.
            if IS_CONTROL or not cluster.list_stopped_replicas():
                raise
            return check_stop_reasons(cluster)
        if not take_checkpoint(cluster):
            return check_stop_reasons(cluster)
        cluster.stop_replica(2)
        cluster.start_replica(2)
        cluster.wait_until_ready()
        states = [read_state(cluster, replica) for replica in range(3)]
        if states != [expected] * 3:
            return f"linearizable reads from replicas 0 to 2 returned {states}"


run_reproduction(find_fault)
