"""A key that is revoked in a deployment must stay revoked after `catalog rebuild`.

The new catalog has an empty list, and its first revocation replaces each node's copy of the old list.
With CONTROL=1, the catalog is not rebuilt.
"""

import time

from access_fixture import IS_CONTROL, run_reproduction, wait_until

TRANSFER = (
    "transfer",
    "--group",
    "bank",
    "--from",
    1,
    "--to",
    2,
    "--amount",
    5,
    "--timeout-ms",
    3000,
)


def restart_nodes(deployment):
    deployment.stop_processes()
    deployment.start_processes()
    wait_until(lambda: deployment.run_command(*TRANSFER).returncode == 0)


def check_deployment(deployment):
    deployment.create_deployment()
    deployment.run_command("group", "create", "bank", check=True)
    for account_id in (1, 2):
        deployment.run_command("create-account", account_id, "--group", "bank", check=True)
    first, second = (deployment.issue_certificate("client", name) for name in ("first", "second"))
    deployment.run_command(*TRANSFER, certificate=first, check=True)
    deployment.revoke_certificate(first)
    time.sleep(2)
    if not IS_CONTROL:
        print(deployment.run_command("catalog", "rebuild", "--node", 0, check=True).stdout)
    restart_nodes(deployment)
    is_listed = (
        "client:first" in deployment.run_command("certificate", "list-revoked", check=True).stdout
    )
    print(
        "before the second revocation:", deployment.run_command(*TRANSFER, certificate=first).stderr
    )
    deployment.revoke_certificate(second)
    time.sleep(2)
    restart_nodes(deployment)
    result = deployment.run_command(*TRANSFER, certificate=first)
    if result.returncode == 0 or not is_listed:
        return f"is_listed={is_listed}, and the revoked key's transfer printed {result.stdout + result.stderr!r}"


run_reproduction(check_deployment)
