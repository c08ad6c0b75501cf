# Client retries, cancellation and certainty

## Problem

The primary admits only the next request number of a session and drops the rest silently. The real
transport loses nothing while it is connected, but the simulator loses anything. A client may have
8 MiB in flight, so a resend on every timeout would multiply the load exactly when the cluster is slow.

The options below were compared by reasoning and unit tests, not by measurement.

## What a timeout resends

| Option | Cost |
|---|---|
| The whole window | Up to 8 MiB per client and timeout, for a cluster that is only slow |
| The first request | One request per timeout after a real loss: 256 timeouts for a window |
| A 64 KiB prefix; the whole window only if the prefix is answered and the rest still is not | Two timeouts after a real loss of large requests |

The third is used. A new view, a reconnection and a rejection make a loss likely, so they need no
timeout. After a rejection the byte window shrinks to what was admitted.

## Finding the primary without notices

Sending the request itself to each replica in turn costs up to 1 MiB and one timeout per replica.
Instead a timeout repeats the session's `Register` to all replicas: 128 bytes each, idempotent, and
answered with the view by backups and primaries alike. If the session has expired, this creates a second
session with the same nonce. The client closes it unused.

## A numbered request whose caller gave up

Dropping it leaves a gap that blocks the session. Replacing the session makes the outcome of every other
request in flight unknown, and lets the abandoned one execute after later ones. So it is retried to the
end. The price is that a request can execute long after its timeout.

## Certainty

A rejected first attempt looks certain, but a duplicate of that message may be admitted later. So only a
request that was never sent is `NotExecuted`. To make that the usual result of an outage, requests get no
number while the primary is disconnected.

## A mistake

The first version handled a message, and then resent everything if the message showed a newer view. A
`Registered` does both: it opened the window, and the whole window went out twice. Two unit tests caught
it. The client now rewinds first.

## Through a backup

The backup could answer from its own executor, but rejections and registrations arise at the primary, and
each would need a message of its own. Instead one `Relay` message wraps any encoded client message, in either
direction. That copies the body on the protocol thread, which only this degraded path pays. The relayed
connection's id holds the backup and its connection id, masked by its boot id, so neither side keeps a table
and a restarted backup passes no late reply to another client.

The client tries a relay only after a whole timeout without an answer, and only with its 128-byte registration.
Trying at the first timeout would let a merely slow primary answer on both paths, and each change of path resends
the window.
