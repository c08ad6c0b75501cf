# callers-8: a client that is paused with an unread reply gets `SessionExpired`

**Found by** an independent tester (a model). The next request failed with an unknown outcome.

**Cause.** The idle time counted from the handling of the last answer.

**Fix.** It counts from the first transmission of the last answered request or registration. After half of the timeout no further request gets a number, and the session is replaced once the numbered ones are answered. No request is ever sent in two sessions.

**Test.** `session_is_replaced_after_a_pause_with_an_unread_reply`, `session_whose_registration_was_slow_is_replaced_only_once`.

**Cost.** One more registration after a request that took half of the session timeout.
