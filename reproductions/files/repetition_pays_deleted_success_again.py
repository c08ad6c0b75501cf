#!/usr/bin/env python3
"""After `reset-time` and `delete-history`, a repetition of an unchanged file pays a row again. No commands overlap.

A corrected row succeeds in the second attempt, while its unused id of the first attempt returns to the id window.
Once that success is deleted, the import submits the unused id. CONTROL=1 leaves out the wrong time.
"""

from files_support import IS_CONTROL, Ledger, report_failure, run_reproduction


def main():
    ledger = Ledger([1, 2, 3])
    options = ["--name", "payroll", "--decimals", 0, "--control-sum", 100]
    ledger.import_text("transfers", "from,to,amount\n1,22,100\n", *options)
    ledger.move_time(0 if IS_CONTROL else 3 * 86400)
    ledger.run_checked("transfer", "--from", 1, "--to", 3, "--amount", 1)
    ledger.move_time(0)
    text = "from,to,amount\n1,2,100\n"
    ledger.import_text("transfers", text, *options)
    ledger.run_checked(
        "delete-history",
        "--before-op",
        ledger.read_rows("transfer", "--from", 1, "--to", 3, "--amount", 1)[0]["op"],
    )
    result = ledger.import_text("transfers", text, *options)
    [balance] = ledger.get_balances(2)
    message = f"expected at most one payment of 100; exit code {result.returncode}, and the payee has {balance}"
    if balance > 100:
        report_failure(message)
    return message


run_reproduction(main)
