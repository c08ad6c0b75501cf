"""A key that is revoked with `--group` must stay revoked if that group is restored, because the authority stays the same.

With CONTROL=1, the backup follows the revocation.
"""

from access_fixture import IS_CONTROL, run_reproduction, wait_until

TRANSFER = ("transfer", "--group", "bank", "--from", 1, "--to", 2, "--amount", 5, "--timeout-ms", 3000)


def check_deployment(deployment):
    deployment.create_deployment()
    deployment.run_command("group", "create", "bank", check=True)
    for account_id in (1, 2):
        deployment.run_command("create-account", account_id, "--group", "bank", check=True)
    certificate, backups = deployment.issue_certificate("client", "cards"), f"{deployment.root}/backups"
    backup = ("backup", "create", "--group", "bank", "--node", 0, backups)
    deployment.run_command(*backup, check=True)
    deployment.revoke_certificate(certificate, "--group", "bank")
    assert deployment.run_command(*TRANSFER, certificate=certificate).returncode != 0
    if IS_CONTROL:
        deployment.run_command(*backup, check=True)
    deployment.run_command("group", "delete", "bank", check=True)
    print(deployment.run_command("group", "restore", "bank", backups, "--node", 0, check=True))
    wait_until(lambda: deployment.run_command(*TRANSFER).returncode == 0)
    result = deployment.run_command(*TRANSFER, certificate=certificate)
    if result.returncode == 0:
        return f"the revoked key's transfer printed {result.stdout!r}"


run_reproduction(check_deployment)
