"""Commands that start together with one --name fence each other in a loop, and each round creates three permanent accounts.
CONTROL=1 starts one command at a time."""

import os
import time

from files_support import IS_CONTROL, Ledger, report_failure, run_reproduction

PROCESS_COUNT = int(os.environ.get("PROCESS_COUNT", 16))


def main():
    ledger = Ledger([1, 2], replica_count=3)
    path = ledger.write_file("payroll.csv", "from,to,amount\n" + "1,2,1\n" * 100)
    for name in range(5):
        account_count, processes, start_time = (
            len(ledger.read_rows("export-accounts")),
            [],
            time.monotonic(),
        )
        for _ in range(PROCESS_COUNT):
            processes.append(ledger.start_command("import", "transfers", path, "--name", name))
            if IS_CONTROL:
                processes[-1].wait()
        while time.monotonic() < start_time + 30 and any(
            process.poll() is None for process in processes
        ):
            time.sleep(0.05)
        running_count = sum(process.poll() is None for process in processes)
        for process in processes:
            process.kill()
        attempt_count = (len(ledger.read_rows("export-accounts")) - account_count) // 3
        text = f"{PROCESS_COUNT} commands made {attempt_count} attempts in {time.monotonic() - start_time:.1f} s; {running_count} still ran"
        print(text)
        if attempt_count > 3 * PROCESS_COUNT:
            report_failure(text)
    return "the number of attempts stayed proportional"


run_reproduction(main)
