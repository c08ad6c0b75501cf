# Usage: source this, define run_plan, and call print_part.
X=experiments; W=/var/tmp/bench; mkdir -p $W; B=$PWD/../candidate/target/release/fernhollow; OLD=$PWD/../start/target/release/fernhollow
run_bench() { # label binary scenario seconds options
  local label=$1 binary=$2 scenario=$3 seconds=$4; shift 4
  printf '%s' "= $label $scenario "; rm -rf /dev/shm/r.json /dev/shm/marks; mkdir /dev/shm/marks; sync
  timeout $((seconds + 70)) $binary bench scenarios/$scenario.toml --max-duration-s $seconds --json /dev/shm/r.json --directory ${DIR:-$W} "$@" > /dev/shm/out.txt 2>&1
  python3 $X/report.py /dev/shm/r.json 2>/dev/null || tail -3 /dev/shm/out.txt
}
run_traced() { local variants=$1 details=$2; shift 2; EXP=$variants EXP_DIR=/dev/shm/marks run_bench "$@"; EXP=$variants EXP_DIR=/dev/shm/marks python3 $X/timeline.py $details; }
run_loaded() { # The busy loops start with the load.
  : > /dev/shm/out.txt
  ( until grep -q offering /dev/shm/out.txt; do sleep 0.2; done; for i in $(seq 32); do timeout $(($4 + 2)) sh -c 'while :; do :; done' & done; wait ) & local loops=$!
  run_bench "$@"; kill $loops 2>/dev/null; wait $loops
}
show_path() { grep -A11 -m1 '^CRITICAL' /dev/shm/out.txt | tail -11 | awk '{printf "%s/%s ", $(NF-2), $NF}'; echo; }
print_part() {
  if [ ! -e /dev/shm/results ]; then run_plan > /dev/shm/results 2>&1; echo 0 > /dev/shm/part; fi
  local part=$(cat /dev/shm/part); echo $((part + 1)) > /dev/shm/part
  tail -c +$((part * 1950 + 1)) /dev/shm/results | head -c 1950
}
