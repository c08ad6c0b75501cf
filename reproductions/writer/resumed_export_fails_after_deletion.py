"""An export that resumes after its last transfer, as the manual describes, must continue if only consumed transfers are deleted.

The consumer reads the only transfer of an op, and an operator deletes the history up to and including that op. A subscription to
the plain log continues in this case, and so does `export --after`. CONTROL=1 keeps that op.
"""

from log_cluster import FERNHOLLOW, IS_CONTROL, Cluster, run_reproduction

import vsrlog
from vsrlog.ledger import LedgerClient, Transfer, generate_transfer_id


def check_behavior():
    cluster = Cluster.create_cluster(7400, binary=FERNHOLLOW, replica_count=1)
    cluster.start_replicas()
    with LedgerClient.connect(cluster.config_path, operator=True) as ledger:
        ledger.create_transfers([Transfer(generate_transfer_id(), 1, 2, 1, 1)])
        consumed = next(ledger.export_transfers(1))
        next_op = ledger.create_transfers([Transfer(generate_transfer_id(), 1, 2, 1, 1)]).op
        ledger.delete_history(consumed.op if IS_CONTROL else consumed.op + 1)
        export = ledger.export_transfers(consumed.position.to_next())
        try:
            op = next(export).op
        except vsrlog.TrimmedError as error:
            return False, f"after the only transfer of op {consumed.op}: {error!r}"
    return op == next_op, f"the export continued at op {op}, expected {next_op}"


run_reproduction(check_behavior)
