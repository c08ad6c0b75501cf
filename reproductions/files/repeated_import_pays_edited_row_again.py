#!/usr/bin/env python3
"""Under the same --name and with a correct --control-sum, a paid row is paid again if its date is changed or added,
or if a tool rewrites its reference as a floating-point number.

CONTROL=1 repeats the unchanged files.
"""

from files_support import IS_CONTROL, Ledger, check_success, report_failure, run_reproduction

# The name, the first file and the regenerated file.
CASES = [
    (
        "changed-date",
        "from,to,amount,value_date\n1,2,100.00,2027-01-08\n",
        "from,to,amount,value_date\n1,2,100.00,2027-01-11\n",
    ),
    (
        "added-date",
        "from,to,amount\n1,3,100.00\n",
        "from,to,amount,value_date\n1,3,100.00,2027-01-11\n",
    ),
    (
        "reformatted-reference",
        "from,to,amount,reference\n1,4,100.00,4711\n",
        "from,to,amount,reference\n1,4,100.00,4711.0\n",
    ),
]


def main():
    ledger = Ledger([1, 2, 3, 4])
    for name, first_text, second_text in CASES:
        options = ["--name", name, "--decimals", 2, "--control-sum", "100.00"]
        check_success(ledger.import_text("transfers", first_text, *options))
        ledger.import_text("transfers", first_text if IS_CONTROL else second_text, *options)
    balances = ledger.get_balances(2, 3, 4)
    message = f"expected one payment of 10000 for each account; the balances are {balances}"
    if balances != [10000] * len(CASES):
        report_failure(message)
    return message


run_reproduction(main)
