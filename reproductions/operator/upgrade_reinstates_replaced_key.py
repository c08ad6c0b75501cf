"""An upgrade from release 0.2.0 must not stop a ready voter that once replaced its key.

1. Replica 2 gets new keys from `certificate issue` within one epoch, which CONTROL=1 omits.
2. It stops, and release 0230f188 removes it.
3. Release 0.2.0 adds it again with its id. It keeps its last key, because `authority.key` is
   absent.
4. The replicas are upgraded.
Expected: all replicas are ready.
"""

import os
import shutil
import time
from pathlib import Path

from cluster_support import IS_CONTROL, Cluster, ProductFault, SetupError, run_script, wait_until

OLD_BINARY = str(Path(os.environ["RELEASES_DIR"]) / "e037aad9" / "vsrlog")
REVOKING_BINARY = str(Path(os.environ["RELEASES_DIR"]) / "0230f188" / "vsrlog")
KEY_RECORD_SIZE = 41
CHECKSUM_SIZE = 32


def list_key_hashes(cluster):
    """Returns the hashes of the keys of replica 2 that replica 0 has saved."""
    path = cluster.directory / "replica-0" / "replica-keys"
    data = path.read_bytes()[CHECKSUM_SIZE:] if path.exists() else b""
    offsets = range(0, len(data), KEY_RECORD_SIZE)
    return {data[offset + 1 : offset + 33] for offset in offsets if data[offset] == 2}


def replace_key(cluster):
    """Replaces the key of replica 2, and returns whether an earlier key has a higher hash."""
    earlier_hashes = list_key_hashes(cluster)
    for path in (cluster.directory / "certificates").glob("replica-2.*"):
        path.unlink()
    cluster.run_checked("certificate", "issue", "--replica", 2)
    new_hashes = wait_until(lambda: list_key_hashes(cluster) - earlier_hashes, 30)
    if not new_hashes:
        raise SetupError("replica 0 has not saved the new key")
    return max(new_hashes) < max(earlier_hashes)


def run_scenario(directory):
    cluster = Cluster(directory / "cluster", "vsrlog", 7400)
    cluster.binary = REVOKING_BINARY
    cluster.create_files(3)
    first_config = cluster.config_path.read_text()
    cluster.start_replicas(0, 1, 2)
    cluster.wait_until_ready()
    if not wait_until(lambda: list_key_hashes(cluster), 30):
        raise SetupError("replica 0 has not saved the first key")
    # One replacement has a probability of 50% to give the order of hashes that shows the fault.
    while not IS_CONTROL and not replace_key(cluster):
        pass
    (cluster.directory / "certificates" / "authority.key").unlink()
    time.sleep(2)
    cluster.stop_replicas(2)
    cluster.run_checked(
        "member", "remove", 2, "--allow-single-point-of-failure", "--allow-history-loss"
    )
    cluster.stop_replicas()
    shutil.rmtree(cluster.directory / "replica-2")

    cluster.binary = OLD_BINARY
    cluster.start_replicas(0, 1)
    cluster.wait_until_ready()
    cluster.config_path.write_text(first_config)
    cluster.complete_member_command("add", cluster.get_address(2), "--zone", 2)
    cluster.wait_until_ready()

    cluster.stop_replicas()
    cluster.use_current_release()
    cluster.start_replicas(0, 1, 2)
    result = cluster.run_command("status", "--wait-s", 20)
    if result.returncode != 0:
        raise ProductFault(f"after the upgrade: {result.stderr}")


run_script(run_scenario)
