# A cluster from `force-new-cluster` replayed changed logic unchecked

- **Found by:** A test with two builds of one service (a model).
- **Symptom:** An acknowledged total of 100 became 93 without an error.
- **Cause:** The new directories had no stored reply checksum, and no running peer had executed the requests.
- **Fix:** They get the latest checksum that a surviving directory stored for the selected checkpoint, with the new op and manifest.
  A checksum that covers a request with a new op is dropped, because a reply may contain its op.
- **Test:** `forced_replay::changed_logic_stops_until_it_is_reverted_or_accepted`.
