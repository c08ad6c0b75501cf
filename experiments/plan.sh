B=$PWD/target/release/fernhollow; export RUST_BACKTRACE=0
export BIN_DIR=$PWD/target/release EXAMPLE_DIR=$PWD/target/release/examples TMPDIR=/dev/shm
run_bench() { local scenario=$1 seconds=$2; shift 2; [ $SECONDS -lt 370 ] || return
  echo -n "$scenario $seconds: "; rm -f /dev/shm/r.json
  timeout 75 $B bench scenarios/$scenario.toml --max-duration-s $seconds --json /dev/shm/r.json --directory ${DIR:-/dev/shm} "$@" > /dev/shm/out.txt 2>&1
  python3 experiments/report.py /dev/shm/r.json 2>/dev/null || tail -2 /dev/shm/out.txt; }
run_neighbor() { echo -n "${KNOBS:-}${LANES:-} ${TMPDIR:1:3} "; timeout 40 bash reproductions/overload/run_neighbor.sh --control-s 1 "$@" 2>&1 | grep -v '^pattern\|^Error\|Killed\|WARN' | sed 's/ errors {[^}]*}/ E/g; s/, /,/g' | cut -c1-260; }
run_plan() {
  for i in 1 2 3 4 5 6 7 8; do dd if=/dev/zero of=/dev/shm/warm$i bs=16M count=160 status=none & done; wait; rm /dev/shm/warm*
  export STORAGE_OPTIONS='log_retention_mib = 64\nmemory_limit_mib = 2500'
  run_neighbor --timeline --duration-s 3 flood:32
  KNOBS=0.33,3,1 run_neighbor --timeline --duration-s 3 flood:32
  KNOBS=0.33,3,0.33 run_neighbor --timeline --duration-s 3 flood:32
  TMPDIR=/var/tmp run_neighbor --duration-s 3 flood:32
  run_neighbor --duration-s 3 --min-timely-share 0.9 open_loop:4:4000000:100 open_loop:16:5000000:100
  export STORAGE_OPTIONS='checkpoint_interval_mib = 64\nlog_retention_mib = 64\nmemory_limit_mib = 1500'
  LANES=1 run_neighbor --history 6000000 --timeline --duration-s 4 old_retries:8
  run_neighbor --history 6000000 --duration-s 4 old_retries:8
  TMPDIR=/var/tmp run_neighbor --history 6000000 --duration-s 4 old_retries:8
  export STORAGE_OPTIONS=
  REPLICA_COUNT=1 run_neighbor --duration-s 25 --transfers-per-s 50000 holds
  STORAGE_OPTIONS='log_retention_mib = 64' run_neighbor --duration-s 3 subscribe:3000 export_tail:3000
  echo $SECONDS s
  run_bench old_retries 25
  run_bench failover_slow_disks 15
  run_bench link_saturation 30
  run_bench million 12
  run_bench overload 20
  run_bench many_clients_failover 15 --shared-cores
  run_bench sustained_overload_links 12
  head -1 /proc/stat; echo $SECONDS s
}
[ -e /dev/shm/results ] || { run_plan > /dev/shm/results 2>&1; echo 0 > /dev/shm/part; }
part=$(cat /dev/shm/part); echo $((part + 1)) > /dev/shm/part
tail -c +$((part * 1950 + 1)) /dev/shm/results | head -c 1950
