"""The power fails during an unacknowledged log write of two blocks, which stay unreadable until they are overwritten.

The replica should restart without that write, at the latest with `--discard-unreadable-tail`.
CONTROL=1 leaves random bytes in the blocks instead.
"""

import contextlib
import time

from write_fault_cluster import IS_CONTROL, Cluster, ProductFault, run_test, wait_until

import vsrlog


def check_restart():
    cluster = Cluster().create_files(1)
    cluster.start_with_faulty_disk(0)
    cluster.wait_until_ready()
    with vsrlog.LogClient.connect(cluster.config_path, timeout=3) as log:
        log.append(b"first")
        time.sleep(1)
        # The replica may still be writing zeros to the next file of the log.
        cluster.arm_fault(0, "garbage" if IS_CONTROL else "all_unreadable", "/wal-0000000001", 1)
        with contextlib.suppress(vsrlog.Error):
            log.append(b"unacknowledged")
            raise AssertionError("the fault has missed the write of the second record")
    wait_until(lambda: not cluster.is_running(0), 5, "the write did not start")
    print(cluster.read_event(0))
    for arguments in [], ["--discard-unreadable-tail"]:
        cluster.cut_power()
        cluster.start_with_faulty_disk(0, *arguments)
        wait_until(
            lambda: not cluster.is_running(0) or cluster.get_status().get("is_serving"),
            40,
            "no result",
        )
        if cluster.is_running(0):
            records = cluster.run_command("tail").stdout.split()
            if records != ["first"]:
                raise ProductFault(f"the log is {records}")
            return f"the log is {records}"
    raise ProductFault(
        f"each start exits, also with --discard-unreadable-tail: {cluster.read_log(0).splitlines()[-1]}"
    )


run_test(check_restart, "a replica that serves")
