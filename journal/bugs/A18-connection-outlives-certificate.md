# A18: a connection outlives its certificate

- **Found by:** a model that read the manual and the journal.
- **Symptom:** a client stays connected after its certificate has expired.
- **Cause:** only the handshake checks the expiry.
- **Open:** no fix was attempted.
- **Test:** `connection_ends_when_its_certificate_expires` is expected to fail.
