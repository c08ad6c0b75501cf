"""A process whose replica has been taken over on another machine must not help to commit again.

Steps:
1. Start three replicas with default settings. Disconnect the machine of a backup, whose process keeps running.
2. Give its address to a spare machine, and start that replica there without a directory. Wait until it is ready.
3. Partition the network: the primary and the old machine, against the other backup and the spare machine.
4. Append one record on each side.
5. Stop the old process, heal the network, and read the log.

Expected: the log has every record that was acknowledged, and no replica exits but the duplicate.
CONTROL=1 kills the old process in step 1. Requires root.
"""

import subprocess
import time

from cluster import IS_CONTROL, Cluster, report_failure, report_setup_error

SPARE_NODE = 4


def attach_nodes(bridge, *nodes):
    commands = "".join(f"link set port{node} master {bridge}\n" for node in nodes)
    subprocess.run(["ip", "-batch", "-"], input=commands, text=True, check=True)


cluster = Cluster(uses_bridge=True)
subprocess.run(["ip", "link", "add", "name", "bridge1", "up", "type", "bridge"], check=True)
for node in range(3):
    cluster.run_ip(node, f"link set tun0 address 02:00:00:00:00:0{node}")
cluster.start_replicas()
time.sleep(1)
primary = cluster.find_primary()
moved, other = (replica for replica in range(3) if replica != primary)
cluster.run_program("append", "first", check=True)

attach_nodes("bridge1", moved)
old_process = cluster.replicas[moved]
if IS_CONTROL:
    old_process.kill()
cluster.run_ip(
    SPARE_NODE,
    f"addr flush dev tun0\nlink set tun0 address 02:00:00:00:00:0{moved}\naddr add 10.9.0.{moved + 1}/24 dev tun0",
)
spare_config = cluster.config.replace("cluster.toml", "spare.toml")
with open(spare_config, "w") as file:
    file.write(
        open(cluster.config)
        .read()
        .replace(f'data_directory = "replica-{moved}"', 'data_directory = "spare"')
    )
log = open(f"{cluster.directory}/replica-{SPARE_NODE}.log", "a")
cluster.replicas[moved] = cluster.spawn_process(
    SPARE_NODE, [cluster.binary, "start", "-r", moved, "-c", spare_config], stdout=log, stderr=log
)
time.sleep(4)
if "3 of 3 replicas are ready" not in (
    status := cluster.run_program("status", "--wait-s", 20).stdout
):
    report_setup_error(f"the replica on the spare machine is not ready:\n{status}")

attach_nodes("bridge1", primary)
acknowledged = ["first"]
for node, record in [(primary, "old-side"), (other, "new-side")]:
    result = cluster.run_program("append", record, "--timeout-ms", 15000, node=node)
    print(
        f"append {record}: exit code {result.returncode}: {result.stdout.strip()} {result.stderr.strip()}"
    )
    acknowledged += [record] * (result.returncode == 0)
print("exit code of the old process:", old_process.poll())
old_process.kill()
attach_nodes("bridge0", primary)
time.sleep(5)
result = cluster.run_program("tail")
exits = [
    f"replica {replica} exited: {cluster.read_log(replica)[-250:].strip()}"
    for replica in (primary, other)
    if cluster.replicas[replica].poll() is not None
]
print(cluster.run_program("status").stdout, *exits, sep="\n")
if exits or set(acknowledged) - set(result.stdout.split()):
    report_failure(
        f"{acknowledged} were acknowledged, the log is {result.stdout.split()}, and {len(exits)} replicas exited {result.stderr.strip()}"
    )
print("PASS")
