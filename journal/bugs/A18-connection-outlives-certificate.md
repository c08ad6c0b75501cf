# A18: a connection outlived its certificate

- **Found by:** a model that read the manual and the journal.
- **Symptom:** a client stayed connected after its certificate had expired.
- **Cause:** only the handshake checked the expiry.
- **Fix:** the handshake on the client port sets a monotonic deadline, at which the replica closes the connection. The next handshake checks the client's current certificate.
- **Tests:** `connection_ends_when_its_certificate_expires` and `client_reconnects_at_the_expiry_with_its_renewed_certificate`. Both fail without the fix.
- **Cost:** one reconnection for a client whose connection is older than its renewal.
- **Links between replicas:** they were exempt at first, because closing them stops a cluster that still works. But no client can connect to such a
  cluster, and the exemption let a stolen key keep its links. They now end at the expiry too.
- **Removed authorities:** every connection verifies its peer's chain again after `authority.pem` has changed, as of the time of its handshake. That costs
  one atomic load for each turn of a connection, and a rotation needs no restart.
- **Tests of those:** `link_ends_when_the_certificate_of_either_replica_expires` and `connections_end_when_their_authority_is_removed`.
