"""A Swiss payroll has a column `Country` with the ISO 3166 code CHE. That is also a fund code of ISO 4217, so the file is refused.
CONTROL=1 uses the code DEU."""

from files_support import IS_CONTROL, Ledger, report_failure, run_reproduction


def main() -> str:
    ledger = Ledger([1, 2, 3])
    country = "DEU" if IS_CONTROL else "CHE"
    text = f"from,to,amount,Country\n1,2,500,{country}\n1,3,750,{country}\n"
    result = ledger.import_text("transfers", text, "--name", "payroll")
    if result.returncode != 0:
        report_failure(result.stderr)
    assert ledger.get_balances(2, 3) == [500, 750]
    return "both rows were paid"


run_reproduction(main)
