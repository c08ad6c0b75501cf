# reports-1: a rolling restart behind NAT stops the cluster

**Found by** an independent tester (a model). A replica with a new private address stayed without links.

**Cause.** Every dial of a process used one source port, and kept the stale NAT entry alive.

**Fix.** After three dials have timed out, a destination without a connection gets a socket with a new port. This covers replicas, bulk transfers and clients.

**Test.** `source_port.rs` in the transport's tests.

**Cost.** Up to one more socket for each dialing socket and replica.
