"""`member add` must not hand out a revoked key from files that release 0.2.0 has written.

Release 0.2.0 creates the files, or the current release if CONTROL=1. Replica 2 is removed, and the
operator deletes its entry, but not its files. Expected: `member add` issues a new key.
"""

import os
import re
from pathlib import Path

from cluster_support import IS_CONTROL, Cluster, ProductFault, SetupError, run_script


def run_scenario(directory):
    cluster = Cluster(directory / "cluster", "vsrlog", 7400)
    if not IS_CONTROL:
        cluster.binary = str(Path(os.environ["RELEASES_DIR"]) / "e037aad9" / "vsrlog")
    cluster.create_files(3)
    cluster.use_current_release()
    cluster.start_replicas(0, 1, 2)
    cluster.wait_until_ready()
    key_path = cluster.directory / "certificates" / "replica-2.key"
    removed_key = key_path.read_bytes()
    cluster.run_checked(
        "member", "remove", 2, "--allow-single-point-of-failure", "--allow-history-loss"
    )
    cluster.stop_replicas(2)
    (cluster.directory / "replica-2").rename(directory / "removed")
    sections = re.split(r"(?m)^(?=\[)", cluster.config_path.read_text())
    sections = [section for section in sections if cluster.get_address(2) not in section]
    cluster.config_path.write_text("".join(sections))
    _, replica_id = cluster.begin_member_command(
        "add", "--standby", "--zone", 0, cluster.get_address(3)
    )
    if replica_id != 2:
        raise SetupError(f"the new replica has the id {replica_id}")
    if key_path.read_bytes() == removed_key:
        raise ProductFault("the new replica has the removed replica's key")


run_script(run_scenario)
