# Where the session table lives

**Problem.** The primary must judge a request against its whole log, including the uncommitted suffix.
The applied table, with the retained replies, is on the apply thread, and the protocol thread may not
wait for it or read entry bodies.

**Options.**

1. Every replica keeps a second table on the protocol thread, and a new primary scans its uncommitted
   suffix into it. The suffix must then be in memory or be read back during the view change, expiry logic
   exists twice, and a checkpoint has to restore both.
2. A new primary queues requests until its `ViewStart` is applied, then copies the executor's table. From
   then on only its own appends change the copy.

**Choice.** Option 2. It adds one commit round (about 2.5 ms between zones) to a failover, partly hidden
behind the clients' resend. All policy (expiry, the session limit) is at the primary and reaches the
other replicas as `Expire` entries, so the executor has no clock and no configuration that affects which
requests run.

**Renewal of an expired session.** The first plan was: if `SessionExpired` answers the only attempt of a
request, the request certainly did not run, so register again and resend. That is wrong when the network
duplicates the request: one copy executes, its reply is lost, the session expires, the other copy is
rejected, and the client runs the transfer twice. Tombstones with the last request number fix this only
until the tombstone is evicted. Instead, a client that has been idle for half of the session timeout
registers a new session *before* it sends, and `SessionExpired` always means "outcome unknown". A wrong
clock can then cause a needless "unknown", never a second execution.
