# operator-3: a voter that missed a replacement never connects to the new member

**Found by** an independent tester (a model). Two running voters of three committed nothing.

**Cause.** Only the lower id dials, and it had no address for the new member.

**Fix.** After 2 s without a link, the higher id sends a dial request with its address (`dial_requests.rs`). The link itself still has one dialer, so the detection of duplicate processes is unchanged. A request never overrides a known address, so it does not help a voter that has missed both the removal and the reuse of a higher id.

**Test.** `voter_that_missed_a_replacement_connects_to_the_new_member`.

**Cost.** The greeting of a replica grows by 18 bytes. An unreachable replica is dialed by the higher ids too.
