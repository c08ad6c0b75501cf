#!/usr/bin/env python3
"""A file that is cut off in a last column other than `amount` passes a correct --control-sum.

The last row pays another account, or has another reference, and the repetition with the whole file pays it again.
CONTROL=1 imports the whole file twice.
"""

from files_support import IS_CONTROL, Ledger, report_failure, run_reproduction


def main():
    ledger = Ledger([1, 2, 3, 47, 4711])
    for name, text in [
        ("payroll", "amount,from,to\n100.00,1,2\n2500.00,1,4711\n"),
        (
            "invoices",
            "from,to,amount,unique_reference\n1,2,100.00,INV-2027-0041\n1,3,2500.00,INV-2027-0042\n",
        ),
    ]:
        options = ["--name", name, "--decimals", 2, "--control-sum", "2600.00"]
        ledger.import_text("transfers", text if IS_CONTROL else text[:-3], *options)
        ledger.import_text("transfers", text, *options)
    unlisted_balance, invoice_balance = ledger.get_balances(47, 3)
    message = (
        f"expected 0 in account 47, which the whole file does not name, and at most 250000 in account 3; "
        f"they have {unlisted_balance} and {invoice_balance}"
    )
    if unlisted_balance != 0 or invoice_balance > 250000:
        report_failure(message)
    return message


run_reproduction(main)
