"""The replica that has replaced an only voter must serve again after a restart.

1. Start one replica. Run `member replace 0`, and copy `cluster.toml` for the new replica when the
   command says so.
2. Stop replica 0 when the command says so. Restart the new replica with SIGTERM.
Expected: it becomes ready. Requires root.
CONTROL=1 copies `cluster.toml` again before the restart, for which the command does not ask.
"""

import shutil
import signal

from routed_cluster import Cluster, get_address, run_reproduction


def check_restart(is_control):
    with Cluster([0], "[storage]\nsegment_size_mib = 4") as cluster:
        cluster.start_replicas()
        cluster.check_command("append", "first")
        cluster.get_prefix(1)
        cluster.nodes[1] = 1
        command = cluster.start_command("member", "replace", 0, get_address(1))
        assert "Copy these files" in command.stdout.readline()
        copy_path = shutil.copy(cluster.config_path, f"{cluster.config_path}.copy.toml")
        cluster.start_replica(1, config_path=copy_path)
        print(command.communicate(timeout=60)[0])
        assert command.returncode == 0
        cluster.stop_replica(0)
        cluster.check_command("append", "second")
        if is_control:
            shutil.copy(cluster.config_path, copy_path)
        cluster.stop_replica(1, signal.SIGTERM)
        cluster.start_replica(1, config_path=copy_path)
        if not cluster.wait_until_ready(30):
            return f"30 s after the restart, replica 1 is {cluster.get_readiness(1)}"


run_reproduction(check_restart)
