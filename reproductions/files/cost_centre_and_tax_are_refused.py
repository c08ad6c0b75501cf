"""An intact file whose amounts are followed by a cost centre and a tax must be imported.
Every row has all fields, but one row's `800,410,152.00` resembles one amount.
CONTROL=1 uses the cost centre 4100."""

from files_support import IS_CONTROL, Ledger, report_failure, run_reproduction


def main():
    ledger = Ledger([1, 2, 3])
    centre = 4100 if IS_CONTROL else 410
    text = f"from,to,amount,centre,tax\n1,3,7000,{centre},1330.00\n1,2,800,{centre},152.00\n"
    result = ledger.import_text("transfers", text, "--name", "payroll", "--decimals", 2)
    if ledger.get_balances(2, 3) != [80_000, 700_000]:
        report_failure(f"an intact file was refused: {result.stderr.strip()}")
    return "the file was imported"


run_reproduction(main)
