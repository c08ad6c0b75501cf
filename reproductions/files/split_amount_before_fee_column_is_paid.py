"""An unquoted `1,234,567.89` in a row that omits a fee and a memo must be refused.
It is paid as 1.00. CONTROL=1 uses `1,234.56` in the same row."""

from files_support import IS_CONTROL, Ledger, report_failure, run_reproduction


def main():
    ledger = Ledger([1, 2, 3])
    amount = "1,234.56" if IS_CONTROL else "1,234,567.89"
    text = f"from,to,amount,fee,memo\n1,3,500.00,2.50,rent\n1,2,{amount}\n"
    result = ledger.import_text("transfers", text, "--name", "payroll", "--decimals", 2)
    balances = ledger.get_balances(2, 3)
    if balances != [0, 0]:
        report_failure(f"{amount} was paid as {balances[0]} units; exit code {result.returncode}")
    return "the file was refused"


run_reproduction(main)
