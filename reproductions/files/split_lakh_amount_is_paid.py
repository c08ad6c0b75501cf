"""An unquoted amount in Indian grouping, `1,00,000.00`, in a row that omits two text cells must be refused. It is paid as 1.00.
CONTROL=1 uses `1,50,000.00`."""

from files_support import IS_CONTROL, Ledger, report_failure, run_reproduction


def main():
    ledger = Ledger([1, 2, 3])
    amount = "1,50,000.00" if IS_CONTROL else "1,00,000.00"
    text = f"from,to,amount,memo,note\n1,3,500.00,rent,January\n1,2,{amount}\n"
    result = ledger.import_text("transfers", text, "--name", "payroll", "--decimals", 2)
    balances = ledger.get_balances(2, 3)
    if balances != [0, 0]:
        report_failure(f"{amount} was paid as {balances[0]} units; exit code {result.returncode}")
    return "the file was refused"


run_reproduction(main)
