# A far region (a design, not built)

**This design is built, but it is not part of the product yet.** Commit `cbce410c` has it, with a later version of this file that lists what remains. Revert `853d66da` to get it back.

## Problem

Each standby in another region gets its own copy of the log. After the main region is lost, `force-new-cluster` gives the cluster a new id and new certificates.
The old voters can still commit, so both sites can pay out the same balance, and nothing bounds the ops that the standbys lack.

## Proposal

| Part | Design |
|---|---|
| One copy | A member gets a `region`. The primary sends each `Prepare` to one standby of the far region, which [relays](relaying.md) it to the others. Their repairs and state transfers use peers of their own region first. |
| The bound | A replicated setting `max_far_lag`, a duration. Each heartbeat of a far standby names its last durable op and the last heartbeat that it received. From a majority of the far standbys, that is a lease: the primary commits only while it is younger than `max_far_lag`, and while the oldest op that this majority lacks is too. Linearizable reads need the lease as well. A new primary has none until it is granted one. |
| Detaching | An operator's command, the only entry that commits without the lease. It sets `max_far_lag` to unlimited. |
| `failover` | It makes a majority of the far standbys store a fence with the next site epoch, after which they grant no lease. It waits for `max_far_lag` plus the permitted clock drift. It then starts a view from the longest of their logs, with them as the voters. The cluster id and the certificates stay. |
| The site epoch | It precedes the view in every comparison, and is in the superblock and the hello. Clients ignore replies from a lower epoch than the highest that they have seen. |
| Clients | The new view begins a [timeline](timelines.md), so consumers detect lost ops. `failover` leaves an op gap and ends all sessions, because a reply that a client has received may be lost. Ledger clients then register again and repeat their transfers by id. |
| The old site | A replica that meets a higher epoch stops serving, and keeps its log after the last common op. A command replays that suffix and lists its transfers. The replica then rejoins as a standby by state transfer. |
| Switching back | A planned `failover` first stops the admission of requests and waits until the other site has the whole log, so it loses nothing. |

## The promise during a partition

The main region commits for at most `max_far_lag`, and those ops are what a failover can lose. The sites never commit at the same time, unless a clock drifts beyond its bound, or one operator detaches
while another fails over. Two sites cannot exclude the latter, so `failover` refuses if it knows of a detachment, and a witness in a third region could decide it.
A lost op may have paid out a balance that the new site still shows. Only `max_far_lag = 0`, which waits for the far region in each commit, prevents that.

## Order of work

1. The relay, which needs no new state. Measure the link's bytes.
2. The lease and the detachment in the model check, with the invariant that no site commits after the other's fence has expired.
3. The site epoch and `failover` in the simulator, with a checker that permits the loss of only the ops within the bound.
4. The listing and the return of the old site.
