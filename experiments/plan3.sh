. experiments/lib.sh
R=$PWD/target/release
run_plan() {
  timeout 25 $R/vsrlog-compare --warmup-ms 500 --duration-ms 2000 --min-free-gib 5 vsrlog $R/vsrlog closed:1 closed:1 2>&1 | tail -4
  timeout 25 $R/vsrlog-compare --warmup-ms 500 --duration-ms 2000 --min-free-gib 5 fernhollow $R/fernhollow --replicas 6 --clients 1 closed:1 closed:1 2>&1 | tail -3
  run_traced nopw+od,od,nopw,new "nopw+od:remote nopw:remote new:remote nopw+od:mate new:mate" new $B mission 140 --max-accounts 4000000
  run_bench new $B mission 50 --stages; show_path
  run_bench shared $B mission 40 --shared-cores --stages; show_path
  for scenario in mission_mixed backup_restore payments_day; do
    [ $SECONDS -gt 420 ] || { run_bench new $B $scenario 35 --stages; show_path; }
  done
  echo $SECONDS s
}
print_part
