#!/usr/bin/env python3
"""A subscription must continue while one replica of three fails the TLS handshake.

1. Three replicas start with default settings.
2. Replica 2 stops, and a replica of another cluster gets its address.
   With TRIGGER=expiry, replica 2 keeps running instead, and its certificate expires. That requires openssl.
3. `tail --follow` starts. A record is appended every 2 s for 135 s, which exceeds the time for which a client
   keeps dialing a replica that it has queried.

Expected: `tail --follow` keeps running and prints every record.
CONTROL=1 only stops replica 2.
"""

import os
import signal
import subprocess
import time

from support import (
    BINARY_DIRECTORY,
    IS_CONTROL,
    Cluster,
    ProductFault,
    get_base_port,
    processes,
    run_test,
)

BASE_PORT = get_base_port(26800)
USES_EXPIRY = os.environ.get("TRIGGER") == "expiry" and not IS_CONTROL


def shorten_certificate(cluster, lifetime_s):
    end_date = time.strftime("%Y%m%d%H%M%SZ", time.gmtime(time.time() + lifetime_s))
    script = f"""
        printf '[ca]\\ndefault_ca=a\\n[a]\\ndatabase=index\\nnew_certs_dir=.\\nrand_serial=yes\\ndefault_md=sha256\\ncopy_extensions=copy\\npolicy=p\\n[p]\\ncommonName=supplied\\n' >ca.cnf
        touch index
        openssl req -new -key replica-2.key -subj /CN=replica-2 -out request.pem -addext extendedKeyUsage=serverAuth,clientAuth \
            -addext subjectAltName=DNS:2.replica.vsrlog.internal,DNS:vsrlog.internal
        openssl ca -batch -notext -config ca.cnf -cert authority.pem -keyfile authority.key -in request.pem -enddate {end_date} -out replica-2.pem
    """
    subprocess.run(
        ["sh", "-ec", script],
        cwd=os.path.join(cluster.directory, "certificates"),
        check=True,
        capture_output=True,
    )


def test():
    cluster = Cluster("cluster").create(3, BASE_PORT)
    if USES_EXPIRY:
        shorten_certificate(cluster, 10)
    cluster.start_replicas(range(3))
    if USES_EXPIRY:
        time.sleep(11)
    else:
        cluster.stop_replicas([2], signal.SIGTERM)
        if not IS_CONTROL:
            Cluster("other").create(1, BASE_PORT + 2).start_replicas([0])
    command = [
        os.path.join(BINARY_DIRECTORY, "vsrlog"),
        "tail",
        "--follow",
        "--config",
        cluster.directory,
    ]
    processes.append(
        tail := subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)
    )
    start_time, expected = time.monotonic(), []
    while time.monotonic() < start_time + 135:
        expected.append(f"record-{len(expected)}")
        cluster.append_records(expected[-1:])
        time.sleep(2)
        if tail.poll() is not None:
            elapsed_s = time.monotonic() - start_time
            cluster.run_command("status", check=False, echo=True)
            raise ProductFault(
                f"tail --follow exited with {tail.returncode} after {elapsed_s:.0f} s: {tail.stderr.read().strip()}"
            )
    tail.terminate()
    if (actual := tail.stdout.read().splitlines()) != expected:
        raise ProductFault(f"tail --follow printed {len(actual)} records, expected {len(expected)}")


run_test(test)
