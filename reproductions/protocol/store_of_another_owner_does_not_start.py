"""A replica has group access to a data directory of another user, as Kubernetes' `fsGroup` gives after a change of
`runAsUser`. It must start. Needs root and store_wrapper.rs. CONTROL=1 gives the files to the replica's user.
"""

import os
import shutil
import signal
import subprocess
import time

import support
from support import IS_CONTROL, Cluster, ProductFault, join_path, run_test

USER_ID = 7400


def check_start():
    cluster = Cluster("cluster", "store_wrapper").create_files(1)
    cluster.start_replicas([0]).wait_until_ready()
    cluster.run_command("add")
    time.sleep(3)
    cluster.stop_replicas([0], signal.SIGTERM)
    os.chmod(os.path.dirname(support.work_directory), 0o755)
    program = shutil.copy(cluster.program, join_path("program"))
    owner = f"{USER_ID if IS_CONTROL else USER_ID + 1}:{USER_ID}"
    subprocess.run(["chown", "-R", owner, support.work_directory], check=True)
    subprocess.run(["chmod", "-R", "g+rwX", support.work_directory], check=True)
    process = subprocess.Popen(
        [program, "start", "--no-http", "--replica=0"],
        env=cluster.environment,
        user=USER_ID,
        group=USER_ID,
        extra_groups=[],
    )
    support.processes.append(process)
    result = cluster.run_command("status", "--wait-s", 10, check=False)
    if result.returncode != 0 or cluster.run_command("add", check=False).returncode != 0:
        raise ProductFault(f"the replica does not serve; its exit code is {process.poll()}")


run_test(check_start)
