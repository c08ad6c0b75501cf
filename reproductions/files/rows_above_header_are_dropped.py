#!/usr/bin/env python3
"""Payment rows above the header count as title rows, and are dropped without a note.

`sort payroll.csv`, or an ascending sort of the whole sheet, moves the header below the rows.
CONTROL=1 leaves the header in the first line.
"""

from files_support import IS_CONTROL, Ledger, report_failure, run_reproduction


def main():
    account_ids = range(10, 22)
    ledger = Ledger([1, *account_ids])
    lines = ["from,to,amount\n"] + [f"1,{account_id},2500.50\n" for account_id in account_ids]
    result = ledger.import_text(
        "transfers",
        "".join(lines if IS_CONTROL else sorted(lines)),
        "--name",
        "payroll",
        "--decimals",
        2,
    )
    paid_count = ledger.get_balances(*account_ids).count(250050)
    message = f"expected a refusal or 12 payments; exit code {result.returncode}, {paid_count} payments, and stderr {result.stderr!r}"
    if result.returncode == 0 and paid_count != 12:
        report_failure(message)
    return message


run_reproduction(main)
