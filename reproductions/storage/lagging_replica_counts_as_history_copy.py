"""A member whose history too few others have must not be removed, and `status` must count real copies.

Steps, with three replicas of the plain log and `transfer_rate_mib_s = 16`, which stands for a long history:
1. Append 250 MiB. The disk of replica 2 has 60 MiB, so it fills and stops following the log.
   With CONTROL=1, replica 2 is then stopped.
2. Read the number of copies of the history from `status`.
3. Run `member replace` for the backup among replicas 0 and 1, and start the new replica 3.
4. As soon as the command has succeeded, pause replica 3, and compare the segments of the remaining voters.
Expected: `status` reports 2 copies, and after the removal every segment is on at least 2 remaining voters.
"""

import glob
import signal
import subprocess
import time

from history_files import read_segment
from storage_cluster import IS_CONTROL, Cluster, ProductFault, log_message, run_test, wait_until


def check_replacement():
    with Cluster(
        "vsrlog", 3, 24130, disk_mib=[600, 600, 60], settings="[storage]\ntransfer_rate_mib_s = 16"
    ) as cluster:
        cluster.start_replicas()
        cluster.wait_until_ready()
        for _ in range(50):
            exit_code, output = cluster.append_records(5, 30000)
            assert exit_code == 0, output
            time.sleep(0.1)
        time.sleep(4)
        if IS_CONTROL:
            cluster.kill_replicas([2])
            time.sleep(1)
        print(cluster.run_command("status", "--timeout-ms", 2000)[1])
        primary, faults = cluster.find_primary(), []
        copy_count = cluster.get_replica_statuses()[primary]["history"]["copy_count"]
        if copy_count > 2:
            faults.append(
                f"status reports {copy_count} complete copies, although {cluster.describe_usage(2)}"
            )

        address = f"127.0.0.1:{cluster.base_port + 3}"
        command = subprocess.Popen(
            [
                cluster.binary,
                "member",
                "replace",
                str(1 - primary),
                address,
                "--config",
                cluster.config_path,
                "--timeout-ms",
                "60000",
            ],
            stdout=subprocess.DEVNULL,
        )
        try:
            assert wait_until(lambda: address in open(cluster.config_path).read(), 70)
            time.sleep(1)
            cluster.start_replicas([3])
            exit_code = command.wait(300)
        finally:
            command.kill()
        cluster.processes[3].send_signal(signal.SIGSTOP)
        log_message("member replace exited with", exit_code)
        if exit_code == 0:
            source = cluster.get_data_directory(primary)
            others = [cluster.get_data_directory(2), f"{cluster.directory}/cluster/replica-3"]
            paths = glob.glob("history/*/*", root_dir=source)
            names = {path.split(".")[0] for path in paths}

            def has_copy(name):
                blocks = read_segment(f"{source}/{name}")
                return blocks and any(read_segment(f"{other}/{name}") == blocks for other in others)

            assert names, "the primary has no segment"
            single_count = sum(not has_copy(name) for name in names)
            if single_count:
                faults.append(
                    f"replica {1 - primary} was removed while {single_count} of {len(names)} segments were on only one remaining voter"
                )
        cluster.processes[3].send_signal(signal.SIGCONT)
        if faults:
            raise ProductFault("; ".join(faults))


run_test(check_replacement)
