# deploy-4: no cluster forms if a machine maps its own name to 127.0.1.1

**Cause.** Only the lowest address of a name was bound and dialed, on the assumption that all machines get the same answers.
They do not: Debian and cloud-init map the own name to a loopback address, and a name can keep a stale record.

**Listening.** Preferring an address that is not loopback fails if the resolver returns no other. So an ambiguous name binds
a wildcard. Clusters on one machine keep their specific addresses, because their replicas may share a port.

**Dialing.** A timer that rotates the addresses above the transport was rejected: a replica has two connections to a peer, and
the rotation could stop with one of them at a wrong address. Each link therefore rotates by itself after a failed dial. It
reports an error only after a round of all addresses, so that a foreign cluster at a stale one fails no client.

**Limit.** Addresses are not dialed in parallel, so each silent one before the right one delays a new connection by a second.

**Tests.** `replica_whose_name_maps_to_a_loopback_address_is_reachable_at_another_one` and
`silent_and_foreign_addresses_are_skipped_without_an_error`.
