"""`member add` must not silently replace an unused key that `certificate issue` has created for
the new replica.

1. The operator issues the files of replica 3, and provisions its machine with them. With
   CONTROL=1, the operator copies them again after `member add`.
2. `member add` adds the replica, which joins with those files.
3. `certificate renew` "keeps the private keys", so the operator copies only the certificate.
Expected: the replica is ready after a restart.
"""

import shutil

from cluster_support import IS_CONTROL, Cluster, ProductFault, SetupError, run_script


def run_scenario(directory):
    cluster = Cluster(directory / "cluster", "vsrlog", 7400)
    machine = directory / "machine"
    (machine / "certificates").mkdir(parents=True)

    def copy_certificate_files(*names):
        for name in names:
            shutil.copy(cluster.directory / "certificates" / name, machine / "certificates")

    cluster.create_files(3)
    cluster.start_replicas(0, 1, 2)
    cluster.wait_until_ready()
    cluster.run_checked("certificate", "issue", "--replica", 3)
    copy_certificate_files("authority.pem", "replica-3.pem", "replica-3.key")
    process, replica_id = cluster.begin_member_command(
        "add", cluster.get_address(3), "--zone", 0, "--standby"
    )
    if IS_CONTROL:
        copy_certificate_files("replica-3.pem", "replica-3.key")
    shutil.copy(cluster.config_path, machine)
    cluster.start_replicas(replica_id, config_path=machine / "cluster.toml")
    output = process.communicate(timeout=60)[0]
    if process.returncode != 0:
        raise SetupError(output)

    cluster.run_checked("certificate", "renew")
    copy_certificate_files("replica-3.pem")
    cluster.stop_replicas(replica_id)
    cluster.start_replicas(replica_id, config_path=machine / "cluster.toml")
    if cluster.run_command("status", "--wait-s", 20).returncode != 0:
        raise ProductFault(f"replica 3 does not start: {cluster.read_log(replica_id)[-400:]}")


run_script(run_scenario)
