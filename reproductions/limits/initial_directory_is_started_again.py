"""One replica that starts from a second copy of its initial data directory must lose no acknowledged record.

Steps:
1. Create INITIAL_COUNT (1) replicas with default settings, and keep a copy of the directory of replica 0.
2. With fewer than three, grow the cluster to three voters with `member add`.
3. Append a record. With INITIAL_COUNT of 3 or more, only a replication quorum runs at that time.
4. Kill replica 0, and replace its directory with the copy. After DOWNTIME_S (1), start it and the replicas that lack the record,
   while the other holders of the record are paused. PAUSE_S=0 leaves out that pause for a grown cluster.
5. Read the log and append records. Resume the paused replicas, and read the log.

Expected: every read that succeeds has all records that were acknowledged before it.
CONTROL=1 starts replica 0 without a directory.
"""

import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time

BINARY = os.path.realpath(os.environ.get("BIN_DIR", "target/release")) + "/vsrlog"
INITIAL_COUNT, BASE_PORT = (
    int(os.environ.get("INITIAL_COUNT", 1)),
    int(os.environ.get("BASE_PORT", 27540)),
)
directory, processes, faults = tempfile.mkdtemp(), {}, []
os.environ["VSRLOG_CONFIG"] = f"{directory}/cluster"


def run_command(*arguments, check=False):
    return subprocess.run(
        [BINARY, *map(str, arguments)], capture_output=True, text=True, check=check, timeout=60
    )


def start_replica(replica):
    processes[replica] = subprocess.Popen(
        [BINARY, "start", "-r", str(replica)],
        stdout=subprocess.DEVNULL,
        stderr=open(f"{directory}/{replica}.log", "a"),
    )


def kill_replica(replica):
    processes[replica].kill()
    processes.pop(replica).wait()


def check_log(*arguments):
    result = run_command("tail", "--timeout-ms", 1500, *arguments)
    print(
        "tail",
        *arguments,
        "->",
        result.returncode,
        result.stdout.split(),
        result.stderr.strip()[:120],
    )
    if result.returncode == 0 and (
        missing := [record for record in acknowledged if record not in result.stdout.split()]
    ):
        faults.append(f"`tail {' '.join(map(str, arguments))}` lacks {missing}")


try:
    run_command(
        "init",
        f"{directory}/cluster",
        "--replica-count",
        INITIAL_COUNT,
        "--base-port",
        BASE_PORT,
        check=True,
    )
    shutil.copytree(f"{directory}/cluster/replica-0", f"{directory}/initial")
    for replica in range(INITIAL_COUNT):
        start_replica(replica)
    run_command("status", "--wait-s", 30, check=True)
    for replica in range(INITIAL_COUNT, 3):
        processes["add"] = subprocess.Popen(
            [
                BINARY,
                "member",
                "add",
                f"127.0.0.1:{BASE_PORT + replica}",
                "--allow-single-point-of-failure",
            ],
            stdout=subprocess.DEVNULL,
            stderr=subprocess.DEVNULL,
        )
        time.sleep(2)
        start_replica(replica)
        assert processes["add"].wait(60) == 0, "member add failed"
    replica_count = max(3, INITIAL_COUNT)
    holders = range(replica_count if INITIAL_COUNT < 3 else (replica_count + 1) // 2)
    lagging_replicas = range(len(holders), replica_count)
    paused_replicas = holders[1:] if lagging_replicas else []
    time.sleep(1)
    for replica in lagging_replicas:
        kill_replica(replica)
    run_command("append", "before", check=True)
    acknowledged = ["before"]
    for replica in paused_replicas:
        processes[replica].send_signal(signal.SIGSTOP)
    kill_replica(0)
    shutil.rmtree(f"{directory}/cluster/replica-0")
    if os.environ.get("CONTROL") != "1":
        shutil.copytree(f"{directory}/initial", f"{directory}/cluster/replica-0")
    time.sleep(float(os.environ.get("DOWNTIME_S", 1)))
    if pause_s := float(os.environ.get("PAUSE_S", INITIAL_COUNT < 3)):
        paused_replicas = holders[1:]
        for replica in paused_replicas:
            processes[replica].send_signal(signal.SIGSTOP)
    for replica in [0, *lagging_replicas]:
        start_replica(replica)
    for index in range(3):
        check_log()
        if run_command("append", f"after-{index}", "--timeout-ms", 1500).returncode == 0:
            acknowledged.append(f"after-{index}")
    time.sleep(pause_s)
    for replica in paused_replicas:
        processes[replica].send_signal(signal.SIGCONT)
    time.sleep(3)
    status = run_command("status", "--wait-s", 20)
    print(
        status.stdout,
        status.stderr,
        open(f"{directory}/0.log").read()[-1500:],
        {replica: process.poll() for replica, process in processes.items()},
    )
    for _ in range(4):
        check_log()
    if status.returncode:
        faults.append("the cluster does not serve")
    print(f"FAIL: {faults[0]}; {faults[-1]}" if faults else "PASS")
    exit_code = int(bool(faults))
except Exception as error:
    print("SETUP ERROR:", repr(error), getattr(error, "stderr", ""))
    exit_code = 2
finally:
    for replica in list(processes):
        kill_replica(replica)
    shutil.rmtree(directory)
sys.exit(exit_code)
