"""30 idle clients, each with its own connector, must cause fewer than 20 packets/s each.

CONTROL=1 closes the clients before the measurement. Requires root, BIN_DIR and the Python client.
"""

import atexit
import os
import re
import subprocess
import sys
import tempfile
import time

if not os.environ.get("IS_IN_NAMESPACE"):
    os.environ["IS_IN_NAMESPACE"] = "1"
    if os.geteuid() != 0:
        print("SETUP ERROR: network namespaces require root")
        sys.exit(2)
    os.execvp(
        "unshare", ["unshare", "-n", os.environ.get("PYTHON", sys.executable), "-B", *sys.argv]
    )
CLIENT_COUNT, MAX_PACKETS_PER_S = 30, 20


def read_send_count():
    return int(re.findall(r"^Udp: (.*)", open("/proc/net/snmp").read(), re.M)[1].split()[3])


def measure_send_rate():
    time.sleep(6)
    initial_count = read_send_count()
    time.sleep(5)
    return (read_send_count() - initial_count) / 5


try:
    from vsrlog.ledger import LedgerClient

    binary, directory, replicas = (
        os.environ["BIN_DIR"] + "/fernhollow",
        tempfile.TemporaryDirectory(),
        [],
    )
    atexit.register(lambda: [(replica.kill(), replica.wait()) for replica in replicas])
    config = os.environ["VSRLOG_CONFIG"] = f"{directory.name}/cluster/cluster.toml"
    locations = [f"--replica=127.0.0.1:{7400 + index},zone={index // 2}" for index in range(6)]
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    subprocess.run(
        [binary, "init", f"{directory.name}/cluster", *locations],
        check=True,
        stdout=subprocess.DEVNULL,
    )
    for index in range(6):
        replicas.append(
            subprocess.Popen(
                [binary, "start", "--no-http", f"--replica={index}"], stderr=subprocess.DEVNULL
            )
        )
    subprocess.run([binary, "status", "--wait-s", "30"], check=True, stdout=subprocess.DEVNULL)
    base_rate = measure_send_rate()
    clients = [LedgerClient.connect(config) for _ in range(CLIENT_COUNT)]
    for client in clients:
        client.lookup_accounts([1])
        if os.environ.get("CONTROL") == "1":
            client.close()
    client_rate = (measure_send_rate() - base_rate) / CLIENT_COUNT
except Exception as error:
    print("SETUP ERROR:", error)
    sys.exit(2)
is_excessive = client_rate >= MAX_PACKETS_PER_S
print(
    "FAIL:" if is_excessive else "PASS:",
    f"{client_rate:.0f} packets/s per idle client, expected fewer than {MAX_PACKETS_PER_S}",
)
sys.exit(is_excessive)
