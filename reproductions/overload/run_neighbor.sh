#!/usr/bin/env bash
# Starts a new local cluster, runs the example `noisy_neighbor` with this script's arguments, and deletes the cluster.
# Environment: BIN_DIR, EXAMPLE_DIR, BASE_PORT, REPLICA_COUNT, and STORAGE_OPTIONS (lines of the [storage] table).
set -u
fernhollow=${BIN_DIR:-target/release}/fernhollow
directory=$(mktemp -d) || exit 2
replica_count=${REPLICA_COUNT:-3}
process_ids=()
trap 'kill -9 "${process_ids[@]}" 2>/dev/null; wait 2>/dev/null; rm -rf "$directory"' EXIT
"$fernhollow" init "$directory/cluster" --replica-count "$replica_count" --base-port "${BASE_PORT:-25000}" >/dev/null || exit 2
printf '\n[storage]\nruntime_directory = "/dev/shm"\n%b\n' "${STORAGE_OPTIONS:-}" >>"$directory/cluster/cluster.toml"
for ((replica = 0; replica < replica_count; replica++)); do
    "$fernhollow" start -c "$directory/cluster" --replica "$replica" 2>"$directory/replica-$replica.log" &
    process_ids+=($!)
done
"$fernhollow" status -c "$directory/cluster" --wait-s 40 >/dev/null || { cat "$directory"/replica-*.log; exit 2; }
"${EXAMPLE_DIR:-target/release/examples}/noisy_neighbor" --config "$directory/cluster/cluster.toml" "$@"
exit_code=$?
grep -h 'WARN\|ERROR\|panicked' "$directory"/replica-*.log | cut -c1-200 | tail -5
exit $exit_code
