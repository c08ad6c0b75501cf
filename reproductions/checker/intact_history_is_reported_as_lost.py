"""A read fails with "damaged or missing on every replica" although an intact copy exists.

`MODE=archive` (default): one replica's reads return a flipped bit. The archive and the other replicas are intact.
`MODE=paused`: two of three replicas have damaged segments while the third is paused.
`CONTROL=1` omits the misreads or the pause.
"""

import glob
import os
import signal
import time

from fault_cluster import Cluster, SetupError, run_in_namespaces

import vsrlog

IS_CONTROL, MODE = os.environ.get("CONTROL") == "1", os.environ.get("MODE", "archive")


def run_test():
    archive = (
        f"--archive {os.environ['IN_CHECKER_NAMESPACE']}/archive --local-budget-mib 1"
        if MODE == "archive"
        else ""
    )
    cluster = Cluster(
        "vsrlog",
        3,
        "[protocol]\ncheckpoint_interval_bytes = 1048576\nscrub_interval_ms = 500\n[storage]\nsegment_size_mib = 4\nlog_retention_mib = 0",
        archive,
    )
    cluster.start_replicas()
    client = vsrlog.LogClient.connect(cluster.config_path, timeout=3)
    positions = [client.append(os.urandom(200_000)) for _ in range(100)]
    time.sleep(6)
    if MODE == "archive":
        deadline = time.monotonic() + 60
        while len(glob.glob(f"{cluster.get_data_directory(0)}/history/*/*")) > 8:
            if time.monotonic() > deadline:
                raise SetupError("the segments are not evicted after 60 s")
            time.sleep(0.2)
        cluster.set_machine_fault(
            0,
            "misread_permille",
            0 if IS_CONTROL else int(os.environ.get("MISREAD_PERMILLE", 1000)),
        )
    else:
        if not IS_CONTROL:
            cluster.processes[2].send_signal(signal.SIGSTOP)
        for replica in (0, 1):
            for path in sorted(
                it
                for it in glob.glob(f"{cluster.get_data_directory(replica)}/history/*/*")
                if os.path.getsize(it) > 500_000
            )[1:3]:
                with open(path, "r+b") as file:
                    file.write(bytes(os.path.getsize(path) * 3 // 4))
    errors, end_time = [], time.monotonic() + 45
    while time.monotonic() < end_time and not errors:
        for position in positions[:60:4]:
            try:
                client.with_timeout(4).subscribe(position, replica=0).next_batch()
            except vsrlog.Error as error:
                if "damaged or missing" in str(error):
                    errors.append(error)
    print(
        f"after {45 - end_time + time.monotonic():.0f} s:",
        errors[:1],
        cluster.run_command("status").stdout[-900:],
    )
    print([it for it in open(f"{cluster.log_directory}/replica-0.log") if "intact" in it][:1])
    unpinned_error_count = 0
    for position in positions[:60:4]:
        try:
            client.with_timeout(4).read_records(position, 1)
        except vsrlog.Error as error:
            unpinned_error_count += "damaged or missing" in str(error)
    cluster.set_machine_fault(0, "misread_permille", 0)
    cluster.processes[2].send_signal(signal.SIGCONT)
    time.sleep(5)
    for position in positions:
        client.with_timeout(20).subscribe(position, replica=0).next_batch()
    print(
        f"{len(errors)} reads from replica 0 and {unpinned_error_count} from any replica failed with DataDamaged, expected 0; afterwards all {len(positions)} records were readable"
    )
    return bool(errors)


run_in_namespaces(run_test)
