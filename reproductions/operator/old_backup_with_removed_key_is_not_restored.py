"""A backup of 0.1.0 must be restorable after the documented upgrade.

1. A cluster of 0.1.0 sets the documented key `protocol.relays_in_zones`, and takes a backup. CONTROL=1 omits it.
2. The operator deletes the key from cluster.toml, as CHANGELOG.md says, and installs the new binary.
Expected: `restore` creates a cluster that has the record.
"""

from cluster_support import IS_CONTROL, Cluster, ProductFault, run_script

SETTING = "relays_in_zones = true"


def run_scenario(work_directory):
    cluster = Cluster(work_directory / "cluster", "vsrlog", 25580, is_old=True)
    cluster.create_files(1, "" if IS_CONTROL else f"[protocol]\n{SETTING}")
    cluster.start_replicas(0)
    cluster.wait_until_ready()
    cluster.run_checked("append", "record")
    cluster.run_checked("backup", "create", work_directory / "backups", "--replica", 0)
    cluster.stop_replicas()
    cluster.config_path.write_text(cluster.config_path.read_text().replace(SETTING, ""))
    cluster.use_current_release()
    result = cluster.run_command("restore", work_directory / "backups", work_directory / "restored")
    if result.returncode != 0:
        raise ProductFault(f"restore fails: {result.stderr[:300]}")
    restored = Cluster(work_directory / "restored", "vsrlog", 25580)
    restored.start_replicas(0)
    if (output := restored.run_checked("tail")) != "record\n":
        raise ProductFault(f"the restored log has {output!r}")


run_script(run_scenario)
