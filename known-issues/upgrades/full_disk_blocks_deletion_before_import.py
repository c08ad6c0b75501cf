"""`delete-history` must work on a full disk while the import is pending (P51).

The log grows until the disk is full, which then does not admit the import of discarded transfers.
docs/ledger.md says "Add space, or delete that history", and the operator deletes them by time.
CONTROL=1 imports before the load. Expected: the deletion succeeds.
"""

import time

from cluster_support import ProductFault, run_script
from full_ledger import create_full_ledger


def run_scenario(work_directory):
    with create_full_ledger(work_directory) as (cluster, _):
        bound_ns = time.time_ns() - 86_400 * 10**9
        for _ in range(2):
            result = cluster.run_command("delete-history", "--before-time", bound_ns)
            if result.returncode == 0:
                return
        raise ProductFault(result.stderr.strip())


run_script(run_scenario)
