#!/usr/bin/env python3
"""An unknown column gets only a note. A `currency` of JPY is paid in ledger 1, and `unique_ref` enforces no uniqueness.

CONTROL=1 uses the documented columns `ledger` and `unique_reference`.
"""

from files_support import IS_CONTROL, Ledger, report_failure, run_reproduction


def main():
    ledger = Ledger([1, 2, 3])
    options = ["--decimals", 0, "--control-sum", 5000]
    text = (
        "from,to,amount,ledger\n1,2,5000,392\n"
        if IS_CONTROL
        else "from,to,amount,currency\n1,2,5000,JPY\n"
    )
    ledger.import_text("transfers", text, "--name", "yen", *options)
    column = "unique_reference" if IS_CONTROL else "unique_ref"
    for name in ["morning", "evening"]:
        ledger.import_text(
            "transfers", f"from,to,amount,{column}\n1,3,5000,INV-7\n", "--name", name, *options
        )
    yen_balance, invoice_balance = ledger.get_balances(2, 3)
    message = f"expected no payment of JPY in ledger 1, and at most 5000 for INV-7; the import paid {yen_balance} and {invoice_balance}"
    if yen_balance != 0 or invoice_balance > 5000:
        report_failure(message)
    return message


run_reproduction(main)
