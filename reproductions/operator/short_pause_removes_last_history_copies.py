"""A running member whose history too few others have must not be removed.

1. Three replicas of a plain log hold 400 MB of acknowledged records.
2. The operator moves the cluster: `member add --standby` three times, `member promote 3 4 5`, and
   `member remove 0 1 2`, which waits while the new replicas copy the history. It has --allow-fewer-copies
   because six voters become three; that flag does not waive the check of the history.
3. Meanwhile the old replicas are paused for 0.5 s. CONTROL=1 omits the pause.
4. The operator stops and erases each replica that the command reports as removed, as it says.
Expected: `tail` returns every record.

The transfer rate is the documented minimum, so that copying a small history takes several seconds.
"""

import re
import shutil
import signal
import subprocess
import time

from cluster_support import IS_CONTROL, Cluster, ProductFault, SetupError, run_script, wait_until

RECORD_COUNT, RECORD_BYTES = 4000, 100_000
SETTINGS = """[storage]
segment_size_mib = 4
checkpoint_interval_mib = 16
log_retention_mib = 16
transfer_rate_mib_s = 16"""


def run_scenario(work_directory):
    cluster = Cluster(work_directory / "cluster", "vsrlog", 25640)
    cluster.create_files(3, SETTINGS)
    cluster.start_replicas(0, 1, 2)
    cluster.wait_until_ready()
    for _ in range(RECORD_COUNT // 500):
        cluster.run_checked(
            "append", "--timeout-ms", 60_000, input_text=("x" * RECORD_BYTES + "\n") * 500
        )
    time.sleep(2)
    additions = [
        cluster.begin_member_command(
            "add", cluster.get_address(3 + zone), "--standby", "--zone", zone
        )
        for zone in range(3)
    ]
    cluster.start_replicas(3, 4, 5)
    if any(process.wait(60) for process, _ in additions):
        raise SetupError("member add failed")
    cluster.run_checked("member", "promote", 3, 4, 5)
    removal = cluster.spawn_command(
        "member", "remove", 0, 1, 2, "--allow-fewer-copies", "--timeout-ms", 90_000
    )

    def is_demoted():
        return any(
            replica["member_role"] == "standby" for replica in cluster.get_status()["replicas"]
        )

    wait_until(lambda: is_demoted() or removal.poll() is not None, 60)
    time.sleep(0.5)
    print("member remove is waiting:", removal.poll() is None)
    if not IS_CONTROL:
        for signal_number, delay_s in [(signal.SIGSTOP, 0.5), (signal.SIGCONT, 0)]:
            for replica_id in [0, 1, 2]:
                cluster.replicas[replica_id].send_signal(signal_number)
            time.sleep(delay_s)
    print(output := removal.communicate(timeout=400)[0], end="")
    for replica_id in map(int, re.findall(r"Replica (\d+) is removed", output)):
        cluster.kill_replicas(replica_id)
        shutil.rmtree(cluster.directory / f"replica-{replica_id}")
    time.sleep(5)
    tail = cluster.spawn_command("tail", "--timeout-ms", 20_000, stderr=subprocess.PIPE)
    record_count = sum(1 for _ in tail.stdout)
    if record_count != RECORD_COUNT:
        status = cluster.run_command("status")
        raise ProductFault(
            f"tail returns {record_count} of {RECORD_COUNT} records: {tail.stderr.read()}{status.stdout}{status.stderr}"
        )


run_script(run_scenario)
