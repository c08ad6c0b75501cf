#!/bin/bash
# Runs the variants of PLAN in the first call, and prints the next 1,900 characters of the results in each call.
results=${RESULTS:-/tmp/path-results}; plan=$1; end=$((SECONDS + ${2:-520}))
if [[ ! -e $results ]]; then
    : > $results; echo 0 > $results.part; mkdir -p /dev/shm/path /var/tmp/path
    while read -r scenario seconds accounts directory switches; do
        ((SECONDS < end)) || break
        start=$SECONDS
        { echo "warmup_s = 3"; echo "duration_s = $seconds"; grep -v ^duration_s scenarios/$scenario.toml; } > $results.toml
        env $switches timeout 70 target/release/fernhollow bench $results.toml --directory $directory/path --max-accounts $accounts \
            --stages $OPTIONS > $results.log 2>&1 < /dev/null
        python3 experiments/summarize.py "$scenario $directory $switches $((SECONDS - start))s" < $results.log >> $results
    done < $plan
fi
part=$(cat $results.part); echo $((part + 1)) > $results.part
tail -c +$((part * 1900 + 1)) $results | head -c 1900
