# A damaged key in an embedded store hides its entry

- **Found by:** a model that changed one bit of a key in `store/state.redb` of a stopped replica.
- **Symptom:** after its start, that replica answered a linearizable read of the key with `None`, and stayed verified.
- **Cause:** only an entry that is found has its checksum compared, and redb verifies no checksum on a read. Nothing verifies that a key is absent.
- **Open:** it is not fixed, and guarantee 6 states the limit. None of these options was built or measured:
  - Verify the page of 64 KiB at each miss. That is complete, but each insertion of a new key pays for it on the apply thread.
  - Verify the entries before and after a missing key. That needs a descending scan in `KeyValueStore`, and does not detect a stale block.
  - Give redb a `StorageBackend` with a checksum per block. That covers no other store.
