"""An unknown column has currency codes of ISO 4217 in lowercase. `eur` is refused, but `php` and `isk` are ignored, and both rows are
paid in the default ledger. CONTROL=1 writes the codes in uppercase."""

from files_support import IS_CONTROL, Ledger, report_failure, run_reproduction


def main() -> str:
    ledger = Ledger([1, 2, 3])
    rows = "1,2,500,php\n1,3,750,isk\n"
    text = "from,to,amount,Valuta\n" + (rows.upper() if IS_CONTROL else rows)
    ledger.import_text("transfers", text, "--name", "payouts")
    if (balances := ledger.get_balances(2, 3)) != [0, 0]:
        report_failure(f"expected a refusal; two currencies were paid in ledger 1: {balances}")
    return "the file was refused"


run_reproduction(main)
