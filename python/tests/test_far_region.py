"""A running client continues after a failover to the far region."""

import itertools
import subprocess

import pytest
from clusters import wait_until

from vsrlog import Error, RolledBackError
from vsrlog.ledger import Account, LedgerClient, Transfer, generate_transfer_id

MAIN_REGION, FAR_REGION = [0, 1, 2], [3, 4, 5]


def test_client_continues_and_a_consumer_of_a_lost_transfer_gets_an_error(create_cluster):
    cluster = create_cluster("fernhollow", 6).start_replicas()

    def run_command(*arguments, check=True):
        options = [f"--config={cluster.config_path}", "--timeout-ms=120000"]
        return subprocess.run([cluster.executable, *map(str, arguments), *options], check=check)

    def submit_transfer(transfer):
        try:
            return ledger.create_transfers([transfer])
        except Error as error:
            assert "session" in str(error)
            return ledger.create_transfers([transfer])

    kept, lost, new = (Transfer(generate_transfer_id(), 1, 2, 10**n, ledger=1) for n in range(3))
    run_command("member", "demote", *FAR_REGION, "--allow-fewer-copies")
    run_command("far-region", "attach", *FAR_REGION, "--max-lag-ops=0")
    with cluster.connect_client(LedgerClient) as ledger:
        ledger.create_accounts([Account(1, ledger=1), Account(2, ledger=1)])
        ledger.create_transfers([kept])
        # A detachment of which the standbys never learn loses ops without any dependence on timing.
        for replica in FAR_REGION:
            cluster.kill_replica(replica)
        run_command("far-region", "detach")
        ledger.create_transfers([lost])
        kept_row, lost_row = itertools.islice(ledger.export_transfers(1), 2)
        cluster.kill_replicas()
        for replica in FAR_REGION:
            cluster.start_replica(replica)

        wait_until(
            "a failover succeeds", lambda: not run_command("failover", check=False).returncode
        )

        assert not submit_transfer(new).failures
        assert ledger.lookup_accounts([2]).results[0].balance == 101
        assert next(ledger.export_transfers(kept_row.position.to_next())).transfer.id == new.id
        with pytest.raises(RolledBackError, match="failover"):
            next(ledger.export_transfers(lost_row.position.to_next()))
