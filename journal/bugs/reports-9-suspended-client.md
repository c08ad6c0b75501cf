# reports-9: an idle client gets `SessionExpired` after a suspension

**Found by** an independent tester (a model). `append` ended with an unknown outcome.

**Cause.** The client's clock omitted suspensions.

**Fix.** Clients read `CLOCK_BOOTTIME`.

**Test.** `idle_client_renews_its_session_after_a_suspension`, with an emulated suspension.

**Cost.** The timeout of a call also includes a suspension.
