"""Two running, verified voters of three must continue, also if one has missed a replacement.

1. Replica 2 of three is cut off by a firewall, and keeps running.
2. `member replace 0` succeeds, so the voters are 1, 2 and 3. All replicas share the updated cluster.toml.
   CONTROL=1 cuts replica 2 off after the replacement.
3. Replica 1 crashes, and 3 s later the firewall rule is removed.
Expected: replicas 2 and 3 commit an append within 60 s.

It runs in a network namespace of its own, and requires root and nft.
"""

import os
import subprocess
import sys
import time

from cluster_support import IS_CONTROL, Cluster, ProductFault, run_script


def run_nft(commands):
    subprocess.run(["nft", "-f", "-"], input=commands, text=True, check=True)


def run_scenario(work_directory):
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    cluster = Cluster(work_directory / "cluster", "vsrlog", 25500)
    cluster.create_files(3)
    cluster.start_replicas(0, 1, 2)
    cluster.wait_until_ready()
    cluster.run_checked("append", "first")
    if IS_CONTROL:
        cluster.complete_member_command("replace", 0, cluster.get_address(3))
        cluster.wait_until_ready()
    port = cluster.base_port + 2
    run_nft(
        f"table inet partition {{ chain input {{ type filter hook input priority 0; udp dport {port} drop; udp sport {port} drop; }}; }}"
    )
    if not IS_CONTROL:
        cluster.complete_member_command("replace", 0, cluster.get_address(3))
    cluster.kill_replicas(0, 1)
    time.sleep(3)
    run_nft("delete table inet partition")
    result = cluster.run_command("append", "second", "--timeout-ms", 60_000)
    if result.returncode != 0:
        status = cluster.run_command("status")
        raise ProductFault(
            f"nothing commits 60 s after the partition ended\n{result.stderr}{status.stdout}{status.stderr}"
        )


if os.readlink("/proc/self/ns/net") == os.readlink(f"/proc/{os.getppid()}/ns/net"):
    os.execvp("unshare", ["unshare", "--net", sys.executable, *sys.argv])
run_script(run_scenario)
