"""An intact file has whole amounts before a column of cost centres such as 4100, of which one is "n/a". The import takes `500,4100` for
the amount 500.41, and refuses the file. CONTROL=1 leaves that cell empty."""

from files_support import IS_CONTROL, Ledger, report_failure, run_reproduction


def main() -> str:
    ledger = Ledger([1, 2, 3])
    cell = "" if IS_CONTROL else "n/a"
    text = f"from,to,amount,cost_center\n1,2,500,4100\n1,3,750,4200\n1,3,20,{cell}\n"
    result = ledger.import_text("transfers", text, "--name", "payroll", "--decimals", 2)
    if result.returncode != 0:
        report_failure(result.stderr)
    assert ledger.get_balances(2, 3) == [50_000, 77_000]
    return "all rows were paid"


run_reproduction(main)
