# clients-23: an idle client fails after `session_timeout_ms` is lowered

**Found by** an independent tester (a model). The first request after a rolling restart got `SessionExpired`.

**Cause.** The client kept the timeout of its registration.

**Fix.** Each `ViewNotice` has its sender's setting, and the client uses the lowest. During the rolling restart, a client that is connected only to replicas with the old setting can still get the error.

**Test.** `idle_session_is_replaced_after_a_replica_announces_a_lower_timeout`.

**Cost.** Four reserved bytes of `ViewNotice`.
