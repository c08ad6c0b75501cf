"""A reply that would decode in another order must be an error (P87).

The reply has a flattened list of the jobs b and a, which is read through a `BTreeMap`.
CONTROL=1 omits `flatten`. Expected: an error, or the order b, a.
"""

import json

from cluster_fixture import IS_CONTROL, Cluster, SetupError, find_example, run_reproduction


def find_fault():
    with Cluster(find_example("upgrade_services"), 27120, 1, SERVICE="jobs") as cluster:
        cluster.start_all()
        result = cluster.run_command("submit", json.dumps(not IS_CONTROL), check=False)
        if result.returncode:
            if "cannot encode" not in result.stderr:
                raise SetupError(result.stderr)
            return None
        if result.stdout.index('"a"') < result.stdout.index('"b"'):
            return f"the reply is {result.stdout.strip()}, expected the order b, a"
    return None


run_reproduction(find_fault)
