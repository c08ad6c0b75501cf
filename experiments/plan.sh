. experiments/lib.sh
scale() { sed "s/^accounts = .*/transfers_per_s = 1_000_000/" scenarios/$1.toml > /dev/shm/$1_million.toml; echo /dev/shm/$1_million.toml; }
run_first_lane() {
  CORES=0-13
  DIR=/var/tmp run_bench silent failover_silent 1 --shared-cores
  DIR=/var/tmp run_bench light light_loss 0 --shared-cores
  DIR=/var/tmp run_bench entry silent_entry_point 1 --shared-cores
  run_bench upgrade rolling_upgrade 4 --max-duration-s 40 --shared-cores
  run_bench replace replace_all 4 --max-duration-s 90 --shared-cores
  run_bench zone zone_loss 2 --max-duration-s 45 --shared-cores
  run_bench lossf loss_30_failover 0 --max-duration-s 30 --shared-cores
}
run_second_lane() {
  CORES=14-31
  run_bench restart fast_restart_during_zone_loss 1 --shared-cores
  run_bench backlog backlog_view_change 2 --shared-cores
  run_bench far far_behind 2 --shared-cores
}
run_plan() {
  LIMIT=570
  run_bench crash1m $(scale failover_crash) 2
  run_bench silent1m $(scale failover_silent) 1
  run_first_lane & run_second_lane; wait
}
print_part
