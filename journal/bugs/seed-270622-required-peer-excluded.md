# No view started when a required peer had the only, damaged copy of an entry

- **Symptom:** In seed 270622, view changes repeated without end, although two of three voters lacked the damaged entry.
- **Cause:** One of those two had a shutdown marker that required the third. The candidate dropped the third's vote together with its
  log, so the resumed vote no longer counted in full, and the rest was no quorum.
- **Fix:** An excluded voter that another vote requires stays in the confirmation. It has no weight, its log is not selected, and
  `StartView` does not list it.
- **Why that is safe:** A required peer ensures that two boots from copies of one marker are both seen by one replica. That takes
  only its confirmation with equal, synced admissions, which it still gives in both rounds.
- **Model check:** The model of resumption may exclude any required peer, and counts the votes with the code of the candidate.
  Without the confirmation (`--without excluded-peer-confirms`), it finds a violation in five steps. A first version of the
  model did not admit the excluded peer's boot, and failed too: an old copy of that peer's disk then resumed without the admissions that the peer
  had stored. The code did admit it, although no comment said why. That rule is now `excluded-boot-is-admitted`.
- **Tests:** `view_starts_without_the_damaged_entry_of_a_required_peer_once_that_peer_confirms` and
  `required_peer_does_not_count_among_the_voters_without_its_damaged_entry`.
