# One untrusted replica ended subscriptions

**Found by.** An independent tester (a model).

**How it showed.** `tail --follow` exited with 1 after one certificate had expired, while the cluster served.

**Cause.** The poller took `Incompatible` from any replica as final.

**Fix.** It is final only for a pinned replica, or if all replicas are incompatible. Otherwise the next replica is asked.

**Test.** `idle_subscription_skips_a_replica_of_another_cluster`.

**Cost.** None.
