"""A program trims the whole log with a bound beyond its end, and appends. An online backup is restored.

The restored log must equal the original. CONTROL=1 uses the op after the last record as the bound.
With OFFLINE=1, the trim has that exact bound and is pipelined behind the append, all replicas are killed at once,
and the backups are offline. Needs the Python client.
"""

import os
import time

from support import IS_CONTROL, Cluster, ProductFault, join_path, run_test

from vsrlog import LogClient

IS_OFFLINE = os.environ.get("OFFLINE") == "1"


def check_trim():
    cluster = Cluster("original").create_files(3).start_replicas(range(3)).wait_until_ready()
    backup_directory, restored = join_path("backups"), Cluster("restored")
    with LogClient.connect(cluster.config_path, operator=True) as log:
        op = log.append(b"trimmed").op
        if IS_OFFLINE:
            pipeline = log.nonblocking
            for call in [
                pipeline.append(b"also-trimmed"),
                pipeline.trim(op + 2),
                pipeline.append(b"later"),
            ]:
                call.wait()
            time.sleep(1 if IS_CONTROL else 0)
        else:
            log.trim(op + (1 if IS_CONTROL else 1000))
            log.append(b"later")
            print("original:", cluster.run_command("tail").stdout.split())
            cluster.run_command("backup", "create", backup_directory, "--replica", 1)
        cluster.stop_replicas(range(3))
    for replica in range(3) if IS_OFFLINE else ():
        cluster.run_command("backup", "create", backup_directory, "--replica", replica, "--offline")
    cluster.run_command("restore", backup_directory, restored.directory)
    restored.start_replicas(range(3)).wait_until_ready()
    records = restored.run_command("tail").stdout.split()
    if records != ["later"]:
        raise ProductFault(f"the restored log is {records}, expected ['later']")


run_test(check_trim)
