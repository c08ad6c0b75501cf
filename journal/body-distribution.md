# The entry point distributes a large body, and the primary orders its header

## Problem

Every byte left the primary five times. On six machines that was the limit at 1,000,000 transfers/s, while five backups with the
same links idled. At 30 bytes per transfer and 3,000,000 transfers/s the primary would send 450 MB/s. If each of six entry points
sends five copies of its own sixth, each sends 75 MB/s.

## Options

| Option | Verdict |
|---|---|
| Order the header first, and distribute the body afterwards | If the entry point dies, the log has an entry whose body nobody holds, and everything waits for a view change. Not built. |
| Always order a request only after a quorum has acknowledged its body | Free for an entry point in another zone, whose neighbor's receipt arrives with the body. It costs a round trip in the primary's zone. Used only after a late body, see below. |
| Join body and header in the transport, as cut-through forwarding did | The two now arrive on different connections, and the simulator would not cover the join. |
| **Send the body to all, and join it to the header in the core** | Chosen. Consensus is unchanged: a backup forms a whole entry or fetches it. |

Bodies are stored by session and request number, because a benchmark or a retry repeats one checksum. The checksum decides the join.

Cut-through forwarding and the relays in zones are deleted; commit `46c040c` has both. I expected the latency to be equal: the extra hop from
the client to its entry point is paid back by a header that is faster than a body. **It is about 0.5 ms worse** in `mission.toml` (p50 7.2 against
6.6 to 7.0 ms, three alternating runs, together with `entry-points.md`). Cut-through at the entry point is the untried remedy.

## A header without its body

My first plan was to fetch the entry after half a timeout. `flow-control.md` had just shown that this very rule causes the collapse on a saturated
link, since a queued body is not a lost one. So the backup holds the primary's stream, and asks the entry point for a fence behind its bodies.

That had a flaw, which a review found in the simulator: one entry point with slow links to the other backups blocked the log for everybody.

| Links from one entry point to the backups | Median of another client's small requests |
|---|---|
| Uncapped | 0.8 ms |
| 100, 40, 16 Mbit/s | 23, 58, 146 ms |
| 4 Mbit/s | Stalls of up to 761 ms, as the entry point was refused and readmitted ten times in 5 s |

Refusing such an entry point sooner would move its bytes to the primary's link, also when all links are merely busy. Instead, backups send receipts
for a while after a late body, and the primary holds that entry point's requests until a quorum has the body. A false alarm costs one small message
per request. In `entry_point_with_slow_links_rarely_delays_the_clients_of_another`, which has these transmission times at a fiftieth of the size, others wait for under a tenth of the time. A body that
arrives just before the receipts begin gets none, so its own clients can wait for four timeouts.

## Results

Six machines of 8 cores and three client machines, 9,000-byte MTU, commit `6a1dcf0`, one run each, all verified. The bare link
takes 2.4 ms, and 9.7 ms for 512 kB. The bodies were not measured apart from the entry points.

| Load | Sustained | p50, p99 (ms) | Replicas' cores |
|---|---|---|---|
| 3,000,000/s, 4 million accounts, before both changes and on other machines | 2,859,000/s | p99 1,800 | 15.5 |
| 3,000,000/s, 4 million accounts | 3,016,000/s | 17, 298 | 13.7, the busiest 2.6 |
| 3,000,000/s, 40 million accounts | **2,801,000/s** | 18, **23,609** | 11.0 |
| 150,000/s in full batches | 149,000/s | 17, 37 | 2.2 |

In the third run, three replicas fell behind while the accounts were loaded at full speed, and needed two state transfers each under the load. The quorum never waits for
them, so the other three carried nearly everything, and the last replies came after a gap of 13.7 s. That is unsolved.

`peak_gigabit.toml` **failed** with 49% of its rate at commit `b5b79f3`, which is the first form of the entry points. The links carried 140 bytes per transfer, so nothing was sent twice. On a busy machine, entry
points were excluded for lag and their clients resent elsewhere. It was not run again after the later changes to those rules.
