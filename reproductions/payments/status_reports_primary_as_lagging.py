"""Under load, `status` shows the primary behind a distant replica, whose answer is more recent.

A relay delays the packets between `status` and replica 2 by 35 ms in each direction. With CONTROL=1,
it adds no delay.
Expected: the lag of the primary is the number of ops that it has itself committed and not applied.
"""

import asyncio
import json
import subprocess
import threading
import time
from pathlib import Path

from ledger_cluster import IS_CONTROL, allocate_ports, run_reproduction

from vsrlog.ledger import Account, LedgerClient, Transfer, generate_transfer_id

DELAY_S = 0 if IS_CONTROL else 0.035


class Relay(asyncio.DatagramProtocol):
    def __init__(self, replica_address):
        self.replica_address, self.client_address = replica_address, None

    def connection_made(self, transport):
        self.transport = transport

    def datagram_received(self, data, sender):
        if sender != self.replica_address:
            self.client_address = sender
        destination = (
            self.client_address if sender == self.replica_address else self.replica_address
        )
        asyncio.get_running_loop().call_later(DELAY_S, self.transport.sendto, data, destination)


def start_relay(cluster):
    """Returns the path of a configuration in which the relay's address replaces that of replica 2."""
    loop, [relay_port] = asyncio.new_event_loop(), allocate_ports(1)
    relay = Relay(("127.0.0.1", cluster.ports[2]))
    loop.run_until_complete(loop.create_datagram_endpoint(lambda: relay, ("127.0.0.1", relay_port)))
    threading.Thread(target=loop.run_forever, daemon=True).start()
    config_path = Path(cluster.config_path)
    relay_config_path = config_path.with_name("relay.toml")
    relay_config_path.write_text(
        config_path.read_text().replace(f":{cluster.ports[2]}", f":{relay_port}")
    )
    return relay_config_path


def send_transfers(client, stop_event):
    while not stop_event.is_set():
        client.create_transfers([Transfer(generate_transfer_id(), 1, 2, 1, 1)])


def collect_primary_rows(cluster, command):
    """Returns the primary's row of 9 reports. Unless IS_CONTROL, each has a later commit from another replica."""
    rows, deadline = [], time.monotonic() + 120
    while len(rows) < 9:
        if time.monotonic() > deadline:
            raise TimeoutError(f"only {len(rows)} of 9 reports are usable after 120 s")
        cluster.move_primary(0)
        report = json.loads(subprocess.run(command, capture_output=True, text=True).stdout)
        row = report["replicas"][0]
        roles = [(replica["status"] or {}).get("role") for replica in report["replicas"]]
        is_primary = report["is_serving"] and roles[0] == "primary" and "primary" not in roles[1:]
        if is_primary and (IS_CONTROL or report["commit"] > row["status"]["commit"]):
            rows.append(row)
    return rows


def check_cluster(cluster):
    command = [cluster.binary, "status", "--json", "--config", start_relay(cluster)]
    stop_event = threading.Event()
    with LedgerClient.connect(cluster.config_path) as client:
        client.create_accounts([Account(1, 1), Account(2, 1)])
        sender = threading.Thread(target=send_transfers, args=(client, stop_event))
        sender.start()
        try:
            rows = collect_primary_rows(cluster, command)
        finally:
            stop_event.set()
            sender.join()
    lags = [row["lag_op_count"] for row in rows]
    expected_lags = [row["status"]["commit"] - row["status"]["applied_op"] for row in rows]
    if lags != expected_lags:
        return f"the primary's lags are {lags}, expected {expected_lags}"


run_reproduction(check_cluster)
