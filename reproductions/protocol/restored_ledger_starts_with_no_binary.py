"""A ledger of 0.2.0 crashes. The new binary runs `force-new-cluster` or `restore`.

That binary must run the new cluster, because the old one refuses it. CONTROL=1 uses 0.2.0 throughout.
"""

import os

from support import IS_CONTROL, Cluster, ProductFault, join_path, run_test

OLD_PROGRAM = os.path.join(os.environ["RELEASES_DIR"], "e037aad9", "fernhollow")


def check_restore():
    cluster = Cluster("cluster", "fernhollow")
    new_program, cluster.program = cluster.program, OLD_PROGRAM
    cluster.create_files(3).start_replicas(range(3)).wait_until_ready()
    for account in 1, 2:
        cluster.run_command("create-account", account)
    for _ in range(3):
        cluster.run_command("transfer", "--from", 1, "--to", 2, "--amount", 5)
    cluster.stop_replicas(range(3))
    summary = cluster.run_command("inspect", "--replica", 1).text
    print(summary)
    head_op = summary.split("log ends at:")[1].split()[1]
    cluster.program = OLD_PROGRAM if IS_CONTROL else new_program
    cluster.run_command("backup", "create", join_path("backups"), "--replica", 1, "--offline")
    faults = []
    for name, arguments in {
        "restored": ["restore", join_path("backups")],
        "forced": [
            "force-new-cluster",
            "--timeout-ms=200",
            "--data-directory",
            cluster.get_data_directory(1),
            f"--accept-loss-after-op={head_op}",
        ],
    }.items():
        restored = Cluster(name, "fernhollow")
        cluster.run_command(*arguments, restored.directory)
        if not IS_CONTROL:
            restored.program = OLD_PROGRAM
            result = restored.run_command("start", "--replica", 0, check=False)
            if result.returncode == 0 or "format version 5" not in result.text:
                faults.append(f"{name}: release 0.2.0 did not refuse the format: {result.text}")
        restored.program = cluster.program
        restored.start_replicas(range(3))
        result = restored.run_command("balance", 2, "--timeout-ms=30000", check=False)
        if result.returncode != 0 or "15" not in result.stdout.split():
            faults.append(f"{name}: {result.text} {restored.read_log(0).splitlines()[-1]}")
        restored.stop_replicas(range(3))
    if faults:
        raise ProductFault("; ".join(faults))


run_test(check_restore)
