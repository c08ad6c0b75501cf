"""files-2 with a first run of release 0.2.0. Two rows are equal, and the first is declined. The new command imports the
corrected file before the first run ends, and the unchanged row is paid twice. CONTROL=1 lets the first run end first."""

import signal

from files_support import IS_CONTROL, Ledger, report_failure, run_reproduction
from upgrade_support import NEW_BINARY, OLD_BINARY

FILLER_COUNT = 300_000


def main():
    ledger = Ledger([1, 2, 3, 4, 5], replica_count=3)
    ledger.run_checked("create-account", 6, "--ledger", 1, "--no-overdraft")
    filler = "1,2,1\n" * FILLER_COUNT
    text = "from,to,amount\n{},3,500\n1,6,500\n" + filler + "6,3,500\n"
    text = text.replace("1,6,500", "1,6,1000")
    ledger.binary = OLD_BINARY
    path = ledger.write_file("first.csv", text.format(6))
    first_run = ledger.start_command("import", "transfers", path, "--name", "payroll")
    ledger.binary = NEW_BINARY
    print(first_run.stderr.readline(), end="")
    if IS_CONTROL:
        first_run.wait()
    else:
        first_run.send_signal(signal.SIGSTOP)
    result = ledger.import_text("transfers", text.format(4), "--name", "payroll")
    first_run.send_signal(signal.SIGCONT)
    print("first run:", *first_run.communicate())
    balances = ledger.get_balances(2, 3)
    if balances != [FILLER_COUNT, 1000]:
        report_failure(
            f"the balances are {balances} instead of [{FILLER_COUNT}, 1000]; exit code {result.returncode}"
        )
    return "each row was paid once"


run_reproduction(main)
