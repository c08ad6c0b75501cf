"""An unquoted amount continues in a column of text that its row omits. The import books only its first part, although it reads
the whole amount in quotes. CONTROL=1 quotes the amounts."""

from files_support import IS_CONTROL, Ledger, report_failure, run_reproduction

CASES = [
    ("\u221212,50", -1_250),
    ("- 12,50", -1_250),
    ("12,50 -", -1_250),
    ("1234,5600", 123_456),
    ("1'234,56", 123_456),
    ("1.234,56", 123_456),
]


def main():
    ledger, failures = Ledger([1, 2, *range(10, 10 + len(CASES))]), []
    for account_id, (amount, expected_balance) in enumerate(CASES, 10):
        cell = f'"{amount}"' if IS_CONTROL else amount
        text = f"account,balance,memo\n2,700,rent\n{account_id},{cell}\n"
        options = ["--against", 1, "--decimals", 2, "--decimal-mark", ","]
        result = ledger.import_text("balances", text, "--name", account_id, *options)
        [balance] = ledger.get_balances(account_id)
        if balance != (expected_balance if result.returncode == 0 else 0):
            failures.append(f"{amount!r} booked {balance} units")
    if failures:
        report_failure("; ".join(failures))
    return "each amount was booked in full or refused"


run_reproduction(main)
