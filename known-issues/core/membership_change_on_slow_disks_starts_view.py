"""A membership change must start no view while the primary stays a voter.

Three voters and a standby with default protocol settings. Every write takes WRITE_DELAY_MS (80).
The standby is promoted and demoted five times. CONTROL=1 delays writes by 5 ms.
"""

import os
import time

from routed_cluster import Cluster, run_reproduction, start_with_write_delay


def check_views(is_control):
    with Cluster([0, 0, 0], "[storage]\nsegment_size_mib = 4") as cluster:
        delay_path = start_with_write_delay(cluster)
        standby = cluster.add_member(3, "add", "--standby")
        time.sleep(3)
        delay_path.write_text("5" if is_control else os.environ.get("WRITE_DELAY_MS", "80"))
        cluster.check_command("append", "first")
        new_view_count = 0
        for command in ["promote", "demote"] * 5:
            view = cluster.get_metrics(0)["view"]
            cluster.check_command("member", command, standby, "--allow-fewer-copies")
            cluster.check_command("append", "next")
            new_view_count += cluster.get_metrics(0)["view"] != view
        print(cluster.read_log(0)[-1200:])
        if new_view_count > 1:
            return f"{new_view_count} of 10 membership changes started a view"


run_reproduction(check_views)
