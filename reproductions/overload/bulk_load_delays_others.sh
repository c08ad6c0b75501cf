#!/usr/bin/env bash
# 32 sessions send full batches in a closed loop. Fails if that adds more than 5 ms to the p99 of the other clients.
export STORAGE_OPTIONS='log_retention_mib = 64\nmemory_limit_mib = 2500'
pattern=${1:-flood:32}
[ "${CONTROL:-0}" != 1 ] || pattern=idle
exec bash "$(dirname "$0")/run_neighbor.sh" --duration-s 4 --max-added-p99-ms 5 "$pattern"
