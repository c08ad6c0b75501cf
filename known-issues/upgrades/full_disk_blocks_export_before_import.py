"""`export` must work on a full disk while the import is pending (P50).

The export has a client's certificate, so it could not import anyway. CONTROL=1 imports before the
load. Expected: it prints the transfers that the checkpoint has.
"""

from cluster_support import ProductFault, run_script
from full_ledger import create_full_ledger


def run_scenario(work_directory):
    with create_full_ledger(work_directory) as (cluster, last_expired_op):
        result = cluster.run_command(
            "export", "--allow-incomplete", "--to-op", last_expired_op + 20
        )
        if result.returncode != 0 or not result.stdout:
            raise ProductFault(result.stderr.strip())


run_script(run_scenario)
