# `certificate renew --force` renewed a removed replica

- **Found by:** an independent tester (a model).
- **Symptom:** a replica had been removed through another copy of `cluster.toml`, and the client's certificate was deleted. The forced rotation renewed that replica, although the cluster served.
- **Cause:** the members were fetched only with the client's certificate, and a failure was silent.
- **Fix:** the command also tries the operator's certificate and a new one from the authority. It warns if no serving cluster answers.
- **Test:** `rotation_locks_out_a_replica_that_was_removed_through_another_file`.
- **Cost:** none.
