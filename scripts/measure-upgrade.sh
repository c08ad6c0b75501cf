#!/bin/bash
# Measures the outage of an upgrade by one stop: from the SIGTERM of all replicas to the first reply to a request.
# The old binary first runs the load of scenarios/mission.toml. The script fails if the trial balance changes.
#
# Usage: measure-upgrade.sh OLD_FERNHOLLOW NEW_FERNHOLLOW [ACCOUNT_COUNT] [BASE_PORT]
set -euo pipefail

old=$(realpath "$1")
new=$(realpath "$2")
account_count=${3:-40000000}
base_port=${4:-7400}
scenario=$(realpath "$(dirname "$0")/../scenarios/mission.toml")
directory=$(mktemp -d)
trap 'jobs -p | xargs -r kill 2>/dev/null || true; wait; rm -r "$directory"' EXIT
export VSRLOG_CONFIG=$directory/cluster VSRLOG_TIMEOUT_MS=600000

start_replicas() {
    for replica in {0..5}; do
        "$1" start --replica "$replica" --no-http 2>>"$VSRLOG_CONFIG/replica-$replica.log" &
    done
}

# Prints the totals of the load's currency, without their op.
read_totals() {
    "$1" trial-balance --csv | sed --quiet 2p | cut --delimiter , --fields 2-
}

get_time_ms() {
    date +%s%3N
}

"$old" init --base-port "$base_port" "$VSRLOG_CONFIG" >/dev/null
start_replicas "$old"
"$old" status --wait-s 120 >/dev/null
"$old" bench "$scenario" --config "$VSRLOG_CONFIG/cluster.toml" --answers-only \
    --max-accounts "$account_count" --max-duration-s 20 >"$directory/report" 2>&1 || { cat "$directory/report"; exit 1; }
totals=$(read_totals "$old")

signal_time_ms=$(get_time_ms)
jobs -p | xargs kill
wait
exit_time_ms=$(get_time_ms)
start_replicas "$new"
until "$new" create-account 1 --ledger 4000000000 >/dev/null 2>"$directory/error" || grep --quiet exists "$directory/error"; do
    (($(get_time_ms) - exit_time_ms < VSRLOG_TIMEOUT_MS)) || { cat "$directory/error"; exit 1; }
done
reply_time_ms=$(get_time_ms)
"$new" status --wait-s 600 >/dev/null
ready_time_ms=$(get_time_ms)
echo "shutdown $((exit_time_ms - signal_time_ms)) ms, first reply after $((reply_time_ms - signal_time_ms)) ms," \
    "all replicas ready after $((ready_time_ms - signal_time_ms)) ms"
diff <(echo "$totals") <(read_totals "$new")
