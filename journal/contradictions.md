# Contradictions between the documents of release 0.2.0

An independent reader (a model) listed 19 places where two documents disagreed. A wording was changed only where the product already did what users need.

| Id | Subject | Resolution |
|---|---|---|
| C1 | A p99 of 10 ms | Open. The README and the known issues state the miss. |
| C4 | Old disks | Both hold. One old disk is tolerated, and the manual forbids using up that tolerance on purpose. |
| C15 | The README denied known wrong answers | It lists them. |
| C16 | A slow backup | The guarantee and the manual name the tenth of the rate that an overloaded cluster gives up. |
| C17 | A full log and view changes | Open as a bug, and listed. The guarantee excepts it, and says that requests wait. |
| C18 | Full disks, membership changes and stores | Open as bugs, and listed. The manual links to them. |
| C19 | `verify` and `store/` | The manual names the store as the exception to both rules. |
| C20 | Scattered old ids | Open as a bug, and listed. The rustdoc no longer denies the delay. |
| C21 | Repeated chains | The sentence applies to a chain whose ids were all new. |
| C22 | Fewer copies | The guarantee names both options. |
| C23 | Converting a directory | The changelog names the sole voter and embedded replicas. |
| C24 | Replacing a session | Both hold: the 4 s include the time for which the client was idle before its request. |
| C25 | Clocks and timers | Both hold. Those sentences concern one wrong clock, and jumps. The limit of guarantee 4 needs half of the voters, with both of their clocks running fast. |
| C26 | Votes after a shutdown | The changelog links to the exception for reboots. |
| C27 | Dropping a future | The guide names `CoalescedCall`, and both say that a sent request may execute. |
| C28 | Exit codes | The manual has 130 and 141. |
| C29 | Retries in Go and Java | The manual names the refusals. |
| C30 | `checkpoint_interval_ops` | The changelog no longer presents it as a key. |
| C31 | `zone_after_zone` | The known issue no longer cites a scenario that does not show it. |
