"""A finished file gains two rows, and its import is delayed while it reads the file. The user repeats the command with the finished file,
which writes nothing. When the first command continues, it pays the added rows. CONTROL=1 keeps one of them in the repeated file."""

import os

from files_support import IS_CONTROL, Ledger, check_success, report_failure, run_reproduction

FINISHED_TEXT = "from,to,amount\n1,2,1\n"


def main() -> str:
    ledger = Ledger([1, 2, 3])
    check_success(ledger.import_text("transfers", FINISHED_TEXT, "--name", "payroll"))
    path = os.path.join(ledger.work_directory, "extended.csv")
    os.mkfifo(path)
    first = ledger.start_command("import", "transfers", path, "--name", "payroll")
    with open(path, "w") as pipe:
        pipe.write(FINISHED_TEXT + "1,3,1\n" * 2)
        text = FINISHED_TEXT + "1,3,1\n" * IS_CONTROL
        check_success(ledger.import_text("transfers", text, "--name", "payroll"))
    print("first import:", *first.communicate(), "exit code", first.returncode)
    if ledger.get_balances(3) != [int(IS_CONTROL)]:
        report_failure("the first import paid a row that the later file lacks")
    return "the first import stopped"


run_reproduction(main)
