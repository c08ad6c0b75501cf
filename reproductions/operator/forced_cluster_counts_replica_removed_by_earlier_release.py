"""`force-new-cluster` must not count the directory of a replica that release 0.2.0 has removed.

The scenario and CONTROL=1 are those of forced_cluster_counts_removed_replica_at_reused_address.py,
but the replicas run release 0.2.0, which records no revocation.
"""

import os
from pathlib import Path

from cluster_support import run_script
from forced_cluster_counts_removed_replica_at_reused_address import run_scenario

OLD_BINARY = str(Path(os.environ["RELEASES_DIR"]) / "e037aad9" / "vsrlog")

run_script(lambda directory: run_scenario(directory, OLD_BINARY))
