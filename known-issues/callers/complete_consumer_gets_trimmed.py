"""A consumer that has every record cannot resume at `to_next()`. Control: the next op."""

from cluster_fixture import BINARY_DIRECTORY, IS_CONTROL, Cluster, run_reproduction

import vsrlog


def find_fault():
    with Cluster(BINARY_DIRECTORY / "vsrlog", 7400) as cluster:
        cluster.start_all()
        with vsrlog.LogClient.connect(cluster.config_path, operator=True) as log:
            consumed = next(log.subscribe(log.append(b"consumed")))
            log.trim(consumed.op + 1)
            log.append(b"new")
            position = vsrlog.Position(consumed.op, consumed.item_index + 1)
            try:
                record = next(log.subscribe(consumed.op + 1 if IS_CONTROL else position))
            except vsrlog.TrimmedError as error:
                return f"no record from {position} on was removed, but: {error}"
            if record.body != b"new":
                return f"the subscription returned {record}"


run_reproduction(find_fault)
