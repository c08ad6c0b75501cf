"""A consumer resumes after its last record, and a restore has discarded exactly that op. It gets `RolledBackError`, which has
no op at which to continue, instead of `LostHistoryError`. CONTROL=1 restores to one op earlier."""

import shutil

from cluster_fixture import BINARY_DIRECTORY, IS_CONTROL, Cluster, run_reproduction

import vsrlog


def find_fault():
    with Cluster(BINARY_DIRECTORY / "vsrlog", 27400, replica_count=1) as cluster:
        cluster.start_all()
        with vsrlog.LogClient.connect(cluster.config_path) as client:
            positions = [client.append(body) for body in (b"first", b"second", b"third")]
            [record] = client.read_records(positions[-1], 1)
        backup_directory = cluster.work_directory / "backups"
        cluster.run_command("backup", "create", backup_directory, "--replica", 0)
        cluster.stop_all()
        shutil.rmtree(cluster.directory)
        restored_op = record.op - (2 if IS_CONTROL else 1)
        cluster.run_command("restore", backup_directory, cluster.directory, "--to-op", restored_op)
        cluster.start_all()
        with vsrlog.LogClient.connect(cluster.config_path) as client:
            client.append(b"after the restore")
            subscription = client.subscribe(record.position.to_next())
            try:
                return f"the subscription returned {subscription.next_batch()}"
            except vsrlog.LostHistoryError as error:
                return None if error.restored_op == restored_op else repr(error)
            except vsrlog.RolledBackError as error:
                return repr(error)


run_reproduction(find_fault)
