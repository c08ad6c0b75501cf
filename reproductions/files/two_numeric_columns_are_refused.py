"""An intact file of whole amounts, followed by a department and a cost centre, must be imported.
One row's `50,10,100` resembles Indian grouping, and another row has a department that is text. CONTROL=1 uses the cost centre 4100."""

from files_support import IS_CONTROL, Ledger, report_failure, run_reproduction


def main():
    ledger = Ledger([1, 2, 3])
    centre = 4100 if IS_CONTROL else 100
    text = f"from,to,amount,department,centre\n1,2,50,10,{centre}\n1,3,7000,HQ,{centre}\n"
    result = ledger.import_text("transfers", text, "--name", "payroll")
    if ledger.get_balances(2, 3) != [50, 7000]:
        report_failure(f"an intact file was refused: {result.stderr.strip()}")
    return "the file was imported"


run_reproduction(main)
