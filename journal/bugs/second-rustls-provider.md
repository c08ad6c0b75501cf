# A program with rustls's `ring` provider panicked

- **Found by:** Two trials of the library as a dependency, each by a model.
- **Symptom:** `rustls::ClientConfig::builder()` panicked in a program that enables `ring` and depends on `vsrlog`.
- **Cause:** The transport enabled the provider `aws_lc_rs`, and rustls selects no default among two.
- **Fix:** The transport [enables no provider](../tls-provider.md). The feature `cloud` still does.
- **Test:** `library_enables_no_provider_feature_of_rustls`.
