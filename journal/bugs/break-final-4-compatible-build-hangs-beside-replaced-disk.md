# break-final-4: a rebuilt executable waits beside a replaced disk

- **Found by:** an independent tester (a model).
- **Symptom:** One voter lagged and was upgraded, one had a replaced disk, and the third started with the new executable after a crash. None answered, and no message named a remedy. Release 0.2.0 passes this script.
- **Cause:** No replica can confirm the replay, as in break-final-1.
- **Fix:** None yet.
- **Test:** The reproduction `break-final-4`, `caveats/compatible_build_hangs_beside_replaced_disk.py`.
