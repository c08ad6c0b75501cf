# break6-replay-2: a lagging voter with the previous executable waives the consent

This bug is open.

- **Found by:** an independent tester (a model).
- **Symptom:** The primary had changed logic without a new version. One voter was down, and the third acknowledged a request before it had applied that far. After a crash of all, the previous build replayed that request with another result.
- **Cause:** The two voters with the previous build are an unchanged majority, although neither has executed the request. The fix of core4-4 covers only a changed voter.
- **Not fixed, because:** It was found too late for a tested change of the protocol. A fix is left to try: a voter with another record and a stored checksum of the replies could overrule an unchanged majority, unless the checksum of an unchanged voter covers that op. That may also fix core4-8.
- **Test:** The reproduction `break6-replay-2`, which is expected to fail.
