# Failure detection, placement and handover

## Problems

1. All-to-all heartbeats every 5 ms cost an idle replica 13 to 16% of a core.
2. The timeout grew only after a false suspicion, by which time the view had changed.
3. A primary yielded only if its quorum round trip was twice the best plus 5 ms, which misses 1 ms.
4. With four replicas running, one that was four checkpoints behind became the primary (`independent-audit.md`).
5. Every planned stop of the primary cost a suspicion timeout.

## Heartbeats

A heartbeat now leaves only with news, or every 20 ms. Three heartbeats per timeout would be too few under loss,
so an overdue one switches the replica and its peers to 5 ms for a second. Six idle processes, both versions measured
on a machine that other work saturated: 4,900 wake-ups/s and 32% of a core each before, 900 and 17% after.

The first version let the primary idle between requests too. A stall of 40 ms could then look like 60, so a primary
stays at 5 ms for a second after its last entry. Not built: a much longer interval between backups, which would
help them but not the primary, and needs an expiry per link.

## The timeout

A silence that comes close to the timeout now raises it before anybody complains. With a factor of three on the excess, the
timeout of a flapping backup outgrew outages that doubled each time; two is used. A primary that commits no longer resigns because
heartbeats are late. No history predicts a first stall: a crash must be detected within 100 ms, so a longer stall
looks the same.

## Distance

| Measure | Zones 1, 2 and 3 ms apart | Objection |
|---|---|---|
| Quorum round trip | 1, 1, 2 | Misses the millisecond that the farthest clients pay in the second zone |
| Plus the mean round trip | 2.2, 2.6, 4 | 0.4 ms is within the noise |
| Plus the largest | 3, 4, 5 | A central replica far from any quorum can tie with the best |
| Twice the quorum's, plus the largest | 4, 5, 7 | Used |

Noise caused three kinds of needless handover.

- Queueing at a busy primary lengthens its own round trips most. A minimum over 1 to 2 s moved a primary among equal
  zones in the simulator; 16 to 32 s does not.
- Two seconds after a start on a starved machine, the minimums had not converged, and the primary yielded to the
  worst zone. Candidates now announce their fourth smallest sample, and the primary compares a value as far below its
  own minimum, so noise only delays a handover.
- The server read the clock and then took heartbeats that had arrived later, which gave impossibly short samples.

## Lag

The audit's case had two causes. Lag was measured against a replication quorum of peers, which four running replicas
with two slow ones do not have; candidates now compare with the best peer. And ratings were ignored after two failed
view changes, which the slow disks caused; lag now counts for five, and a slow sync of the view number is lag too.

At 2,000,000 transfers/s on too few cores, the primary fell 400 ms behind its backups because it has more work,
yielded, and so did its successor. Comparing rates does not work: with a full pipeline they are equal, however
slow the primary is. The successor must now have been idle half of the time.

## Handover

The primary names a successor in its heartbeat, and keeps serving. Draining first would only move the wait from the
requests in flight to the new ones, and add a state that can hang. In the simulator, with zones 2 ms apart, no request
takes 15 ms during six shutdowns in a row. An operator's choice pins the view, or placement would undo it in a second.
