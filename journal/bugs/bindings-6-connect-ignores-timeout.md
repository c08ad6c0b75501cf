# bindings-6: connecting ignores its timeout during a name lookup

- **Found by:** an independent tester (a model).
- **Symptom:** With a silent name server and a limit of 1 s, `ConnectLog` returned after 10 s.
- **Cause:** `Connector::new` waited for the first lookup without a limit, in every language. The C library ran it in `block_in_place`, where a close
  cannot end its task.
- **Fix:** That wait ends after `connect_timeout`, and the C library runs it on a blocking thread.
- **Test:** `silent_name_server_fails_at_the_timeout`, and the reproduction `bindings-6`.
- **Cost:** If a name resolves late and no replica answers, connecting can take up to twice its timeout.
