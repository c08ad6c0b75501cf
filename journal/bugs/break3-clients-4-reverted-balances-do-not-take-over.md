# break3-clients-4: a reverted file of balances does not stop the running import

- **Found by:** an independent tester (a model).
- **Symptom:** The removed rows were booked afterwards. The fix of break2-clients-3 caused this.
- **Cause:** A finished file fenced nothing.
- **Fix:** That fix is undone.
- **Test:** The reproduction `break3-clients-4`.
- **Cost:** break2-clients-3 is open again.
