"""A numeric `unique_reference` that a program has reformatted must be refused or recognized, and not paid again.

Monday's file pays the invoice 4711. Tuesday's file repeats that invoice as `4711.0`, which is how pandas writes a column of
integers that has an empty cell. Expected: the invoice is paid once. REFERENCE selects another notation, such as `"4,711"`.
CONTROL=1 writes `4711`.
"""

import os

from files_support import IS_CONTROL, Ledger, check_success, report_failure, run_reproduction

HEADER = "from,to,amount,unique_reference\n"
REFERENCE = "4711" if IS_CONTROL else os.environ.get("REFERENCE", "4711.0")


def main():
    ledger = Ledger([1, 2, 3])
    check_success(ledger.import_text("transfers", f"{HEADER}1,2,500,4711\n", "--name", "monday"))
    ledger.import_text("transfers", f"{HEADER}1,2,500,{REFERENCE}\n1,3,70,\n", "--name", "tuesday")
    [balance] = ledger.get_balances(2)
    if balance != 500:
        report_failure(f"account 2 has received {balance} for the invoice 4711, expected 500")
    return "the invoice was paid once"


run_reproduction(main)
