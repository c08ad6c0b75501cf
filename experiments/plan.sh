export RUST_BACKTRACE=0
cd ${ROOT:-../candidate}
NEW=${NEW:-$PWD/target/release/fernhollow}; OLD=${OLD:-$PWD/../start/target/release/fernhollow}; N=${N:-$PWD/target/release/examples/noisy_neighbor}
W=${W:-/dev/shm/plan}; mkdir -p $W
condense() { tr -s ' ' | awk '/^CRITICAL/{s=1;next} /^total/{s=0} s{printf "%s %s %s/%s, ", $1, $3, $(NF-5), $(NF-3)} /^SLOWEST/{print "";r=1;next} r&&r++<6{printf "%s; ",$0} /^THREADS/{t=1;print "";next} t&&t++<7{printf "%s %s/%s, ", $1,$3,$5} END{print ""}'; }
neighbor() ( # label binary stages? arguments
  label=$1 f=$2 stages=$3; shift 3; d=$W/run; rm -rf $d; mkdir $d; p=(); n=${REPLICA_COUNT:-3}
  trap 'kill -9 "${p[@]}" 2>/dev/null; wait 2>/dev/null; rm -rf $d' EXIT
  $f init $d/c --replica-count $n --base-port 24000 >/dev/null
  printf '\n[storage]\nruntime_directory = "/dev/shm"\n%b\n' "$STORAGE_OPTIONS" >>$d/c/cluster.toml
  for ((r=0;r<n;r++)); do $f start -c $d/c --replica $r 2>$d/$r.log & p+=($!); done
  $f status -c $d/c --wait-s 40 >/dev/null
  timeout 50 $N --config $d/c/cluster.toml --control-s 1 --timeline "$@" > $d/out 2>&1 & q=$!
  if [ $stages = 1 ]; then until grep -q "has started" $d/out || ! kill -0 $q; do sleep 0.1; done; sleep 0.5; $f stages -c $d/c --duration-s 3 | condense > $d/stages; fi
  wait $q; echo -n "$label "; grep ' | [0-9]' $d/out | sed 's/ errors {[^}]*}/ E/g'
  [ $stages = 0 ] || { grep '^\[' $d/out | tr -d ' '; cat $d/stages; }
)
bench() { local label=$1 f=$2 scenario=$3 seconds=$4; shift 4; [ $SECONDS -lt ${LIMIT:-370} ] || return
  echo -n "$label $scenario $seconds: "; rm -f $W/r.json
  timeout 100 $f bench scenarios/$scenario.toml --max-duration-s $seconds --json $W/r.json --directory $W "$@" > $W/out.txt 2>&1
  python3 experiments/report.py $W/r.json 2>/dev/null || tail -2 $W/out.txt; }
run_plan() {
  for i in 1 2 3 4 5 6 7 8; do dd if=/dev/zero of=$W/warm$i bs=16M count=200 status=none & done; wait; rm $W/warm*
  STORAGE_OPTIONS='log_retention_mib = 64'
  for pattern in subscribe export_tail; do for s in 1 0; do
    neighbor old $OLD $s --duration-s 4 $pattern:3000; neighbor new $NEW $s --duration-s 4 $pattern:3000
  done; done
  STORAGE_OPTIONS='checkpoint_interval_mib = 64\nlog_retention_mib = 64\nmemory_limit_mib = 1500'
  for s in 1 0; do
    neighbor old $OLD $s --history 6000000 --duration-s 5 old_retries:8; neighbor new $NEW $s --history 6000000 --duration-s 5 old_retries:8
  done
  STORAGE_OPTIONS='log_retention_mib = 64\nmemory_limit_mib = 2500'
  for s in 1 0; do for delay in 3000 1000 0; do DELAY_US=$delay neighbor $delay $NEW $s --duration-s 4 flood:32; done; done
  STORAGE_OPTIONS= REPLICA_COUNT=1 neighbor new $NEW 1 --duration-s 6 --transfers-per-s 50000 holds
  echo $SECONDS s $(head -1 /proc/stat)
  bench new $NEW many_clients_failover 40 --max-accounts 4000000; grep -i 'cores\|late' $W/out.txt | cut -c1-200 | head -6
  bench new $NEW single_transfers 12 --max-accounts 4000000 --stages; grep -i 'cores\|late' $W/out.txt | cut -c1-200 | head -4; condense < $W/out.txt
  for delay in 3000 1000; do DELAY_US=$delay bench $delay $NEW million 8 --max-accounts 2000000; done
  for i in 1 2; do bench old $OLD mission 10 --max-accounts 2000000; bench new $NEW mission 10 --max-accounts 2000000; done
  echo $SECONDS s $(head -1 /proc/stat)
}
[ -z "$SMOKE" ] || return 0
[ -e $W/results ] || { run_plan > $W/results 2>&1; echo 0 > $W/part; }
part=$(cat $W/part); echo $((part + 1)) > $W/part
tail -c +$((part * 1950 + 1)) $W/results | head -c 1950
