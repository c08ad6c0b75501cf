. experiments/lib.sh
run_steady() { # label directory system
  local options="--replicas 3"; [ $3 = fernhollow ] && options="--replicas 6 --clients 1"
  printf '%s ' "steady $1 $3"; EXP_ENTRY=backup timeout 40 $2/vsrlog-compare --min-free-gib 1 --warmup-ms 0 --duration-ms 4000 --directory $W $3 $2/$3 $options closed:1{,,,,,} 2>&1 | awk '/^\| closed/{printf "%s/%s ", $6, $8} /Verified/{printf "verified"}'; echo
}
run_plan() {
  EXP_MIX=nopoll run_bench mix $NEW mission 120 --stages; show_path
  EXP_MIX=noearly,nowal run_bench shared $NEW mission 70 --shared-cores
  for variant in old new spare; do printf '%s ' "primary $variant"; directory=$NEW; [ $variant = old ] && directory=$OLD
    for system in vsrlog fernhollow; do for round in 1 2 3; do EXP_ON=$variant EXP_ENTRY=primary MS=1000 ACCOUNTS=100000 run_lone $directory $system /dev/shm; done; done; echo; done
  for system in vsrlog fernhollow; do run_steady old $OLD $system; run_steady new $NEW $system; done
  echo $SECONDS s
  [ $SECONDS -lt 410 ] || return
  sed "s/^accounts = .*/transfers_per_s = 1_000_000/" scenarios/failover_crash.toml > /dev/shm/c.toml; timeout 75 $NEW/fernhollow bench /dev/shm/c.toml --directory /dev/shm 2>/dev/null | grep -E "^kill|^PASS|^FAIL"
}
print_part
