"""Submits four transfers as bytes in the layout FULL_TRANSFER_DTYPE, as docs/python.md allows.

The first is a hold with a timeout and a reference. CONTROL=1 passes the array instead of its bytes.
"""

from support import BINARY_DIRECTORY, IS_CONTROL, Cluster, run_check


def check_transfers():
    import numpy as np

    import vsrlog
    from vsrlog.ledger import (
        FULL_TRANSFER_DTYPE,
        PENDING,
        Account,
        LedgerClient,
        assign_transfer_ids,
    )

    with Cluster(BINARY_DIRECTORY / "fernhollow", 27100) as cluster:
        cluster.start_all()
        with LedgerClient.connect(cluster.config_path) as ledger:
            ledger.create_accounts([Account(id=1, ledger=1), Account(id=2, ledger=1)])
            transfers = np.zeros(4, FULL_TRANSFER_DTYPE)
            assign_transfer_ids(transfers)
            transfers["debit_account_id_low"], transfers["credit_account_id_low"] = 1, 2
            transfers["amount"], transfers["ledger"], transfers["value_date"] = 100, 1, 20270109
            transfers["reference_low"] = [11, 12, 13, 14]
            transfers["flags"][0], transfers["timeout_s"][0] = PENDING, 3600
            ids = [int(item["id_high"]) << 64 | int(item["id_low"]) for item in transfers]
            try:
                reply = ledger.create_transfers(transfers if IS_CONTROL else transfers.tobytes())
            except (TypeError, ValueError, vsrlog.InvalidRequestError) as error:
                return ledger.get_summary().transfer_count == 0, f"refused: {error}"
            stored = ledger.lookup_transfers(ids).results[0].transfer
            repeated = ledger.create_transfers(transfers)
            is_correct = len(reply.results) == 4 and not reply.failures and stored.timeout_s == 3600
            return is_correct, (
                f"results {[result.name for result in reply.results]}; the hold has timeout_s {stored.timeout_s}, reference "
                f"{stored.reference} and value_date {stored.value_date}; a retry as an array gets {repeated.results[0].name}"
            )


run_check(
    "4 results and a hold with timeout_s 3600 and reference 11, or a refusal", check_transfers
)
