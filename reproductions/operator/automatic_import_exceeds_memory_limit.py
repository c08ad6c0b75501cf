"""The automatic import after an upgrade from 0.1.0 must fit the replica's memory limit.

1. One ledger replica of 0.1.0 runs in a control group with MEMORY_LIMIT_MIB, which exceeds the sizing of docs/ledger.md.
   It commits 16 million transfers two days ago, and one today, so the earlier ids have left the id window.
2. It gets SIGTERM, and the current binary starts in the same control group. It can read operator.key.
3. The script restarts it after each exit, as a supervisor does.

Expected: the replica does not exit, and `import-log` completes what it leaves.
With CONTROL=1, it cannot read operator.key, and the operator runs `import-log`.
Requires root, the version 1 memory controller, and 2 GB of disk under $TMPDIR, which must not be tmpfs.
"""

import os
import re
import time
from pathlib import Path

from cluster_support import (
    IS_CONTROL,
    Cluster,
    ProductFault,
    SetupError,
    create_clock_environment,
    run_script,
    wait_until,
)

MEMORY_LIMIT_MIB = int(os.environ.get("MEMORY_LIMIT_MIB", 1024))
START_COUNT, TIMEOUT_S = int(os.environ.get("START_COUNT", 3)), 240
SETTINGS = "[storage]\nlog_retention_mib = 1024\ncheckpoint_interval_mib = 64"
SCENARIO = """duration_s = 40
warmup_s = 0
[load]
accounts = 100_000
transfers_per_s = 400_000
batch_sizes = [[8000, 8000, 1]]
clients = 2
"""


def create_memory_group(name):
    """Returns the path of a new child of this process's control group."""
    match = re.search(r"^\d+:memory:(.*)$", Path("/proc/self/cgroup").read_text(), re.M)
    if not match:
        raise SetupError("the version 1 cgroup controller memory is not mounted")
    group = Path(f"/sys/fs/cgroup/memory{match[1]}") / f"vsrlog-test-{name}"
    group.mkdir()
    (group / "memory.limit_in_bytes").write_text(str(MEMORY_LIMIT_MIB << 20))
    return group


def start_limited_replica(cluster, group, config_path=None):
    with (cluster.directory / "replica-0.log").open("a") as log_file:
        cluster.replicas[0] = cluster.spawn_command(
            "start",
            "--replica",
            0,
            config_path=config_path,
            stdout=log_file,
            preexec_fn=lambda: (group / "cgroup.procs").write_text("0"),
        )
    return cluster.replicas[0]


def run_old_release(cluster, group, work_directory):
    cluster.environment = create_clock_environment(work_directory, -2 * 86_400)
    cluster.create_files(1, SETTINGS)
    start_limited_replica(cluster, group)
    cluster.wait_until_ready()
    scenario_path = work_directory / "load.toml"
    scenario_path.write_text(SCENARIO)
    arguments = ["bench", scenario_path, "--config", cluster.config_path, "--answers-only"]
    print(cluster.run_checked(*arguments, timeout_s=240).strip().splitlines()[-1])
    cluster.stop_replicas()
    cluster.environment = {}
    # The short interval stands for a day's further requests.
    config_text = cluster.config_path.read_text()
    short_interval = "[protocol]\ncheckpoint_interval_bytes = 4096"
    cluster.config_path.write_text(
        config_text.replace("checkpoint_interval_mib = 64", short_interval)
    )
    start_limited_replica(cluster, group)
    cluster.wait_until_ready()
    for account_id in [1, 2]:
        cluster.run_checked("create-account", account_id)
    arguments = ["transfer", "--from", 1, "--to", 2, "--amount", 1]
    cluster.run_checked(*arguments)
    last_op = cluster.get_status()["commit"]

    def has_later_checkpoint():
        cluster.run_checked(*arguments)
        return cluster.list_replica_statuses()[0]["checkpoint"]["head"]["op"] > last_op

    if not wait_until(has_later_checkpoint, 30):
        raise SetupError(f"release 0.1.0 has saved no checkpoint after op {last_op}")
    cluster.config_path.write_text(config_text)
    if cluster.stop_replicas() != [0]:
        raise SetupError("release 0.1.0 has not survived in the control group")


def has_import_ended(cluster):
    return re.search("is imported|run `fernhollow import-log`", cluster.read_log(0))


def upgrade_replica(cluster, group):
    cluster.use_current_release()
    if IS_CONTROL:
        config_path = cluster.directory / "replica.toml"
        config_path.write_text(cluster.config_path.read_text().replace("operator.key", "absent"))
        start_limited_replica(cluster, group, config_path)
        cluster.wait_until_ready()
        print(cluster.run_checked("import-log", timeout_s=240).strip())
        if cluster.stop_replicas() != [0]:
            raise ProductFault("the replica has exited")
        return
    exit_codes = []
    while len(exit_codes) < START_COUNT:
        process, start_time = start_limited_replica(cluster, group), time.monotonic()
        wait_until(lambda: cluster.replicas[0].poll() or has_import_ended(cluster), TIMEOUT_S)
        print(f"exit code {process.poll()} after {time.monotonic() - start_time:.0f} s")
        if process.poll() is None:
            print(re.search(r"VmHWM.*", Path(f"/proc/{process.pid}/status").read_text())[0])
            break
        exit_codes.append(process.returncode)
    if exit_codes:
        print(re.search(r"oom_kill \d+", (group / "memory.oom_control").read_text())[0])
        raise ProductFault(f"the upgraded replica has exited with {exit_codes}")
    print(cluster.run_checked("import-log", timeout_s=240).strip())
    if cluster.stop_replicas() != [0]:
        raise ProductFault("the replica has exited during `import-log`")


def run_scenario(work_directory):
    cluster = Cluster(work_directory / "cluster", "fernhollow", 7400, is_old=True)
    group = create_memory_group(work_directory.name)
    try:
        run_old_release(cluster, group, work_directory)
        upgrade_replica(cluster, group)
    finally:
        cluster.kill_replicas()
        group.rmdir()


run_script(run_scenario)
