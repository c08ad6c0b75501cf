#!/bin/bash
# A client that pipelines requests with large replies must get them.
#
# Steps: in a network namespace whose link carries LINK_RATE (1gbit), start three replicas with default
# settings. There is no fault. One client submits REQUEST_COUNT (30) small requests at once. Each reply has
# REPLY_BYTES (8,000,000), which is within the limit of 8 MiB, and all fit into max_retained_reply_bytes.
# The client then submits one request with an empty reply.
#
# Expected: every call succeeds within 30 s. The link needs 2 s for the replies.
# LINK_RATE=100mbit REQUEST_COUNT=100 REPLY_BYTES=1000000 is the same test with smaller replies.
# CONTROL=1 submits 8 requests. Requires root.
if [ -z "${IS_IN_NAMESPACE:-}" ]; then
    unshare -n true || { echo "SETUP ERROR: cannot create a network namespace"; exit 2; }
    IS_IN_NAMESPACE=1 exec unshare -n "$0"
fi
ip link set lo up && tc qdisc add dev lo root tbf rate "${LINK_RATE:-1gbit}" burst 200k latency 50ms || exit 2
# shellcheck source=reproductions/datapath/sized_replies_cluster.sh
source "$(dirname "$0")/sized_replies_cluster.sh"
request_count=${REQUEST_COUNT:-30}
[ "${CONTROL:-}" != 1 ] || request_count=8
"$binary" pipeline "$request_count" "${REPLY_BYTES:-8000000}" 30
client_status=$?
for ((replica = 0; replica < replica_count; replica++)); do
    curl -s --noproxy '*' "http://127.0.0.1:$((base_port + replica))/metrics" | grep '^vsrlog_slow_clients_total'
done
report_result $client_status
