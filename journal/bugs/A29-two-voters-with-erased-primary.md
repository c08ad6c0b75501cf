# A29, J18: two voters do not survive an erased primary

- **Found by:** a model that read the manual and the journal.
- **Symptom:** nothing commits until `force-new-cluster`, although the backup has every entry.
- **Cause:** an empty replica may not vote, and one vote is no quorum.
- **Open:** no fix was attempted.
- **Test:** `size_two_recovers_an_erased_primary` is expected to fail.
