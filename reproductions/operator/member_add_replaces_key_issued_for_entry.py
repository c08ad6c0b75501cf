"""`member add` must not silently replace an unused key that `certificate issue` has created for an entry of cluster.toml.

1. The operator writes the entry of replica 3, issues its files, and provisions its machine with them.
   With CONTROL=1, `member add` writes the entry.
2. `member add` adds the replica, which joins with those files.
3. `certificate renew` "keeps the private keys", so the operator copies only the certificate.
Expected: the replica is ready after a restart.
"""

import shutil

from cluster_support import IS_CONTROL, Cluster, ProductFault, SetupError, run_script

FILE_NAMES = ["replica-3.pem", "replica-3.key"]


def run_scenario(directory):
    cluster = Cluster(directory / "cluster", "vsrlog", 7400)
    machine = directory / "machine"
    (machine / "certificates").mkdir(parents=True)

    def copy_certificate_files(*names):
        for name in names:
            shutil.copy(cluster.directory / "certificates" / name, machine / "certificates")

    cluster.create_files(3, "[storage]\nsegment_size_mib = 2")
    cluster.start_replicas(0, 1, 2)
    cluster.wait_until_ready()
    arguments = ["add", cluster.get_address(3), "--zone", 0, "--standby"]
    if not IS_CONTROL:
        with cluster.config_path.open("a") as file:
            file.write(f'[[replicas]]\naddress = "{cluster.get_address(3)}"\nzone = 0\n')
    cluster.run_checked("certificate", "issue", "--replica", 3)
    copy_certificate_files("authority.pem", *FILE_NAMES)
    process, replica_id = cluster.begin_member_command(*arguments)
    shutil.copy(cluster.config_path, machine)
    cluster.start_replicas(replica_id, config_path=machine / "cluster.toml")
    output = process.communicate(timeout=20)[0]
    if process.returncode != 0:
        raise SetupError(output)

    cluster.run_checked("certificate", "renew")
    copy_certificate_files("replica-3.pem")
    cluster.stop_replicas(replica_id)
    cluster.start_replicas(replica_id, config_path=machine / "cluster.toml")
    if cluster.run_command("status", "--wait-s", 20).returncode != 0:
        raise ProductFault(f"replica 3 does not start: {cluster.read_log(replica_id)[-400:]}")


run_script(run_scenario)
