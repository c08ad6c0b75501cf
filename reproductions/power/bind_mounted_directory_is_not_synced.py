"""power-3 with another path. The data directory is a bind mount of a new directory, as with `docker run -v`.
Its name is never synced. CONTROL=1 syncs it. It needs the strict file system of power_cluster.py.
"""

import subprocess

from power_cluster import IS_CONTROL, Cluster, ProductFault, run_script, sync_path


def check_bind_mount(file_system):
    with Cluster(file_system, "vsrlog", 1) as cluster:
        source, target = (
            file_system.get_disk_path("replica0") / "volume",
            file_system.root / "container",
        )
        cluster.get_data_directory = lambda _: target / "data"
        cluster.initialize_cluster("--in-place")
        target.mkdir()

        def start_container():
            source.mkdir(exist_ok=True)
            subprocess.check_call(["mount", "--bind", source, target])
            cluster.start_replicas()

        start_container()
        if IS_CONTROL:
            sync_path(source.parent)
        cluster.run_command("bootstrap")
        cluster.run_command("append", "acknowledged")
        cluster.cycle_power()
        subprocess.check_call(["umount", "-l", target])
        if not source.exists():
            raise ProductFault(
                "expected the volume to survive, but it is missing with its acknowledged record"
            )
    return "expected the volume to survive, and it did"


run_script(check_bind_mount)
