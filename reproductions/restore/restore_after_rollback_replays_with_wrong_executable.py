"""Build A is backed up, build B runs for a while, and A runs again at the next backup. The restore is to an op of B.

CONTROL=1 omits the return to A.
"""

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
    deploy_build(cluster, fee=10)
    balance = deposit_amounts(cluster, 100, 100, 100)
    op = find_last_request_op(cluster)
    deploy_build(cluster, fee=10 if IS_CONTROL else 0)
    deposit_amounts(cluster, 100)
    create_backup(cluster, 1)
    cluster.stop_replicas()
    check_restore(directory, op, balance, executing_fee=10, other_fee=0)


run_script(run_scenario)
