# The own TLS provider omitted two steps

- **Found by:** A model's review against the sources of rustls and quinn.
- **Symptom:** Version negotiation offered six draft versions of QUIC, whose packets a replica then ignored. The DER copy of a private key was freed without zeroization.
- **Cause:** The endpoint kept quinn's default versions, and `PrivateKeyDer` does not zeroize itself on drop.
- **Fix:** The endpoint offers version 1 only, and `load_private_key` zeroizes its argument. The key's PEM text still stays in memory, to detect a changed file.
- **Test:** `version_negotiation_offers_only_quic_version_1`. The zeroization has none.
