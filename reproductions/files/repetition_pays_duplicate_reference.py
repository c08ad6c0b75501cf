#!/usr/bin/env python3
"""Repeating an unchanged file pays the row that was declined as a duplicate, once its reference has expired.

The declined row's error advises that repetition. The age of references is 2 s instead of 7 days. CONTROL=1 keeps 7 days.
"""

import time

from files_support import IS_CONTROL, Ledger, report_failure, run_reproduction


def main():
    ledger = Ledger([1, 2])
    if not IS_CONTROL:
        ledger.run_checked("limits", "--reference-age", "2s")
    text = "from,to,unique_reference,amount\n1,2,INV-7,100\n1,2,INV-7,100\n"
    options = ["--name", "invoices", "--decimals", 0, "--control-sum", 200]
    ledger.import_text("transfers", text, *options)
    time.sleep(5)
    result = ledger.import_text("transfers", text, *options)
    [balance] = ledger.get_balances(2)
    message = f"expected at most 100 for INV-7 after a repetition of the unchanged file; exit code {result.returncode}, and the payee has {balance}"
    if balance > 100:
        report_failure(message)
    return message


run_reproduction(main)
