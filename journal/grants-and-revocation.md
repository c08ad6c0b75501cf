# Grants, revoked keys and the audit log

## Problem

Any client certificate could lift a freeze or raise a limit, a leaked key needed a new authority, and no record named the caller of a change.

## Revocation

| Option | Result |
|---|---|
| A list in each replica's configuration | Rejected. A replica that is restored or replaced loses it, and no op separates accepted from refused requests. |
| Bind each session to its key, and end the key's sessions | Rejected. A client that rotates its key would lose its session, and with it the outcome of its requests. |
| A replicated list, applied by the executor and enforced by the transport | Chosen. It is in every checkpoint, state transfer and backup, for every state machine. |

Closing connections is not enough, because a backup that has not applied the revocation still forwards the key's requests. A forwarded request therefore carries
a tag of the key, and the primary refuses a listed pair of name and tag. The log does not store the tag, so replay does not depend on it.

A deployment's nodes accept connections for all of their groups, so they poll the catalog's list and keep a copy in the file `revoked-keys`.
Clients have no list. They still accept a removed replica's key as a server's, which only a new authority ends.

## Grants

Only the ledger knows what a ledger or a control is, so the grants are its state. The library supplies the caller's name with each op, and asks the state machine for restricted reads.

| Question | Choice |
|---|---|
| What has a name without a grant? | Everything, until `default` is set. A ledger of an earlier release therefore keeps working, and its log replays with the original results. |
| Does a transfer in another ledger fail its call? | No, it gets the result `not_granted`. Clients merge the calls of many tasks, so one task could otherwise fail the others. |
| What does an unrestricted caller pay? | One lookup for each request. Only a restricted caller's transfers are inspected. |
| How are reads restricted? | The ordinary result is filtered, so no second implementation of a query can differ. A query that cannot be filtered needs `reads` in all ledgers. |
| How does a subscription follow a grant? | A replica serves only entries that it has applied, so it knows the grants as of each entry. Before, it served committed entries. |

## The audit log

A name in each transfer's row would cost bytes and time for each transfer. The ledger stores one row for each change of the caller between ops, and one for each other change.
Both move to the history at each checkpoint. The log has the name once for each session, in its registration.

| Load (`callers_take_at_most_two_bytes_for_each_op`) | History without callers | Added |
|---|---|---|
| 100 ops of 1,000 transfers, from 1 caller | 861,819 bytes | 25 bytes |
| The same from 8 callers | 861,819 bytes | 73 bytes |
| 20,000 ops of 1 transfer, from 1,000 callers | 238,234 bytes | 1.3 bytes for each op |

Operator commands are handled by the protocol and not by the state machine. The primary logs an entry of the kind `OperatorCommand` for each, which the ledger records.
