# A backup succeeded across an unmount of its directory

**Found by.** An independent tester (a model).

**How it showed.** It reported success, with its objects split between the volume and the mount point.

**Cause.** Each call resolved the path again.

**Fix.** A writer records the device and inode of the directory that it locks, and compares them around each call.

**Test.** `writer_fails_once_its_directory_is_replaced`.
