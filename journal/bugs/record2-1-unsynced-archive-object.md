# Every replica freed a segment whose object was not durable

**Found by.** An independent tester (a model).

**How it showed.** The primary was killed between the rename of an object and the sync of its directory. The replicas
freed their copies, and a power loss then removed the object.

**Cause.** `ensure_archived` took a readable object for a durable one. A backup did the same with the files of an
interrupted one.

**Fix.** Each upload and each eviction syncs the object and its directories, whoever wrote them. A backup syncs each
directory that it uses once. Cost: five syncs per segment and replica in a directory archive, and none in a bucket.

**Test.** `object_of_a_failed_upload_is_synced_before_it_counts_as_archived`,
`reuse_of_an_object_syncs_each_of_its_directories`.
