"""Clients may be upgraded before the replicas, so a trial balance at a past time must work on an idle cluster of release 0.2.0.

The control uses the client of that release.
"""

import datetime
import os
import time

from store_cluster import Cluster, run_reproduction


def reproduce(is_control):
    with Cluster(
        program=os.path.join(os.environ["RELEASES_DIR"], "e037aad9", "fernhollow")
    ) as cluster:
        cluster.start_all()
        cluster.wait_until_ready()
        for account_id in (1, 2):
            cluster.run_command("create-account", account_id)
        cluster.run_command("transfer", "--from", 1, "--to", 2, "--amount", 5)
        time.sleep(5)
        past_time = datetime.datetime.now(datetime.UTC).strftime("%Y-%m-%dT%H:%M:%SZ")
        time.sleep(2)
        if not is_control:
            cluster.program = os.path.join(os.environ["BIN_DIR"], "fernhollow")
        for _ in range(3):
            result = cluster.run_command("trial-balance", "--at-time", past_time, check=False)
            print(result.stdout, result.stderr)
            if result.returncode == 0:
                return None
            time.sleep(1)
        return f"expected the trial balance at {past_time}, and got: {result.stderr}"


run_reproduction(reproduce)
