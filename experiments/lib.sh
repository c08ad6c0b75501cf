# Usage: source this, define run_plan, and call print_part.
X=$(dirname "${BASH_SOURCE[0]}"); B=${B:-/dev/shm/new/release/fernhollow}; R=${R:-/dev/shm/results.d}; mkdir -p $R
run_bench() { # label scenario window_count options
  local label=$1 scenario=$2 count=$3 prefix=$R/$1 started=$SECONDS; shift 3
  [ -e $scenario ] || scenario=scenarios/$scenario.toml
  local left=$((${LIMIT:-9999} - SECONDS)); [ $left -gt 20 ] || return; rm -f $prefix.*
  TRACE_FILE=$prefix.trace timeout $left ${CORES:+taskset -c $CORES} $B bench $scenario --json $prefix.json --directory ${DIR:-/dev/shm} "$@" > $prefix.out 2>&1
  { echo "== $label ${DIR:-shm} $* ($((SECONDS - started)) s)"; python3 $X/report.py $prefix $count 2>&1 || tail -3 $prefix.out; } > $prefix.txt
}
print_part() {
  if [ ! -e /dev/shm/results ]; then run_plan > /dev/shm/plan.log 2>&1; cat /dev/shm/plan.log $(ls -tr $R/*.txt) > /dev/shm/results; echo 0 > /dev/shm/part; fi
  local part=$(cat /dev/shm/part); echo $((part + 1)) > /dev/shm/part
  tail -c +$((part * 1950 + 1)) /dev/shm/results | head -c 1950
}
