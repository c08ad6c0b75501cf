"""A replica of release 0.2.0 has a request in its log, and is killed before its first checkpoint.

The initial state needs no confirmation, so the current `backup create --offline` and `force-new-cluster` must accept
its directory. CONTROL=1 runs the current binary throughout. Needs caveats_services.rs.
"""

import os
import re

from fixture import (
    IS_CONTROL,
    ProductFault,
    SetupError,
    create_service,
    find_base_port,
    join_path,
    run_test,
)


def check_directory() -> str:
    cluster = create_service("balance", FEE="0")
    new_program = cluster.program
    if not IS_CONTROL:
        cluster.program = os.path.join(os.environ["RELEASES_DIR"], "e037aad9", "caveats_services")
    os.environ["EXTRA_TOML"] = "[protocol]\nidle_checkpoint_interval_ms = 86400000"
    cluster.create_files(3).start_replicas(range(3)).wait_until_ready()
    cluster.run_command("submit", 100)
    if (op := cluster.get_checkpoint_op(0)) != 0:
        raise SetupError(f"replica 0 has a checkpoint at op {op}")
    cluster.stop_replicas(range(3))

    cluster.program = new_program
    backup_arguments = ["backup", "create", join_path("backup"), "--replica", 0, "--offline"]
    cluster_arguments = ["force-new-cluster", join_path("new"), "--timeout-ms", 500]
    cluster_arguments += ["--replica-count", 1, "--base-port", find_base_port(1)]
    # One directory is no quorum, which would confirm any checkpoint.
    cluster_arguments += ["--data-directory", cluster.get_data_directory(0)]
    refusal = cluster.run_command(*cluster_arguments, check=False).text
    if not (loss_option := re.search(r"--accept-loss-after-op \d+", refusal)):
        raise SetupError(refusal)
    cluster_arguments += loss_option[0].split()
    results = [
        cluster.run_command(*arguments, check=False)
        for arguments in (backup_arguments, cluster_arguments)
    ]
    if errors := [result.text for result in results if result.returncode != 0]:
        raise ProductFault(f"the commands fail with {errors}")
    return "both commands succeed"


run_test(check_directory, "a backup and a new cluster")
