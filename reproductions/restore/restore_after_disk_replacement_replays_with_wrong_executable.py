"""After an upgrade from build A to B, a replica with a replaced disk is backed up. The restore is to an op of A.

CONTROL=1 does not replace the disk.
"""

import shutil

from executable_history import (
    check_restore,
    create_backup,
    create_service,
    deploy_build,
    deposit_amounts,
    find_last_request_op,
)
from support import IS_CONTROL, run_script


def run_scenario(directory):
    cluster = create_service(directory / "cluster", fee=0)
    cluster.create_files(3, "[storage]\nsegment_size_mib = 4")
    deploy_build(cluster, fee=0)
    deposit_amounts(cluster, 100)
    create_backup(cluster, 1)
    balance = deposit_amounts(cluster, 100, 100, 100)
    op = find_last_request_op(cluster)
    deploy_build(cluster, fee=10)
    deposit_amounts(cluster, 100)
    create_backup(cluster, 1)
    cluster.stop_replicas(1)
    if not IS_CONTROL:
        shutil.rmtree(cluster.directory / "replica-1")
    cluster.start_replicas(1)
    cluster.wait_until_ready(30)
    deposit_amounts(cluster, 100)
    create_backup(cluster, 1)
    cluster.stop_replicas()
    check_restore(directory, op, balance, executing_fee=0, other_fee=10)


run_script(run_scenario)
