# Damage in a different page of every embedded store stopped the cluster for good

- **Found by:** a model that changed one value in `store/state.redb` of each of three replicas, each in another page.
- **Symptom:** each replica stopped at its damaged value. After the restart all waited for chunks, and `force-new-cluster` found no intact checkpoint.
- **Cause:** a replica served the pages of its store only after a successful restore, and each restore needed a page from a peer.
- **Fix:** a restore that lacks a page attaches a source of the pages that match their hashes. That source is incomplete, so fetched copies are not freed.
- **Test:** `replicas_with_damage_in_different_pages_repair_each_other`.
- **Cost:** such a restore reads the store once more.
