# deploy-11: a replica that restarts with a replaced key is reached only after 5 s

**Cause.** The tokens of stateless resets derive from the private key at the start of the process. After a restart with
another key, dialers ignored the resets and waited for their silence timeout.

**Options.** Only the last one was built.

1. Follow the reloaded key and close the older connections. Each renewal would then interrupt all links, and a key that
   is replaced while the replica is down would still cost 5 s.
2. Store a secret in the data directory. An erased directory would then have the delay instead.
3. Accept a reset with an unknown token if the connection has also been silent for 500 ms and five probes. A forged
   reset gains only a shorter timeout for a connection that is already silent.

**Test.** `restart_with_another_key_is_detected_before_the_silence_timeout`.
