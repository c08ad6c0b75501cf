#!/usr/bin/env python3
"""Valid typed requests of under 1 MiB must not replace healthy primaries (guide: "not heartbeats").


1. Start six replicas whose request is a list of an untagged enum with six variants.
2. Submit three requests of 500,000 integers, one at a time. CONTROL=1 submits 500 integers in each.

Expected: at most one view change, which other load on the machine may cause.
"""

import json

from cluster_fixture import IS_CONTROL, Cluster, find_example, run_reproduction


def find_highest_view(cluster):
    report = json.loads(cluster.run_command("status", "--json", check=False).stdout)
    return max(replica["status"]["view"] for replica in report["replicas"] if replica["status"])


def find_fault():
    with Cluster(find_example("typed_services"), 24910, 6, SERVICE="table") as cluster:
        cluster.start_all()
        path, first_view = cluster.work_directory / "request.json", find_highest_view(cluster)
        path.write_text(json.dumps([1] * (500 if IS_CONTROL else 500_000)))
        cluster.run_command("submit", *[f"@{path}"] * 3)
        if (view_change_count := find_highest_view(cluster) - first_view) > 1:
            return f"three requests caused {view_change_count} view changes"


run_reproduction(find_fault)
