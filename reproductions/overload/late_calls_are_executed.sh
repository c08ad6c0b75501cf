#!/usr/bin/env bash
# Offers more than the cluster can execute, with a timeout on each call. Fails unless 90% of the executed transfers
# are answered in time. The optional argument is open_loop:CLIENTS:TRANSFERS_PER_S_OF_EACH:TIMEOUT_MS.
export STORAGE_OPTIONS='checkpoint_interval_mib = 128\nlog_retention_mib = 64\nmemory_limit_mib = 2500'
pattern=${1:-open_loop:4:2000000:100}
[ "${CONTROL:-0}" != 1 ] || pattern=open_loop:4:200000:100
exec bash "$(dirname "$0")/run_neighbor.sh" --duration-s 4 --min-timely-share 0.9 "$pattern"
