"""A wrapper of a store writes its chunk only after a change, while the replicas run different releases.

Needs store_wrapper.rs. CONTROL=1 writes the chunk in every checkpoint.
"""

import os
import signal
import time

from support import IS_CONTROL, Cluster, ProductFault, run_test


def check_upgrade():
    cluster = Cluster("cluster", "store_wrapper", **({"WRITES_ALWAYS": "1"} if IS_CONTROL else {}))
    new_program, cluster.program = (
        cluster.program,
        os.path.join(os.environ["RELEASES_DIR"], "e037aad9", "store_wrapper"),
    )
    cluster.create_files(3).start_replicas(range(3)).wait_until_ready()
    cluster.program = new_program
    faults = []
    for replica in range(3):
        cluster.stop_replicas([replica], signal.SIGTERM)
        cluster.start_replica(replica)
        cluster.run_command("status", "--wait-s", 15, check=False)
        for arguments in (["set-limit", 500 + replica], ["add"], ["add"]):
            cluster.run_command(*arguments, check=False)
            time.sleep(3)
        cluster.print_status()
        print("limit:", cluster.run_command("get-limit", check=False).text)
        for index in range(3):
            if not cluster.is_running(index):
                faults.append(f"replica {index}: {cluster.read_log(index).splitlines()[-1]}")
        if faults:
            raise ProductFault("; ".join(faults))


run_test(check_upgrade)
