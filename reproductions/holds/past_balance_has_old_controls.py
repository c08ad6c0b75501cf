"""A past balance has controls that a confirmed update replaced before the call, although they are documented as current.

One client freezes and unfreezes an account. After each reply, another client reads that account at an earlier op. No fault is
injected. With CONTROL=1, the read has no `at_op`.
"""

from holds_support import (
    IS_CONTROL,
    STORAGE_SETTINGS,
    Cluster,
    connect_client,
    report_failure,
    run_reproduction,
)

UPDATE_COUNT = 2000


def main():
    from vsrlog.ledger import DEBITS_FROZEN, Account, AccountUpdate

    cluster = Cluster(7400, STORAGE_SETTINGS, replica_count=6)
    cluster.start_replicas()
    writer, readers = connect_client(cluster), [connect_client(cluster) for _ in range(6)]
    op, stale_count = writer.create_accounts([Account(1, 1)]).op, 0
    for version in range(UPDATE_COUNT):
        flags = 0 if version % 2 else DEBITS_FROZEN
        assert not writer.update_accounts([AccountUpdate(1, version, flags)]).failures
        state = (
            readers[version % 6].lookup_accounts([1], at_op=None if IS_CONTROL else op).results[0]
        )
        stale_count += (state.version, state.control_flags) != (version + 1, flags)
    message = f"expected the controls of the latest confirmed update; {stale_count} of {UPDATE_COUNT} reads had earlier controls"
    if stale_count:
        report_failure(message)
    return message


run_reproduction(main)
