#!/usr/bin/env bash
# Eight sessions repeat batches of old transfers. Fails if that adds more than 5 ms to the p99 of the other clients.
export STORAGE_OPTIONS='checkpoint_interval_mib = 64\nlog_retention_mib = 64\nmemory_limit_mib = 1500'
pattern=${1:-old_retries:8}
[ "${CONTROL:-0}" != 1 ] || pattern=idle
exec bash "$(dirname "$0")/run_neighbor.sh" --history 6000000 --duration-s 8 --max-added-p99-ms 5 "$pattern"
