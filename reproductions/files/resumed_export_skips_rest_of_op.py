"""An export that is resumed from its last line, as docs/ledger.md describes, must skip no transfer.

An import commits twelve ops of up to 2,048 transfers. A first export ends within an op. A second one gets the `op`, the `item_index` and the
`timestamp_ns` of the last whole line in the output file. Expected: the file then has all 24,000 transfers.

TRIGGER=pipeline (default): Ctrl-C ends `export --follow | CONSUMER`, whose consumer appends each line to the file.
TRIGGER=hangup: `export --follow` gets SIGHUP while it writes to its consumer.
TRIGGER=full_disk: `export > FILE` fills its file system.
CONTROL=1 sends SIGTERM to the export alone, and lets the consumer finish.
"""

import json
import os
import signal
import subprocess
import time

from files_support import IS_CONTROL, Ledger, report_failure, report_setup_error, run_reproduction

TRANSFER_COUNT = 24_000
TRIGGER = os.environ.get("TRIGGER", "pipeline")
CONSUMER_SCRIPT = 'while IFS= read -r line; do printf "%s\\n" "$line"; done'


def export_to_full_disk(ledger):
    directory = os.path.join(ledger.work_directory, "output")
    os.mkdir(directory)
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=1m", "tmpfs", directory], check=True)
    ledger.mount_points.append(directory)
    path = os.path.join(directory, "transfers.jsonl")
    with open(path, "w") as file:
        ledger.start_command("export", stdout=file).communicate(timeout=60)
    return path


def export_to_consumer(ledger):
    path = os.path.join(ledger.work_directory, "transfers.jsonl")
    export = ledger.start_command("export", "--follow", process_group=0)
    with open(path, "w") as file:
        consumer = subprocess.Popen(
            ["sh", "-c", CONSUMER_SCRIPT],
            stdin=export.stdout,
            stdout=file,
            process_group=export.pid,
            preexec_fn=lambda: signal.signal(signal.SIGINT, signal.SIG_DFL),
        )
    export.stdout.close()
    deadline = time.monotonic() + 30
    while os.path.getsize(path) < 20_000 and time.monotonic() < deadline:
        time.sleep(0.005)
    if IS_CONTROL:
        export.terminate()
    elif TRIGGER == "hangup":
        export.send_signal(signal.SIGHUP)
    else:
        os.killpg(export.pid, signal.SIGINT)
    export.wait(40)
    consumer.wait(40)
    return path


def main():
    ledger = Ledger([1, 2])
    path = ledger.write_file("payroll.csv", "from,to,amount\n" + "1,2,5\n" * TRANSFER_COUNT)
    ledger.run_checked("import", "transfers", path, "--name", "payroll", "--no-control-sum")
    is_full_disk = TRIGGER == "full_disk" and not IS_CONTROL
    path = export_to_full_disk(ledger) if is_full_disk else export_to_consumer(ledger)
    with open(path) as file:
        transfers = [json.loads(line) for line in file if line.endswith("\n")]
    if not transfers:
        report_setup_error("the first export has written no line")
    last = transfers[-1]
    output = ledger.run_checked("export", "--after", last["position"])
    transfers += map(json.loads, output.splitlines())
    ids = {transfer["id"] for transfer in transfers}
    if (len(ids), len(transfers)) != (TRANSFER_COUNT, TRANSFER_COUNT):
        report_failure(
            f"the consumer has {len(transfers)} lines with {len(ids)} ids, expected {TRANSFER_COUNT}; "
            f"the first export ended at item {last['item_index']} of op {last['op']}"
        )
    return f"the consumer has all {TRANSFER_COUNT} transfers"


run_reproduction(main)
