#!/usr/bin/env python3
"""Without --control-sum, a truncated amount, an unquoted 1,234.56 and two stray quotes each import with exit code 0.

CONTROL=1 imports the intact files.
"""

from files_support import IS_CONTROL, Ledger, report_failure, run_reproduction

# The name, the damaged file, the intact file, and the intact file's amounts by account.
CASES = [
    ("truncated", "from,to,amount\n1,2,123", "from,to,amount\n1,2,1234.56\n", {2: 123456}),
    (
        "unquoted",
        "from,to,amount,memo\n1,3,1,234.56\n",
        'from,to,amount,memo\n1,3,"1,234.56",\n',
        {3: 123456},
    ),
    (
        "stray-quotes",
        'from,to,amount,memo\n1,4,10.00,"rent\n1,5,20.00,fee\n1,6,30.00,tax"\n',
        "from,to,amount,memo\n1,4,10.00,rent\n1,5,20.00,fee\n1,6,30.00,tax\n",
        {4: 1000, 5: 2000, 6: 3000},
    ),
]


def main():
    ledger = Ledger(range(1, 7))
    failures = []
    for name, damaged_text, intact_text, amounts in CASES:
        result = ledger.import_text(
            "transfers",
            intact_text if IS_CONTROL else damaged_text,
            "--name",
            name,
            "--decimals",
            2,
        )
        balances, expected = ledger.get_balances(*amounts), list(amounts.values())
        if balances != expected and (result.returncode == 0 or any(balances)):
            failures.append(
                f"{name} paid {balances} instead of {expected} with exit code {result.returncode}"
            )
    if failures:
        report_failure("expected a refusal or the intact file's amounts; " + "; ".join(failures))
    return "expected a refusal or the intact file's amounts; each file got one of them"


run_reproduction(main)
