"""A row lacks its amount and that delimiter, and the import pays the invoice number that follows, with exit code 0.

In the first file every row omits its empty last cell. CONTROL=1 keeps the delimiter of the amount.
"""

from files_support import IS_CONTROL, Ledger, report_failure, run_reproduction

# The header, a correct row, and the damaged row with placeholders for its account and its delimiter.
CASES = [
    ("from,to,amount,invoice,memo", "1,2,5.25,7001", "1,{},{}7002"),
    ("from,to,amount,invoice,", "1,2,5.25,7001,", "1,{},{}7002,"),
    ("from, to, amount, invoice", "1, 2, 5.25, 7001", "1, {},{} 7002"),
    ("from,to,amount,invoice", '1,2,5.25,="007001"', '1,{},{}="007002"'),
    ("from,to,amount,total", "1,2,5.25,7 001.00", "1,{},{}7 002.00"),
]


def main():
    ledger, failures = Ledger([1, 2, *range(10, 10 + len(CASES))]), []
    for account_id, (header, row, template) in enumerate(CASES, 10):
        short_row = template.format(account_id, "," if IS_CONTROL else "")
        text = f"{header}\n{row}\n{short_row}\n"
        ledger.import_text("transfers", text, "--name", account_id, "--decimals", 2)
        [balance] = ledger.get_balances(account_id)
        if balance:
            failures.append(f"{short_row!r} under {header!r} paid {balance} units")
    if failures:
        report_failure("; ".join(failures))
    return "each file was refused"


run_reproduction(main)
