"""An unquoted amount with a comma must not be paid as its first part.
CONTROL=1 quotes the amounts."""

from files_support import IS_CONTROL, Ledger, report_failure, run_reproduction

CASES = [
    ("From,To,Amount,Invoice\n1,3,5.00,77123\n1,2,{}\n", "1,234.56", "", 123456),
    ("From,To,Amount,Reference\n1,3,5,INV-7\n1,2,{}\n", "1,234", ".", 123400),
    ("From,To,Amount,Reference\n1,3,5,INV-7\n1,2,{}\n", "12,50", ",", 1250),
]


def main():
    ledger, failures = Ledger([1, 2, 3]), []
    for index, (text, amount, mark, expected) in enumerate(CASES):
        text = text.format(f'"{amount}",' if IS_CONTROL else amount)
        [balance] = ledger.get_balances(2)
        ledger.import_text(
            "transfers",
            text,
            "--name",
            index,
            "--decimals",
            2,
            *(["--decimal-mark", mark] if mark else []),
        )
        paid = ledger.get_balances(2)[0] - balance
        if paid not in (0, expected):
            failures.append(f"{text!r} paid {paid} instead of {expected}")
    if failures:
        report_failure("; ".join(failures))
    return "no wrong amount was paid"


run_reproduction(main)
