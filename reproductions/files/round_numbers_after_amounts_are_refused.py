"""Intact files with whole amounts, followed by a column of round numbers, are refused as split amounts.
CONTROL=1 ends one number of each file with another digit."""

from files_support import IS_CONTROL, Ledger, report_failure, run_reproduction

DIGIT = int(IS_CONTROL)
FILES = [
    (
        f"from,to,amount,cost_center\n1,2,500,410{DIGIT}\n1,3,750,4200\n",
        ["--decimals", 2, "--decimal-mark", "."],
    ),
    (f"from,to,amount,fee\n1,2,500,{DIGIT}\n1,3,900,100\n", []),
]


def main():
    ledger = Ledger([1, 2, 3])
    results = [
        ledger.import_text("transfers", text, "--name", f"file-{index}", *options)
        for index, (text, options) in enumerate(FILES)
    ]
    if errors := [result.stderr for result in results if result.returncode]:
        report_failure("".join(errors))
    return "both files were paid"


run_reproduction(main)
