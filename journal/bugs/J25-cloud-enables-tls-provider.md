# J25: a program with `ring` panics if it enables `cloud` (open)

- **Found by:** a model that read the journal.
- **Symptom:** `ClientConfig::builder()` of rustls panics, because two provider features are enabled.
- **Cause:** `cloud` enables `aws_lc_rs` through `object_store` and `reqwest`.
- **Why it is open:** Both crates can be built without that feature, but then need a provider. rustls compiles its own only with the feature, and
  [this library's](../tls-provider.md#object-stores) has one cipher suite of TLS 1.3, so archives on some object stores would stop working. It was not built.
  The features for that are `aws-base`, `azure-base` and `gcp-base` of `object_store` 0.14, and `rustls-no-provider` of `reqwest` 0.13. A provider for them needs the record layer of TLS 1.2,
  more cipher suites and more curves, and no test here can reach the stores that need those. `native-tls` would make every build depend on OpenSSL. Installing a default provider
  makes a program's own `install_default` fail, which is the documented remedy.
- **Test:** The reproduction `J25` is expected to fail.
- **Remedy:** Call `CryptoProvider::install_default` at the start of `main`.
