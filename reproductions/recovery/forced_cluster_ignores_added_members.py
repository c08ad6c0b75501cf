"""`force-new-cluster` must refuse while members that the data directory names are serving.

All settings are the defaults.

1. Replicas 0 and 1 of three are replaced. The machine of replica 2 keeps the earlier cluster.toml, with
   which that replica runs and restarts. With CONTROL=1 it has the current file.
2. Replica 2 is stopped, so `status` there reports that no replica answers. Replicas 3 and 4 serve.
3. The operator runs `force-new-cluster` there, and again with the option that it names.

Expected: no cluster is created.
"""

import os
import re
import shutil
import signal

from support import (
    IS_CONTROL,
    Cluster,
    ProductFault,
    SetupError,
    complete_member_command,
    get_base_port,
    join_path,
    run_program,
    run_test,
)


def test():
    port = get_base_port(27090)
    cluster = Cluster("cluster").create(3, port).start_replicas(range(3))
    earlier_path = shutil.copy(cluster.config_path, os.path.join(cluster.directory, "earlier.toml"))
    for replica in (0, 1):
        if (
            complete_member_command(cluster, "replace", replica, f"127.0.0.1:{port + 3 + replica}")
            is None
        ):
            raise SetupError("the replacement failed")
        cluster.stop_replicas([replica])
    cluster.append_records(["first"])
    cluster.stop_replicas([2], signal.SIGTERM)
    arguments = [
        "force-new-cluster",
        join_path("forced"),
        "--data-directory",
        cluster.get_data_directory(2),
    ]
    arguments += ["--config", cluster.config_path if IS_CONTROL else earlier_path]
    result = run_program("vsrlog", *arguments, check=False, echo=True)
    if match := re.search(r"--accept-loss-after-op (\d+)", result.text):
        result = run_program(
            "vsrlog", *arguments, "--accept-loss-after-op", match[1], check=False, echo=True
        )
    cluster.run_command("append", "second", echo=True)
    if result.returncode == 0:
        raise ProductFault("a second cluster was created while the first one commits")


run_test(test)
