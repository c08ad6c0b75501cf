#!/usr/bin/env python3
"""`restore --to-op` must keep every record up to that op, or refuse the op.

A cluster with three records is backed up and restored. The restored cluster gets three more, and is backed up.
That backup is restored to the first op that `backup list` prints, and to the op 10 below the fourth record's.

CONTROL=1 restores to the op of the third record.
"""

import re
import sys
from pathlib import Path

import vsrlog

sys.path.append(str(Path(__file__).absolute().parent.parent / "operator"))
from cluster_support import IS_CONTROL, Cluster, ProductFault, run_script


def append_and_back_up(cluster, backup_directory):
    """Returns the ops of three new records."""
    cluster.start_replicas(0, 1, 2)
    cluster.wait_until_ready()
    ops = [
        int(re.search(r"at (\d+)", cluster.run_checked("append", "record"))[1]) for _ in range(3)
    ]
    cluster.run_checked("backup", "create", "--replica", 0, backup_directory)
    cluster.kill_replicas()
    return ops


def count_records(cluster):
    cluster.start_replicas(0, 1, 2)
    cluster.wait_until_ready()
    with vsrlog.LogClient.connect(cluster.config_path) as client:
        client.append(b"end")
        record_count = next(
            index for index, record in enumerate(client.subscribe(1)) if record.body == b"end"
        )
    cluster.kill_replicas()
    return record_count


def run_scenario(directory):
    original, restored = (
        Cluster(directory / name, "vsrlog", 7400) for name in ("original", "restored")
    )
    original.create_files(3)
    ops = append_and_back_up(original, directory / "first-backup")
    original.run_checked("restore", directory / "first-backup", restored.directory)
    ops += append_and_back_up(restored, directory / "second-backup")
    listed_op = int(
        re.search(
            r"(?m)^op (\d+)", restored.run_checked("backup", "list", directory / "second-backup")
        )[1]
    )
    failures = []
    for op in [ops[2]] if IS_CONTROL else [listed_op, ops[3] - 10]:
        cluster = Cluster(directory / f"restored-{op}", "vsrlog", 7400)
        if restored.run_command(
            "restore", directory / "second-backup", cluster.directory, "--to-op", op
        ).returncode:
            if op != ops[3] - 10:
                failures.append(f"op {op} is refused")
            continue
        expected_count, actual_count = (
            sum(record_op <= op for record_op in ops),
            count_records(cluster),
        )
        if actual_count != expected_count:
            failures.append(f"--to-op {op} kept {actual_count} of {expected_count} records")
    if failures:
        raise ProductFault("expected every record up to the op; " + "; ".join(failures))


run_script(run_scenario)
