"""A subscription that has caught up must get new, local records while the archive is down.

1. Three replicas have an S3 archive (a mock on loopback) and a local budget of BUDGET_MIB. A subscriber consumes all records.
2. The log is idle until the replicas have freed their history. Then the archive answers 503.
3. The replicas restart one at a time, and one record is appended.

Expected: the subscriber gets it, as a new subscription at the same position does. CONTROL=1 restarts no replica.
"""

import os
import subprocess
import time

from log_cluster import IS_CONTROL, Cluster, SetupError, run_reproduction
from mock_s3 import MockS3

import vsrlog


def check_behavior():
    archive = MockS3(7409)
    arguments = [
        "--archive",
        archive.format_url("archive"),
        "--local-budget-mib",
        os.environ.get("BUDGET_MIB", 1),
    ]
    cluster = Cluster.create_cluster(7400, arguments=arguments)
    cluster.start_replicas()
    client = vsrlog.LogClient.connect(cluster.config_path, timeout=10)
    subscription = client.subscribe(1)
    for _ in range(int(os.environ.get("RECORD_COUNT", 100))):
        client.append(os.urandom(400_000))
        next(subscription)
    cluster.run_command("trim", "--before-op", 1)  # It removes nothing, and starts a checkpoint.
    time.sleep(20)
    print(
        len(archive.objects),
        subprocess.run(
            ["du", "-s", *cluster.directory.glob("replica-*/history")],
            capture_output=True,
            text=True,
        ).stdout,
    )
    archive.select_error = lambda method, key: 503
    for replica in [] if IS_CONTROL else range(3):
        cluster.stop_replica(replica)
        cluster.start_replica(replica)
        cluster.run_command("status", "--wait-s", 20, check=False)
    client.append(b"new")
    if next(client.subscribe(subscription.position)).body != b"new":
        raise SetupError("a new subscription has not returned the record")
    errors = []
    for _ in range(3):
        try:
            return next(
                subscription
            ).body == b"new", f"the record arrived after {len(errors)} errors"
        except vsrlog.Error as error:
            errors.append(str(error))
    return False, f"a new subscription got the record, and the open one got {errors}"


run_reproduction(check_behavior)
