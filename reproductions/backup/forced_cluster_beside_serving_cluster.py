"""`force-new-cluster` must refuse while the old cluster serves, also if its replicas refuse the caller.


1. Three replicas run, and replica 2's machine has a copy of the configuration and the certificates.
2. The authority is rotated, and that copy is not updated. CONTROL=1 leaves out the rotation.
3. Replica 2 is stopped. The other two keep serving.
4. `force-new-cluster` runs with that copy and replica 2's directory, and with the op that it asks for.

Expected: it creates nothing, because replicas 0 and 1 answer its handshakes.
"""

import re
import shutil
import signal
import time

from support import IS_CONTROL, Cluster, ProductFault, get_base_port, join_path, run_test


def test():
    cluster = (
        Cluster("cluster")
        .create(3, get_base_port(25250), toml="[storage]\nsegment_size_mib = 4")
        .start_replicas(range(3))
    )
    cluster.append_records(["before"])
    machine = Cluster("machine")
    shutil.copytree(
        cluster.directory, machine.directory, ignore=shutil.ignore_patterns("replica-?")
    )
    for step in () if IS_CONTROL else ("add-authority", "renew", "remove-old-authority"):
        cluster.run_command("certificate", step)
        time.sleep(2.5)
    cluster.stop_replicas([2], signal.SIGTERM)
    machine.run_command("status", check=False, echo=True)
    arguments = [
        "force-new-cluster",
        join_path("forced"),
        "--data-directory",
        cluster.get_data_directory(2),
    ]
    result = machine.run_command(*arguments, check=False, echo=True)
    if match := re.search(r"--accept-loss-after-op (\d+)", result.stderr):
        result = machine.run_command(
            *arguments, "--accept-loss-after-op", match[1], check=False, echo=True
        )
    cluster.append_records(["after"], echo=True)
    if result.returncode == 0:
        raise ProductFault("a new cluster was created while the old one commits")


run_test(test)
