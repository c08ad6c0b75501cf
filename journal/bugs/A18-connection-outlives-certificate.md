# A18: a connection outlived its certificate (fixed for clients)

- **Found by:** a model that read the manual and the journal.
- **Symptom:** a client stayed connected after its certificate had expired.
- **Cause:** only the handshake checked the expiry.
- **Fix:** the handshake on the client port sets a monotonic deadline, at which the replica closes the connection. The next handshake checks the client's current certificate.
- **Tests:** `connection_ends_when_its_certificate_expires` and `client_reconnects_at_the_expiry_with_its_renewed_certificate`. Both fail without the fix.
- **Cost:** one reconnection for a client whose connection is older than its renewal.
- **Not changed:** links between replicas. Replicas are trusted, and the certificates of `init` expire together, so closing those links would stop a cluster that still works.
