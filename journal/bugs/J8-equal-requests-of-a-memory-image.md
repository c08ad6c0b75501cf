# J8: equal requests of two runs of a memory image execute once

**Found by** a review of the journal (a model). **Open.**

**Symptom.** Both runs send equal bytes under one request number, and both calls succeed with the reply of one execution.

**Cause.** The second request is the same message as a duplicate of the first, which must not execute. No rule of the replicas can tell them apart.

**Untried fix.** A nonce per request, stored with the entry and returned in the reply, would separate calls that begin after the snapshot. The entry header has one free byte,
so that needs a new format of entries, checkpoints and backups. A call that is pending in the image is one call in both runs in any case.

**Test.** `clone_takes_no_reply_to_an_equal_request_of_the_original` is expected to fail.
