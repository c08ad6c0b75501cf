#!/usr/bin/env bash
# 3,000 clients follow the log, and then the transfer history. Fails if that adds more than 5 ms to the writers' p99.
export STORAGE_OPTIONS='log_retention_mib = 64'
patterns=(subscribe:3000 export_tail:3000)
[ "${CONTROL:-0}" != 1 ] || patterns=(idle)
exec bash "$(dirname "$0")/run_neighbor.sh" --duration-s 4 --max-added-p99-ms 5 "${patterns[@]}"
