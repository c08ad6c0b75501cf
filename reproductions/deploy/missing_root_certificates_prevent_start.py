"""A replica with an `http://` archive must start on an image without root certificates, or name that cause.

Steps: hide /etc/ssl, as in a slim container image, and start a replica whose archive is a local S3 server.

Expected: it serves, or its error mentions certificates. CONTROL=1 keeps /etc/ssl. Requires root.
"""

import support
from s3_server import S3Server


def run_scenario():
    support.mount_memory_file_system(1000)
    support.install_hosts_file("local")
    server = S3Server(9000)
    cluster = support.Cluster(
        "--replica-count", 1, "--archive", server.get_url("archive"), "--local-budget-mib", 1000
    )
    if not support.IS_CONTROL:
        support.run_shell("mount -t tmpfs tmpfs /etc/ssl")
    cluster.prefixes[0] = ["env", "-i", "AWS_ACCESS_KEY_ID=test", "AWS_SECRET_ACCESS_KEY=test"]
    cluster.start_replica(0)
    is_serving = cluster.run_command("status", "--wait-s", 10, check=False).returncode == 0
    print(cluster.read_log(0), end="")
    if not is_serving and "certificate" not in cluster.read_log(0):
        raise support.ProductFault(
            "the replica does not start, and its error does not name the cause"
        )


support.run_test(run_scenario)
