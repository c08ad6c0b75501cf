# Usage: source this, define run_plan, and call print_part.
X=experiments; W=/var/tmp/bench; mkdir -p $W
start_trace() { perf record -q -a -m 2048 -k CLOCK_MONOTONIC -e block:block_io_start -e block:block_rq_issue -e block:block_rq_complete -o /dev/shm/trace & perf_id=$!; python3 $X/probe.py $W 900 & probe_id=$!; }
stop_trace() { kill $probe_id; wait $probe_id; kill -INT $perf_id; wait $perf_id; perf script -i /dev/shm/trace -F comm,time,event,trace 2>/dev/null | python3 $X/trace.py "$@"; rm /dev/shm/trace; }
run_bench() { # label binary scenario seconds options
  local label=$1 binary=$2 scenario=$3 seconds=$4; shift 4
  echo "== $label $scenario"; rm -f /dev/shm/r.json
  $binary bench scenarios/$scenario.toml --max-duration-s $seconds --json /dev/shm/r.json --directory ${DIR:-$W} "$@" > /dev/shm/out.txt 2>&1
  python3 $X/report.py /dev/shm/r.json || tail -5 /dev/shm/out.txt
}
print_part() {
  if [ ! -e /dev/shm/results ]; then [ -x target/release/fernhollow -o -e built ] || exit 0; run_plan > /dev/shm/results 2>&1; echo 0 > /dev/shm/part; fi
  local part=$(cat /dev/shm/part); echo $((part + 1)) > /dev/shm/part
  tail -c +$((part * 1950 + 1)) /dev/shm/results | head -c 1950
}
