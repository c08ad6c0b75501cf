"""power-8 in a container, which has no mount of the volume's parent. CONTROL=1 syncs that parent.

Only `syncfs` reaches that parent, so the file system is one that receives this call.
"""

import shlex
import subprocess

from power_cluster import IS_CONTROL, Cluster, ProductFault, run_script, sync_path


def check_container(file_system):
    with Cluster(file_system, "vsrlog", 1) as cluster:
        disk_path = file_system.get_disk_path("replica0")
        source, target = disk_path / "volume", file_system.root / "container"
        cluster.get_data_directory = lambda _: target / "data"
        cluster.initialize_cluster("--in-place")
        target.mkdir()
        source.mkdir()
        if IS_CONTROL:
            sync_path(disk_path)

        mount_point = disk_path if disk_path.is_mount() else disk_path.parent
        commands = [f"mount --bind {source} {target}", f"umount -l {mount_point}"]
        script = shlex.quote(" && ".join([*commands, 'exec "$0" "$@"']))
        binary, launcher = cluster.binary, file_system.root / "launcher"
        launcher.write_text(f'#!/bin/sh\nexec unshare --mount sh -c {script} {binary} "$@"\n')
        launcher.chmod(0o755)
        cluster.binary = launcher
        cluster.start_replicas()
        cluster.binary = binary

        cluster.run_command("bootstrap")
        cluster.run_command("append", "acknowledged")
        cluster.cycle_power()
        if not source.exists():
            raise ProductFault(
                "expected the volume to survive, but it is missing with its acknowledged record"
            )
    return "expected the volume to survive, and it did"


def check_container_with_syncfs(file_system):
    (probe_path := file_system.get_disk_path("probe") / "unsynced").mkdir()
    subprocess.check_call(["sync", "--file-system", probe_path])
    if file_system.list_unsynced("probe"):
        raise RuntimeError("the kernel does not forward syncfs to the file system")
    return check_container(file_system)


if __name__ == "__main__":
    run_script(check_container_with_syncfs, "strict-syncfs")
