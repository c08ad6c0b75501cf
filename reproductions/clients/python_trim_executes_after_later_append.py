#!/usr/bin/env python3
"""Python writes must execute in the order of the method calls, also `trim`.


1. Append a record.
2. Call `trim` with an op 1,000 above the end of the log, which removes the records that exist by then.
3. Call `append`, and wait for it and for the trim. CONTROL=1 waits for the trim before it calls `append`.

Expected: the trim executes first, so the acknowledged record of step 3 is in the log.
"""

from cluster_fixture import BINARY_DIRECTORY, IS_CONTROL, Cluster, run_reproduction

import vsrlog


def find_fault():
    with Cluster(BINARY_DIRECTORY / "vsrlog", 24510) as cluster:
        cluster.start_all()
        with vsrlog.LogClient.connect(cluster.config_path, operator=True) as log:
            trim_call = log.nonblocking.trim(log.append(b"old").op + 1000)
            if IS_CONTROL:
                trim_call.wait()
            append_call = log.nonblocking.append(b"new")
            trim_call.wait()
            position = append_call.wait()
            records = cluster.run_command("tail").stdout.split()
            if records != ["new"]:
                return f"the append after the trim was acknowledged at {position}, and the log holds {records}"


run_reproduction(find_fault)
