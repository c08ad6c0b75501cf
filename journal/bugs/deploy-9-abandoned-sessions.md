# deploy-9: abandoned sessions lock out new clients and operators

**Cause.** A full session table refused every registration, and the sessions of processes that exit without `close` stay
for 300 s. With the defaults, 219 such clients per second fill it.

**Options.** Only the last one was built.

1. Evict the least recently used session. Its client may be alive. Its next request then gets `SessionExpired`, which
   [must mean an unknown outcome](../session-admission.md).
2. End a session with its connection. Clients move between entry points, and a process that has exited closes nothing.
3. Shorten the timeout for all. Every client that pauses for seconds would then register before each request.
4. Grant a timeout of 4 s only above three quarters of the table, and enforce it only when the table is full. The client
   already renews a session after half of the granted timeout, so neither it nor a message changes. No flag is stored
   either: the rank of a session by age only falls, so a later primary evicts only sessions that got the short timeout.

Operators also get 16 sessions beyond the limit, so that a flood of registrations cannot starve them.

**Limits.** The defaults admit about 4,000 abandoned sessions per second; beyond that, registrations wait. If a whole quarter
of the table is in constant use, new clients wait for the ordinary expiry. After `max_sessions` is lowered, an idle client
can get `SessionExpired` from a full table.

**Tests.** `abandoned_sessions_of_a_full_table_do_not_refuse_new_clients` and the three tests after it.
