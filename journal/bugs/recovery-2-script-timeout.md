# The reproduction `recovery-2` timed out on a loaded machine

- **Symptom:** Its second `member replace` ran for more than the script's 150 s, at a load average of 200 on 32 cores.
- **Cause:** Inferred, because that run kept no progress, and no repetition stalled. At a load of 70 the command took 65 s: 40 s to copy 309 MiB, and 25 s
  to verify 384 MiB, both paced by the script's `transfer_rate_mib_s = 16`. The failed run had fetched its checkpoint about three times more slowly.
- **Second defect:** Under load, the checkpoint was hundreds of ops old after the script's sleep of 3 s. The new replica then copied the history
  before it was ready, and the script had nothing to interrupt.
- **Fix:** Only the source has the low rates. The script waits for a checkpoint of all transfers, and checks that the copy is incomplete after the restart.
- **Test:** The command now takes 26 s at that load, and 55 s with ten busy processes on its two cores. With `--allow-history-loss` the script fails.
