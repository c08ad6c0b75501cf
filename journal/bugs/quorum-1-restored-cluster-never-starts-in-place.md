# A restored cluster that was deployed by the manual never started

- **Found by:** Two independent testers (models), on real processes.
- **Symptom:** Once half of the waiting replicas had their directories, the others joined as empty replacements. Their `mv -T` failed, and too few
  replicas could vote.
- **Cause:** A waiting replica joined any id that half of the replicas reported, although a replacement is of no use before the first view.
- **Fix:** A running replica adds one byte to the refusal that names its cluster, until its log has an entry of its own epoch. A waiting replica joins
  as a replacement only if a peer omits that byte. Release 0.2.0 ignores the byte and never sends it.
- **Test:** `restored_directories_are_deployed_one_after_another`.
- **Cost:** If a replica loses its initial directory before the first view, `bootstrap` times out instead of succeeding. That cluster needed `--trust-disk`
  before too.
- **Rejected:** Asking for the peer's status needs a client's certificate, which a replica's machine may lack.
