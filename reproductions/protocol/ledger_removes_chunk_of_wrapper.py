"""A wrapper of the ledger writes its chunk once. After later checkpoints and restarts, the setting must remain, or the
first checkpoint must fail. Needs ledger_wrapper.rs, and `fernhollow` as the client. Arguments are hexadecimal keys.
CONTROL=1 uses keys that the ledger ignores.
"""

import signal
import subprocess
import sys

from support import IS_CONTROL, Cluster, ProductFault, find_program, run_test


def check_key(key):
    cluster = Cluster(f"cluster-{key}", "ledger_wrapper", CHUNK_KEY=key).create_files(1)

    def run_ledger(*arguments):
        command = [find_program("fernhollow"), *map(str, arguments), "--timeout-ms=3000"]
        return subprocess.run(command, env=cluster.environment, capture_output=True, text=True)

    cluster.start_replicas([0]).wait_until_ready()
    for account in 1, 2:
        run_ledger("create-account", account)
    assert cluster.run_command("set-limit", 500).stdout.strip() == "stored"
    for step in range(4):
        transfer = run_ledger("transfer", "--from=1", "--to=2", "--amount=1")
        cluster.stop_replicas([0], signal.SIGTERM)
        if cluster.start_replicas([0]).run_command("status", "--wait-s", 5, check=False).returncode:
            if step == 0 and not IS_CONTROL and "reserves the keys" in cluster.read_log(0):
                return None
            return f"restart {step} fails: {cluster.read_log(0).splitlines()[-1][:300]}"
        if (limit := cluster.run_command("get-limit").stdout.strip()) != "500":
            return f"the limit is {limit!r} after restart {step}"
        for result in transfer, run_ledger("statement", 2), run_ledger("trial-balance"):
            if result.returncode:
                return f"{result.args[1]} fails after restart {step}: {result.stderr[:300]}"
    cluster.stop_replicas([0])


def check_keys():
    control_keys = ["0", "1", "2a", f"{1 << 64:x}", f"{3 << 64:x}", f"{1 << 127:x}", "f" * 32]
    keys = control_keys if IS_CONTROL else sys.argv[1:] or [f"{2 << 124:x}", f"{6 << 124:x}"]
    faults = [f"key 0x{key}: {fault}" for key in keys if (fault := check_key(key))]
    if faults:
        raise ProductFault("\n".join(faults))


run_test(check_keys)
