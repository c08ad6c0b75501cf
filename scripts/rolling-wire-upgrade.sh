#!/bin/bash
# Upgrades a ledger under load to a binary with the next wire version, downgrades it again, and verifies every answer.
# It does so once with the clients of each binary.
#
# Usage: rolling-wire-upgrade.sh CURRENT_FERNHOLLOW NEXT_FERNHOLLOW [BASE_PORT]
# Build the second binary after `git apply scripts/next-wire-version.patch`.
set -euo pipefail

current=$(realpath "$1")
next=$(realpath "$2")
base_port=${3:-7400}
scenario=$(realpath "$(dirname "$0")/../scenarios/mission.toml")
directory=$(mktemp -d)
process_ids=()
trap 'jobs -p | xargs -r kill 2>/dev/null || true; wait; rm -r "$directory"' EXIT

start_replica() {
    "$1" start --replica "$2" --no-http 2>>"$VSRLOG_CONFIG/replica-$2.log" &
    process_ids[$2]=$!
}

stop_replica() {
    kill "${process_ids[$1]}"
    wait "${process_ids[$1]}"
}

for client in "$current" "$next"; do
    echo "Clients: $("$client" --version)"
    export VSRLOG_CONFIG=$directory/cluster
    "$current" init --in-place --base-port "$base_port" "$VSRLOG_CONFIG" >/dev/null
    for replica in {0..5}; do start_replica "$current" "$replica"; done
    "$client" bootstrap
    "$client" bench "$scenario" --config "$VSRLOG_CONFIG/cluster.toml" --answers-only \
        --max-accounts 100000 --max-transfers-per-s 50000 --max-duration-s 60 >"$directory/report" 2>&1 &
    load_process_id=$!
    sleep 10
    for binary in "$next" "$current"; do
        for replica in {0..5}; do
            stop_replica "$replica"
            start_replica "$binary" "$replica"
            "$client" status --wait-s 120 | grep '^release' | paste --serial --delimiters ';'
            sleep 1
        done
    done
    kill -0 "$load_process_id" || { cat "$directory/report"; echo "the load ended before the last restart"; exit 1; }
    wait "$load_process_id" || { cat "$directory/report"; exit 1; }
    cat "$directory/report"
    for replica in {0..5}; do stop_replica "$replica"; done
    rm -r "$VSRLOG_CONFIG"
done
