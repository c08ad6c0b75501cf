#!/usr/bin/env python3
"""A request that would be decoded as another variant must be an error.


The request is an untagged enum of `Delete { key }` and `Put { key, added_items }`. `added_items` has
`#[serde(default, skip_serializing_if = "Vec::is_empty")]`, which `serde` reports to a serializer with `skip_field`.

1. Submit `Put` with the items 1 and 2.
2. Submit `Put` with no items. CONTROL=1 submits it with the item 3.

Expected: step 2 fails as not executed or executes as `Put`, so the key keeps the items 1 and 2.
"""

import json

from cluster_fixture import IS_CONTROL, Cluster, find_example, run_reproduction
from typed_fixture import read_state


def find_fault():
    with Cluster(find_example("typed_services"), 24800, SERVICE="omitted_field") as cluster:
        cluster.start_all()
        cluster.run_command("submit", json.dumps({"key": "k", "added_items": [1, 2]}))
        request = json.dumps({"key": "k", "added_items": [3] if IS_CONTROL else []})
        reply, state = (
            cluster.run_command("submit", request, check=False).stdout.strip(),
            read_state(cluster),
        )
        if json.loads(state).get("k", [])[:2] != [1, 2]:
            return f"the reply to Put was {reply}, and the state is {state}"


run_reproduction(find_fault)
