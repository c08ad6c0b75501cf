# record2-4: a standby kept clients on a deposed primary

- **Found by:** an independent tester (a model).
- **Symptom:** with the primary and a standby cut off from the other two voters, up to a quarter of the clients got no reply
  in 25 s.
- **Cause:** the primary counted the standby toward R, so both still recommended entry points, and their clients began no
  survey.
- **Fix:** only voters count, and a backup recommends nothing while its primary reports a lost quorum.
- **Tests:** `primary_and_standby_without_a_quorum_recommend_no_entry_point`.
- **Cost:** none known.
