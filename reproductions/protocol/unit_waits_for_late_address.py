"""A replica under deploy/vsrlog@.service must serve although its address is assigned 8 s after the boot.

A private `systemd --user` runs the unit, without the settings that need the system's manager.
CONTROL=1 assigns the address after 2 s. Needs systemd and cgroup v2.
"""

import os
import re
import subprocess
import tempfile
import time
from pathlib import Path

from support import (
    BINARY_DIRECTORY,
    IS_CONTROL,
    Cluster,
    ProductFault,
    join_path,
    run_test,
    wait_until,
)

UNIT_PATH = Path(__file__).parents[2] / "deploy/vsrlog@.service"
SYSTEM_SETTINGS = r"(?m)^(User|StateDirectory|EnvironmentFile|Capability|Private|Protect)\w*=.*\n"
ADDRESS = "192.0.2.10"
MANAGER_SCRIPT = """
    mount -t tmpfs tmpfs /run
    mkdir -p /run/systemd/system /run/user
    mount -t cgroup2 cgroup2 /sys/fs/cgroup
    env -i HOME=/run/user XDG_RUNTIME_DIR=/run/user SYSTEMD_UNIT_PATH="$1" \
        SYSTEMD_GENERATOR_PATH=/run/user/none SYSTEMD_ENVIRONMENT_GENERATOR_PATH=/run/user/none \
        /lib/systemd/systemd --user --log-target=console
    exit
"""


def write_units(cluster: Cluster, log_path: Path) -> Path:
    unit = re.sub(SYSTEM_SETTINGS, "", UNIT_PATH.read_text())
    unit = unit.replace("/usr/local/bin", BINARY_DIRECTORY)
    unit = unit.replace("/var/lib/vsrlog", cluster.directory)
    unit = unit.replace("[Service]\n", f"[Service]\nStandardError=append:{log_path}\n")
    unit_directory = Path(join_path("units"))
    unit_directory.mkdir()
    (unit_directory / UNIT_PATH.name).write_text(unit)
    (unit_directory / "basic.target").write_text("[Unit]\n")
    (unit_directory / "default.target").write_text("[Unit]\nWants=vsrlog@0.service\n")
    return unit_directory


def create_cgroup() -> Path:
    [mount_point, *_] = re.findall(r"(\S+) cgroup2 rw", Path("/proc/mounts").read_text())
    [own_cgroup] = re.findall(r"(?m)^0::(.*)$", Path("/proc/self/cgroup").read_text())
    return Path(tempfile.mkdtemp(prefix="vsrlog-test-", dir=mount_point + own_cgroup))


def remove_cgroup(cgroup: Path) -> None:
    wait_until(lambda: "populated 0" in (cgroup / "cgroup.events").read_text(), 10)
    for directory, _, _ in os.walk(cgroup, topdown=False):
        os.rmdir(directory)


def check_late_address() -> None:
    cluster = Cluster()
    cluster.run_command("init", cluster.directory, "--replica", f"{ADDRESS}:7400")
    log_path = Path(join_path("replica.log"))
    unit_directory, cgroup = write_units(cluster, log_path), create_cgroup()
    command = ["sh", "-c", f'echo $$ > {cgroup}/cgroup.procs && exec "$@"', "sh"]
    command += ["unshare", "--mount", "--pid", "--cgroup", "--fork", "--kill-child", "--mount-proc"]
    manager = subprocess.Popen([*command, "sh", "-ec", MANAGER_SCRIPT, "sh", unit_directory])
    try:
        wait_until(log_path.exists, 15, "systemd has not started the unit")
        time.sleep(2 if IS_CONTROL else 8)
        subprocess.run(["ip", "address", "add", f"{ADDRESS}/32", "dev", "lo"], check=True)
        if cluster.run_command("status", "--wait-s", 20, check=False).returncode != 0:
            print(log_path.read_text())
            raise ProductFault("the replica is down 20 s after its address was assigned")
    finally:
        manager.kill()
        manager.wait()
        remove_cgroup(cgroup)


run_test(check_late_address)
