#!/usr/bin/env python3
"""`import balances` books to the column `ID`, although the manual names only `account` for it.

In a database's export, `ID` is the row number, so the balances go to the accounts 1, 2 and 3.
CONTROL=1 names that column `Row`, and the file is refused because it has no column `account`.
"""

from files_support import IS_CONTROL, Ledger, report_failure, run_reproduction


def main():
    ledger = Ledger([1, 2, 3, 1001, 1002, 1003, 9000])
    text = (
        "Row" if IS_CONTROL else "ID"
    ) + ",Account Number,Balance\n1,1001,250.10\n2,1002,90.20\n3,1003,7000.30\n"
    result = ledger.import_text(
        "balances",
        text,
        "--name",
        "migration",
        "--against",
        9000,
        "--decimals",
        2,
        "--control-sum",
        "7340.60",
    )
    balances = ledger.get_balances(1, 2, 3)
    message = f"expected no balance in the accounts 1, 2 and 3; exit code {result.returncode}, and they have {balances}"
    if any(balances):
        report_failure(message)
    return message


run_reproduction(main)
