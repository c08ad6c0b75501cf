"""Two running, verified voters of three must continue, also if one has missed the reuse of an id.

1. Under release 0.2.0, 12 replacements use up all ids, so the voters are 12, 13 and 14. The
   cluster is then upgraded.
   With CONTROL=1, the current release performs those replacements.
2. Replica 14 is cut off by a firewall, and keeps running.
3. `member replace 12` succeeds, and reuses the id 0. All replicas share the updated cluster.toml.
4. Replica 13 crashes, and 3 s later the firewall rule is removed.
Expected: replicas 0 and 14 commit an append within 30 s.

It runs in a network namespace of its own, and requires root and nft.
"""

import os
import shutil
import subprocess
import sys
import time
from pathlib import Path

from cluster_support import IS_CONTROL, Cluster, ProductFault, SetupError, run_script

OLD_BINARY = str(Path(os.environ["RELEASES_DIR"]) / "e037aad9" / "vsrlog")


def run_nft(commands):
    subprocess.run(["nft", "-f", "-"], input=commands, text=True, check=True)


def replace_replica(cluster, old_id):
    new_id = cluster.complete_member_command("replace", old_id, cluster.get_address(old_id + 3))
    cluster.kill_replicas(old_id)
    shutil.rmtree(cluster.directory / f"replica-{old_id}")
    return new_id


def run_scenario(directory):
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    cluster = Cluster(directory / "cluster", "vsrlog", 7400)
    if not IS_CONTROL:
        cluster.binary = OLD_BINARY
    cluster.create_files(3, "[storage]\nsegment_size_mib = 2\ncheckpoint_interval_mib = 1")
    cluster.start_replicas(0, 1, 2)
    cluster.wait_until_ready()
    cluster.run_checked("append", "first")
    for replica_id in range(12):
        replace_replica(cluster, replica_id)
    cluster.stop_replicas()
    cluster.use_current_release()
    cluster.start_replicas(12, 13, 14)
    cluster.wait_until_ready()

    port = cluster.base_port + 14
    run_nft(
        f"table inet partition {{ chain input {{ type filter hook input priority 0; "
        f"udp dport {port} drop; udp sport {port} drop; }}; }}"
    )
    if replace_replica(cluster, 12) != 0:
        raise SetupError("`member replace` has not reused the id 0")
    cluster.kill_replicas(13)
    time.sleep(3)
    run_nft("delete table inet partition")
    result = cluster.run_command("append", "second", "--timeout-ms", 30_000)
    if result.returncode != 0:
        status = cluster.run_command("status")
        raise ProductFault(
            f"nothing commits 30 s after the partition ended\n{result.stderr}{status.stdout}"
            f"{status.stderr}{cluster.read_log(14)[-1000:]}"
        )


if os.readlink("/proc/self/ns/net") == os.readlink(f"/proc/{os.getppid()}/ns/net"):
    os.execvp("unshare", ["unshare", "--net", sys.executable, *sys.argv])
run_script(run_scenario)
