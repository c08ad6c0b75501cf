# Upgrades of the library

## Problem

Every release so far had another wire version, so each upgrade stopped the cluster and refused its clients. The first start of a new binary also
converted its directory. An operator who tried a rolling upgrade anyway was left with a replica that could neither join nor go back.

## Negotiation

| Option | Result |
|---|---|
| One ALPN name for each version | Rejected. A mismatch is a TLS alert, which names neither end's versions and which released binaries report as a certificate error. |
| One version for the cluster, activated through the log | Rejected. Clients are not members, so they need a negotiation anyway, and an activation prevents a downgrade. |
| A range in the hello, and the highest common version for each connection | Chosen. The lowest version keeps the position of the old field, so a released binary still prints it. |

Each header names its version, so the decoder needs no state, and a relay encodes a message again for its next link. The protocol does not see the
version. A later release must therefore translate in the codec, and a change that cannot be translated, such as a new kind of entry, needs an activation
like that of a state machine's version.

`scripts/rolling-wire-upgrade.sh` ran with a build whose version 6 inverts the fields of every header. It restarted six replicas into that build and back,
at 50,000 transfers/s, with development builds and data in memory on a saturated machine:

| Clients | Verified transfers | Failed requests | Longest gap between commits |
|---|---|---|---|
| Version 5 | 3,080,000 | 0 | 25 ms |
| Versions 5 and 6 | 3,080,000 | 0 | 53 ms |

## The conversion of a directory

| Option | Result |
|---|---|
| Write the old format until a peer is reached | Rejected. Storage would need a writer for each earlier format. |
| Wait inside `Replica::start` | Rejected. A program that starts several replicas from one thread would block at the first. |
| Wait before that call, on the listener of a [formation](bootstrap-in-place.md) | Chosen. Nothing is written, and two waiting replicas find each other. |

A sole voter does not wait, because it serves without a peer. A waiting replica answers no stale read.
