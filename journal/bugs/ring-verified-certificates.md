# A program with `ring` refused a valid authority

- **Found by:** A model's comparison of key types between the `vsrlog` binary and a server that enables `ring`.
- **Symptom:** Under an authority whose P-256 key is a compressed point, that server failed with `BadSignature`. The binary accepted the same files.
- **Cause:** The provider used `webpki::ALL_VERIFICATION_ALGS`, which depends on the program's features and lists `ring` first.
- **Fix:** The provider names the algorithms of `aws-lc-rs`.
- **Test:** None in the workspace, which does not build `ring`. The comparison was repeated with the fix.
