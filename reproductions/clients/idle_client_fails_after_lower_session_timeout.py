#!/usr/bin/env python3
"""An idle client must renew its session without an error, also after `session_timeout_ms` changes.


1. Append a record with the default settings. CONTROL=1 starts with the setting of step 2.
2. Set `session_timeout_ms = 2000`, and restart the replicas one at a time.
3. After 6 s, append with the same client.

Expected: the append succeeds.
"""

import time

from cluster_fixture import BINARY_DIRECTORY, IS_CONTROL, Cluster, run_reproduction

import vsrlog

SETTINGS = "[protocol]\nsession_timeout_ms = 2000\n"


def find_fault():
    with Cluster(
        BINARY_DIRECTORY / "vsrlog", 24980, settings=SETTINGS if IS_CONTROL else ""
    ) as cluster:
        cluster.start_all()
        with vsrlog.LogClient.connect(cluster.config_path) as log:
            log.append(b"first")
            if not IS_CONTROL:
                cluster.config_path.write_text(cluster.config_path.read_text() + SETTINGS)
            for replica in range(3):
                cluster.stop_replica(replica)
                cluster.start_replica(replica)
                cluster.wait_until_ready()
            time.sleep(6)
            try:
                log.append(b"second")
            except vsrlog.Error as error:
                return f"the first append after the idle time failed: {error}"


run_reproduction(find_fault)
