"""An unquoted amount with grouped digits and a decimal comma continues in a column of text that its row omits. The import pays
it without its fraction, although it refuses `12,50` there. A balance of `12,50-` also loses its sign. CONTROL=1 quotes the amounts."""

from files_support import IS_CONTROL, Ledger, report_failure, run_reproduction

CASES = [("1.234,56", ["--decimal-mark", ","]), ("1 234,56", []), ("1\u00a0234,56", [])]


def main():
    ledger, failures = Ledger([1, 2, 10, 11, 12, 13]), []
    for account_id, (amount, options) in enumerate(CASES, 10):
        cell = f'"{amount}"' if IS_CONTROL else amount
        text = f"from,to,amount,memo\n1,2,700,rent\n1,{account_id},{cell}\n"
        result = ledger.import_text(
            "transfers", text, "--name", account_id, "--decimals", 2, *options
        )
        [balance] = ledger.get_balances(account_id)
        if balance != (123_456 if result.returncode == 0 else 0):
            failures.append(f"{amount!r} paid {balance} units")
    cell = '"12,50-"' if IS_CONTROL else "12,50-"
    text = f"account,balance,memo\n2,700,rent\n13,{cell}\n"
    result = ledger.import_text("balances", text, "--name", "x", "--against", 1, "--decimals", 2)
    [balance] = ledger.get_balances(13)
    if balance != (-1_250 if result.returncode == 0 else 0):
        failures.append(f"'12,50-' booked {balance} units")
    if failures:
        report_failure("; ".join(failures))
    return "each amount was paid in full or refused"


run_reproduction(main)
