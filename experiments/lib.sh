# Usage: source this, define run_plan, and call print_part.
export RUST_BACKTRACE=0; X=experiments; W=/var/tmp/bench; mkdir -p $W; NEW=$PWD/../candidate/target/release; OLD=$PWD/../start/target/release
read_disk() { awk '$3=="vda"{print $10/2048, $8, $19, $17/2048}' /proc/diskstats; }
sample_disk() { local last=0 now; while :; do now=$(read_disk | cut -d' ' -f1 | cut -d. -f1); [ $last != 0 ] && printf '%s%s ' $((now - last)) "$(grep -q offering /dev/shm/out.txt || echo L)"; last=$now; sleep 2; done; }
run_bench() { # label directory scenario seconds options
  local label=$1 binary=$2/fernhollow scenario=$3 seconds=$4; shift 4
  printf '%s' "= $label $scenario "; rm -rf /dev/shm/r.json; : > /dev/shm/out.txt; sync; sample_disk > /dev/shm/disk & local sampler=$!
  export EXP_LOG=/dev/shm/latencies; rm -f $EXP_LOG
  timeout $((seconds + 70)) $binary bench scenarios/$scenario.toml --max-duration-s $seconds --json /dev/shm/r.json --directory ${DIR:-$W} "$@" > /dev/shm/out.txt 2>&1
  kill $sampler; python3 $X/report.py /dev/shm/r.json 2>/dev/null || tail -3 /dev/shm/out.txt
  echo "MiB/2s $(cut -d' ' -f1-20 /dev/shm/disk)"; [ -e $EXP_LOG ] && python3 $X/effects.py; unset EXP_LOG
}
show_path() { grep -A11 -m1 '^CRITICAL' /dev/shm/out.txt | tail -11 | awk '{printf "%s/%s ", $(NF-2), $NF}'; echo; }
run_lone() { # directory system files
  local options="--replicas 3"; [ $2 = fernhollow ] && options="--replicas 6 --clients 1 --accounts ${ACCOUNTS:-1000000}"
  timeout 20 $1/vsrlog-compare --min-free-gib 1 --warmup-ms 500 --duration-ms ${MS:-1500} --directory $3 $2 $1/$2 $options closed:1 2>&1 | awk '/^\| closed/{printf "%s/%s ", $6, $8; n=1} END{if(!n) printf "failed "}'
}
read_steal() { awk '/^cpu /{print $9}' /proc/stat; }
run_lones() { # variant
  local directory=$NEW steal=$(read_steal); [ $1 = old ] && directory=$OLD
  printf '%s ' $1; for files in /dev/shm $W; do for system in vsrlog fernhollow; do EXP_ON=$1 run_lone $directory $system $files; done; done; echo "s$(($(read_steal) - steal))"
}
print_part() {
  if [ ! -e /dev/shm/results ]; then run_plan > /dev/shm/results 2>&1; echo 0 > /dev/shm/part; fi
  local part=$(cat /dev/shm/part); echo $((part + 1)) > /dev/shm/part
  tail -c +$((part * 1950 + 1)) /dev/shm/results | head -c 1950
}
