# break3-keys-5: an offline backup by root keeps an upgraded store from starting

- **Found by:** an independent tester (a model).
- **Symptom:** The replica of another user failed with `EACCES`.
- **Cause:** Opening a store of release 0.2.0 creates `state.header`, which then belonged to root.
- **Fix:** A new copy gets the owner of `state.redb`.
- **Test:** The reproduction `break3-keys-5`.
- **Cost:** None.
