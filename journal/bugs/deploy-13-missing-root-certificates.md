# deploy-13: an `http://` archive needed root certificates

- **Found by:** An independent tester (a model).
- **Symptom:** On an image without `/etc/ssl`, the replica exited with "builder error".
- **Cause:** The HTTP client loads the system's certificates whatever the URL is, and the message omitted the error's source.
- **Fix:** With an `http://` endpoint, the client is built without them if they cannot be loaded. They are tried first, because a provider of credentials may use HTTPS.
  Any other store now reports "No CA certificates were loaded from the system".
- **Tests:** `only_an_https_endpoint_needs_root_certificates`, and the reproduction `deploy-13`.
