#!/usr/bin/env bash
# One session opens holds with unique references. Fails if that adds more than 5 ms to the p99 of the other clients.
export REPLICA_COUNT=1
pattern=${1:-holds}
[ "${CONTROL:-0}" != 1 ] || pattern=idle
exec bash "$(dirname "$0")/run_neighbor.sh" --duration-s 25 --transfers-per-s 50000 --max-added-p99-ms 5 "$pattern"
