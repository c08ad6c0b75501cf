"""An export that resumes after its last transfer must continue if only consumed transfers are deleted.

The deleted op's request ends with a retry, which the export omits. CONTROL=1 leaves out that retry.
"""

from log_cluster import FERNHOLLOW, IS_CONTROL, Cluster, run_reproduction

import vsrlog
from vsrlog.ledger import LedgerClient, Transfer, generate_transfer_id


def check_behavior():
    cluster = Cluster.create_cluster(7400, binary=FERNHOLLOW, replica_count=1)
    cluster.start_replicas()
    with LedgerClient.connect(cluster.config_path, operator=True) as ledger:
        transfer = Transfer(generate_transfer_id(), 1, 2, 1, 1)
        ledger.create_transfers([transfer] if IS_CONTROL else [transfer, transfer])
        consumed = next(ledger.export_transfers(1))
        next_op = ledger.create_transfers([Transfer(generate_transfer_id(), 1, 2, 1, 1)]).op
        ledger.delete_history(consumed.op + 1)
        export = ledger.export_transfers(consumed.position.to_next())
        try:
            op = next(export).op
        except vsrlog.TrimmedError as error:
            return False, f"after the only transfer of op {consumed.op}: {error!r}"
    return op == next_op, f"the export continued at op {op}, expected {next_op}"


run_reproduction(check_behavior)
