"""`read_records` reports a position that a restore has discarded as `Trimmed`, and not as `LostHistory`.

A consumer has read records that a restore then discards. It returns after the restored cluster has trimmed one of its
own records. A subscription reports `LostHistory`, so that the consumer undoes those records. `read_records` and
`vsrlog read` report only a trim. CONTROL=1 omits the trim.
"""

from log_cluster import IS_CONTROL, Cluster, SetupError, run_reproduction

import vsrlog


def get_outcome(function):
    try:
        return repr(function())
    except vsrlog.Error as error:
        return type(error).__name__


def check_behavior():
    cluster = Cluster.create_cluster(21430)
    cluster.start_replicas()
    backup_directory, restored = (
        cluster.directory.parent / "backups",
        Cluster(cluster.directory.parent / "restored"),
    )
    with vsrlog.LogClient.connect(cluster.config_path) as log:
        log.append(b"kept")
        cluster.run_command("backup", "create", backup_directory, "--replica", 1)
        for number in range(5):
            log.append(b"discarded-%d" % number)
        last = log.read_records(1, 100)[-1]
    position = vsrlog.Position(last.op, last.item_index + 1)
    cluster.stop_replicas()
    cluster.run_command("restore", backup_directory, restored.directory)
    restored.start_replicas()

    log = vsrlog.LogClient.connect(restored.config_path, operator=True)
    log.append(b"new-0")
    second = log.append(b"new-1")
    if not IS_CONTROL:
        log.trim(second.op)
    if (outcome := get_outcome(log.subscribe(position).next_batch)) != "LostHistoryError":
        raise SetupError(f"the subscription gave {outcome}")
    print(
        restored.run_command(
            "read", f"{position.op}.{position.item_index}", "--count", 10, check=False
        ).stderr.strip()
    )
    outcome = get_outcome(lambda: log.read_records(position, 10))
    return (
        outcome == "LostHistoryError",
        f"expected LostHistoryError, as for a subscription; read_records gave {outcome}",
    )


run_reproduction(check_behavior)
