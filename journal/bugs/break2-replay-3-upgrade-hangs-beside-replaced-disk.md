# break2-replay-3: an upgrade from release 0.2.0 hung beside a replaced disk

- **Found by:** an independent tester (a model). The [stored confirmations](break-final-4-compatible-build-hangs-beside-replaced-disk.md) had caused it.
- **Symptom:** One voter lagged, one had a replaced disk, and the third had the last checkpoint, of 0.2.0. With the new executable, none answered, and `status` blamed the state machine.
- **Cause:** Such a checkpoint needed an equal peer, and the only one was erased. The lagging voter could not replay up to it, because a changed executable saves no earlier checkpoint.
- **Fix:** The owner presumes the confirmation if it forms a quorum with erased voters, every other voter is changed, and no member has a checkpoint there or later.
  The record stays absent until then, so that a second boot recognizes the checkpoint too. A replica whose executor waits for a comparison reports the replay check, which names the consent.
- **Test:** The reproduction `break2-replay-3`.
- **Cost and limits:** As in 0.2.0, that state spreads if it is wrong, the erased peer had not compared it, and the third was behind. No disk shows that any more.
  If this release saved the checkpoint and was killed before the confirmation, its record does show it, so the cluster waits for the consent. The reproduction `break-final-4b` expects that failure.
- **Rejected:** Letting the erased voter replay up to the checkpoint. With changed logic, its earlier checkpoints would confirm those of the lagging voter, and the two would outvote the owner.
