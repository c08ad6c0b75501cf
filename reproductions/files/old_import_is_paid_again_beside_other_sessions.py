"""Release 0.2.0 pays a file while the clocks are 5 minutes ahead. After `reset-time` and the upgrade, a repetition of
the unchanged file pays every row again if another client opens or closes a session during the repetition.
CONTROL=1 omits the other clients, which run `fernhollow transfer` between other accounts."""

import threading

from files_support import IS_CONTROL, check_success, report_failure, run_reproduction
from upgrade_support import OldLedger

OFFSET_S = 300
OTHER_CLIENT_COUNT = 2
REPETITION_COUNT = 100
TEXT = "from,to,amount\n1,2,100\n1,3,200\n"


def submit_transfers_until(ledger, stop_event):
    while not stop_event.is_set():
        ledger.run_command("transfer", "--from", 4, "--to", 5, "--amount", 1)


def main():
    ledger = OldLedger([1, 2, 3, 4, 5], replica_count=3)
    ledger.move_time(OFFSET_S)
    check_success(ledger.import_text("transfers", TEXT, "--name", "payroll"))
    ledger.move_time(0)
    ledger.upgrade_replicas()
    assert ledger.get_balances(2, 3) == [100, 200]
    stop_event = threading.Event()
    for _ in range(0 if IS_CONTROL else OTHER_CLIENT_COUNT):
        threading.Thread(
            target=submit_transfers_until, args=(ledger, stop_event), daemon=True
        ).start()
    try:
        for repetition in range(1, REPETITION_COUNT + 1):
            result = ledger.import_text(
                "transfers", TEXT, "--name", "payroll", "--control-sum", 300
            )
            check_success(result)
            balances = ledger.get_balances(2, 3)
            if balances != [100, 200]:
                report_failure(
                    f"after repetition {repetition}, the balances are {balances} instead of [100, 200]; "
                    f"exit code {result.returncode}"
                )
    finally:
        stop_event.set()
    return f"{REPETITION_COUNT} repetitions paid nothing"


run_reproduction(main)
