#!/usr/bin/env python3
"""A file with only the declined row is reported as imported earlier, with exit code 0, and that row is never paid.

It differs from a paid row only in the ignored column `id`. CONTROL=1 repeats the whole file.
"""

from files_support import IS_CONTROL, Ledger, report_failure, run_reproduction


def main():
    ledger = Ledger([1, 3])
    ledger.run_checked("create-account", 2, "--no-overdraft")
    rows = ["7001,2,3,100\n", "7002,2,3,100\n"]
    for file_rows in [rows, rows if IS_CONTROL else rows[1:]]:
        ledger.run_checked("transfer", "--from", 1, "--to", 2, "--amount", 100)
        result = ledger.import_text(
            "transfers",
            "id,from,to,amount\n" + "".join(file_rows),
            "--name",
            "invoices",
            "--decimals",
            0,
            "--control-sum",
            100 * len(file_rows),
        )
    [balance] = ledger.get_balances(3)
    message = f"expected a refusal or 200 for both invoices; exit code {result.returncode}, and the payee has {balance}"
    if result.returncode == 0 and balance != 200:
        report_failure(message)
    return message


run_reproduction(main)
