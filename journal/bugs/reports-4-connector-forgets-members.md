# reports-4: a process cannot create clients after all replicas were replaced

**Found by** an independent tester (a model). `Connector::connect` failed with `Unreachable` while an older client worked.

**Cause.** Each client started from the configured membership.

**Fix.** The clients of a connector share the latest membership. A new client treats it like a current configuration file: any announced membership replaces it. A connector that had no client during the changes still knows only its file.

**Test.** `connector_creates_clients_after_every_configured_replica_was_replaced`.

**Cost.** None.
