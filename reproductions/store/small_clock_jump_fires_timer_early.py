"""All wall clocks step back by 1 s, and are corrected just after a timer of 1.5 s has been set.

With ONLY_PRIMARY=1, only the primary's clock is wrong: it steps from -0.45 s to +0.45 s.
"""

import os
import subprocess
import time
from pathlib import Path

from store_cluster import Cluster, run_reproduction

DELAY_MS = 1500


def reproduce(is_control):
    is_only_primary = os.environ.get("ONLY_PRIMARY") == "1"
    with Cluster() as cluster:
        library = cluster.root / "offset_clock.so"
        subprocess.run(
            ["cc", "-shared", "-fPIC", "-o", library, Path(__file__).with_name("offset_clock.c")],
            check=True,
        )

        def set_offsets(replica_ids, offset_ms):
            for replica_id in replica_ids:
                with open(cluster.root / f"offset-{replica_id}", "a") as file:
                    file.truncate(10000 + (0 if is_control else offset_ms))

        set_offsets(cluster.replica_ids, 0)
        for replica_id in cluster.replica_ids:
            cluster.environment = {
                "LD_PRELOAD": str(library),
                "CLOCK_OFFSET_FILE": str(cluster.root / f"offset-{replica_id}"),
            }
            cluster.start_replica(replica_id)
        cluster.environment = {}
        cluster.wait_until_ready()
        elapsed_times_ms = []
        for timer_count in range(1, 4):
            primary_id = int(cluster.get_status_text().split(" is the primary")[0].split()[-1])
            replica_ids = [primary_id] if is_only_primary else cluster.replica_ids
            set_offsets(replica_ids, -450 if is_only_primary else -1000)
            time.sleep(2)
            start_time = time.monotonic()
            cluster.submit_requests({"Schedule": {"delay_ms": DELAY_MS}})
            set_offsets(replica_ids, 450 if is_only_primary else 0)
            while cluster.read_query("Fees") != [0, timer_count]:
                if time.monotonic() > start_time + 20:
                    raise RuntimeError("the timer did not fire within 20 s")
            elapsed_times_ms.append(round((time.monotonic() - start_time) * 1000))
        print("elapsed_times_ms:", elapsed_times_ms)
        if min(elapsed_times_ms) < DELAY_MS - 100:
            return f"expected each timer to fire at least {DELAY_MS} ms after its request began, and measured {elapsed_times_ms} ms"


run_reproduction(reproduce)
