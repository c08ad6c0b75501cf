"""A file whose rows begin with a field that its header lacks must be refused, or pay what it states.

R's `write.table(payments, sep = "\\t", na = "")` writes row names without a header cell. If the last column is empty, each row
resembles one with a trailing delimiter. Expected: account 10 pays 120,000, or nothing is paid. DELIMITER selects another delimiter.
CONTROL=1 omits the row names.
"""

import os

from files_support import IS_CONTROL, Ledger, report_failure, run_reproduction

ACCOUNT_IDS = [1, 2, 10, 11, 12]
DELIMITER = os.environ.get("DELIMITER", "\t")


def main():
    ledger = Ledger(ACCOUNT_IDS)
    rows = ["10,11,50000,", "10,12,70000,"]
    if not IS_CONTROL:
        rows = [f'"{number}",{row}' for number, row in enumerate(rows, 1)]
    text = "\n".join(['"from","to","amount","memo"', *rows, ""]).replace(",", DELIMITER)
    result = ledger.import_text("transfers", text, "--name", "payroll")
    balances = ledger.get_balances(*ACCOUNT_IDS)
    expected = [0] * 5 if result.returncode and not IS_CONTROL else [0, 0, -120000, 50000, 70000]
    if balances != expected:
        report_failure(f"the accounts {ACCOUNT_IDS} have {balances}, expected {expected}")
    return f"the balances are {balances}"


run_reproduction(main)
