# J25: a program with `ring` panics if it enables `cloud` (open)

- **Found by:** a model that read the journal.
- **Symptom:** `ClientConfig::builder()` of rustls panics, because two provider features are enabled.
- **Cause:** `cloud` enables `aws_lc_rs` through `object_store` and `reqwest`.
- **Why it is open:** Both crates can be built without that feature, but then need a provider. rustls compiles its own only with the feature, and
  [this library's](../tls-provider.md#object-stores) has one cipher suite of TLS 1.3, so archives on some object stores would stop working. It was not built.
- **Test:** The reproduction `J25` is expected to fail.
- **Remedy:** Call `CryptoProvider::install_default` at the start of `main`.
