. experiments/lib.sh
run_plan() {
  run_traced nopw,pw,dm,dm+warm,poll,dm+poll "nopw:remote pw:remote dm+poll:remote nopw:mate pw:mate pw:own" new $B mission 120 --max-accounts 10000000
  export DIR=/dev/shm
  run_traced quiet episodes new $B million 55
  for round in 1 2; do
    run_loaded old $OLD million 12 --max-accounts 4000000
    for variant in none nice force; do EXP=$variant run_loaded $variant $B million 12 --max-accounts 4000000 --stages; show_path; done
    [ $SECONDS -gt 320 ] && break
  done
  echo $SECONDS s
  S=../shared/findings/throughput; timeout 70 $S/measure-budget.sh $B /dev/shm/tp 3 8000000 10 >/dev/null 2>&1; sed -i 's/^history_bytes *$/history_bytes 0/' /dev/shm/tp/*.txt; python3 $S/summarize-budget.py /dev/shm/tp 2
}
print_part
