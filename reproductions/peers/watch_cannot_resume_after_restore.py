"""After a restore, a watch that resumes at the op which `LostHistory` names fails with `LostHistory` again.

CONTROL=1 resumes one op later.
"""

import re
import shutil

from peer_support import IS_CONTROL, Cluster, SetupError, get_example_path, run_reproduction


def check_watch():
    cluster = Cluster(27440, get_example_path("peers_watches"), storage="segment_size_mib = 4")
    cluster.start_replicas()
    backup_directory = cluster.directory.parent / "backups"
    cluster.run_command("set", "web/kept", 1, 3)
    cluster.run_command("backup", "create", backup_directory, "--replica", 0)
    lost_op = int(cluster.run_command("set", "web/lost", 1, 20).stdout.split()[-1])
    cluster.stop_replicas()
    shutil.rmtree(cluster.directory)
    cluster.run_command("restore", backup_directory, cluster.directory)
    cluster.start_replicas()
    expected_op = cluster.run_command("set", "web/last", 1, 1).stdout.strip()
    error = cluster.run_command("watch", "web/", lost_op + 1, check=False).stderr.strip()
    print(error)
    if "not in this cluster's history" not in error:
        raise SetupError(f"expected LostHistory for the discarded position, got {error!r}")
    next_op = max(map(int, re.findall(r"\d+", error))) + IS_CONTROL
    result = cluster.run_command("watch", "web/", next_op, check=False)
    output = (result.stdout + result.stderr).strip()
    return (
        output == expected_op,
        f"expected the event of op {expected_op} from op {next_op}, got {output}",
    )


run_reproduction(check_watch)
