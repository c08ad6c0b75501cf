# A removed sole voter committed alone beside its running peers

- **How it showed:** A cluster grew from one voter, and then removed it. Its machine was restored from an early snapshot, and acknowledged 476 records that the cluster never had.
- **Cause:** It waits 2 s for a peer to connect, but peers dialed only members.
- **Fix:** Each replica sends *removal notices* to every known address whose id is no member: an authenticated greeting with its epoch. A receiver with an earlier epoch stops, and one
  of at most two voters starts no view meanwhile. The longest measured gap between packets was 504 ms.
- **Result:** The same script lost 195 records in its first restore before the fix, and got no acknowledgment in five restores after it.
- **Rejected:** A list in the membership of those that once were a quorum would spare other clusters the packets, and survive the reuse of an id. But it changes the superblock, the checkpoint
  and the backup catalog, and is empty for a cluster that grew under an earlier release. An ordinary link costs two connections and 20 to 100 packets/s.
- **Tests:** `restored_sole_voter_does_not_serve_after_its_removal`, `only_a_removal_notification_of_a_later_epoch_prevents_a_view`, `notices_go_to_known_addresses_without_a_linked_peer`.
- **Cost:** For each member and removed address, 6 packets and 7.4 kB per second without end, and a DNS lookup about every second for a host name.
- **Limits:** No notice is sent once the id is reused, or by a restarted member whose file lacks the entry.
