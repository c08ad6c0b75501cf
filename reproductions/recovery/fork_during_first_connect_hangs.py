"""A child that is forked during the first `connect` of its parent hangs in its own `connect`.

With CONTROL=1, the parent's first `connect` has finished before the fork.
"""

import subprocess
import sys

from support import IS_CONTROL, Cluster, ProductFault, get_base_port, run_test

PROGRAM = """
import os, signal, sys, vsrlog
config_path, is_control = sys.argv[1], sys.argv[2] == "True"
if is_control:
    vsrlog.LogClient.connect(config_path).append(b"first")
call = vsrlog.AsyncLogClient.connect(config_path)
process_ids = []
for _ in range(8):
    if (process_id := os.fork()) == 0:
        signal.alarm(10)
        try:
            vsrlog.LogClient.connect(config_path, connect_timeout=2, timeout=2).append(b"child")
        finally:
            os._exit(0)
    process_ids.append(process_id)
call.wait()
print(sum(os.waitpid(process_id, 0)[1] == signal.SIGALRM for process_id in process_ids))
"""


def test():
    cluster = Cluster("cluster").create(1, get_base_port(21000)).start_replicas([0])
    command = [sys.executable, "-W", "ignore", "-c", PROGRAM, cluster.config_path, str(IS_CONTROL)]
    for attempt in range(1, 41):
        if hung_count := int(subprocess.check_output(command)):
            raise ProductFault(f"attempt {attempt}: {hung_count} of 8 children hung for 10 s")


run_test(test)
