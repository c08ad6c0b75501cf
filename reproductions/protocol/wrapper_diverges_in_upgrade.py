"""A wrapper of a store writes its chunk only after a change, before and after an upgrade from release 0.2.0.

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
    for limit, program in enumerate([cluster.program, new_program, new_program], 500):
        cluster.stop_replicas(range(3), signal.SIGTERM)
        cluster.program = program
        cluster.start_replicas(range(3)).wait_until_ready()
        for arguments in (["set-limit", limit], ["add"], ["add"]):
            cluster.run_command(*arguments, check=False)
            time.sleep(3)
        cluster.print_status()
        faults = [
            f"replica {replica}: {cluster.read_log(replica).splitlines()[-1]}"
            for replica in range(3)
            if not cluster.is_running(replica)
        ]
        if faults:
            raise ProductFault("; ".join(faults))
    cluster.stop_replicas(range(3), signal.SIGTERM)
    cluster.start_replicas(range(3)).wait_until_ready()
    if str(limit) not in (text := cluster.run_command("get-limit").text):
        raise ProductFault(f"the limit is {text}, expected {limit}")


run_test(check_upgrade)
