. experiments/lib.sh
B=/dev/shm/new/release/fernhollow; OLD=/dev/shm/old/release/fernhollow
show_path() { grep -A11 -m1 '^CRITICAL' /dev/shm/out.txt | tail -11 | awk '{printf "%s:%s/%s ", $1, $(NF-2), $NF}'; echo; }
run_loaded() { # The busy loops start with the load.
  : > /dev/shm/out.txt
  ( until grep -q offering /dev/shm/out.txt; do sleep 0.2; done; for i in $(seq 32); do timeout 30 sh -c 'while :; do :; done' & done; wait ) & local loops=$!
  run_bench "$@"; kill $loops 2>/dev/null; wait $loops
}
run_mission() { EXP=$1 run_bench $1 $B mission 30 --stages; show_path; grep -m1 offering /dev/shm/out.txt | cut -c1-12; }
run_first_part() {
  sync
  for variant in packed plain nofill plain nofill packed; do run_mission $variant; done
  DIR=/dev/shm run_loaded busy-old-shm $OLD million 26
  DIR=/dev/shm run_loaded busy-new-shm $B million 26 --stages; show_path
  run_loaded busy-new $B million 26 --stages; show_path
  run_loaded busy-old $OLD million 26
}
run_second_part() {
  run_bench shared $B mission 25 --stages --shared-cores
  run_bench new $B mission_mixed 25 --stages
  DIR=/dev/shm run_bench shm $B million 25 --stages; show_path
  run_bench new $B million 25 --stages; show_path
  run_bench new $B backup_restore 30 --stages
  run_bench new $B payments_day 30 --stages; show_path
}
call=$(cat /dev/shm/call 2>/dev/null || echo 0); echo $((call + 1)) > /dev/shm/call
case $call in 0) run_first_part ;; 1) run_second_part ;; esac >> /dev/shm/results 2>&1
tail -c +$((call * 1950 + 1)) /dev/shm/results | head -c 1950
