# listed-reply-1: equal replies with a listed `HashSet` counted as diverged

- **Found by:** a model that read the journal, as a part of [J16](J16-differing-typed-states-have-one-digest.md).
- **Symptom:** A correct service replied with a `HashSet` that `into` serializes as a list. All three replicas refused clients.
- **Cause:** The digest of a reply covered the order of every list. Only that of a state ignored a list whose rotation leaves the value equal.
- **State:** Open. The following fix was undone, because it caused break3-replay-5 to -7, and missed break3-replay-4.
- **Fix:** A reply gets the digest of a state if it has such a list, and two decodings of its bytes differ in order. Replicas of release 0.2.0 already disagreed on those
  replies, and all others keep their digest, so a rolling upgrade is not affected.
- **Test:** `replies_with_a_listed_hash_set_have_one_digest` and `reply_without_a_random_order_keeps_the_digest_of_the_previous_release` in `value/list_order.rs`, and the reproduction.
- **Cost:** A typed reply with a list or a tuple is decoded once more, and once for each type of list, after it is sent. A list that is made from a sorted map costs up to 32 more
  decodings, the most if it has two elements. The table has the time to encode and digest a reply, in three alternating runs of a test build on a loaded machine.
- **Rejected:** Ignoring the order of every list that can be rotated. That changes the digest of a listed `BTreeMap`, so a correct cluster would diverge in its upgrade.
- **Limits:** A map with a fixed hasher, or with its keys and values as separate list elements, still counts as diverged.

| Reply | Before | After |
|---|---|---|
| A number | 0.17 to 0.19 µs | 0.24 to 0.26 µs |
| A pair of numbers | 0.44 to 0.46 µs | 1.5 to 1.8 µs |
| 100 numbers | 11 to 12 µs | 33 to 34 µs |
| 100 structs with a string and a list | 130 to 139 µs | 373 to 412 µs |
