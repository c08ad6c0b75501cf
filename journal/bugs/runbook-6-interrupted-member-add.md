# runbook-6 and record2-6: an interrupted `member add` blocked every later one

**Found by.** Two independent testers (models).

**How it showed.** `cannot create replica-3.key: File exists`.

**Cause.** The key is created exclusively before the certificate, and only the certificate's existence was checked.

**Fix.** For an id that is no member, a key without a certificate is renamed and both are issued again.

**Test.** `interrupted_issue_of_a_certificate_is_repeated`.
