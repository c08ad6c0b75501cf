# J29: with over 256 restart records, a start examined other replicas' directories

- **Found by:** The fix of [an earlier bug](start-examines-records-of-other-replicas.md), which left it open.
- **Symptom:** A start could hang on another replica's file system, or delete the record of a crashed peer in another container.
- **Cause:** It looked up the path of each older record itself, and in its own mount namespace.
- **Fix:** A record names its mount namespace, and only a start in that namespace examines it. A thread does so, for which the start waits at most 5 s.
- **Test:** `record_of_another_mount_namespace_is_never_obsolete`. The timeout has no test, because that needs a file system that hangs.
- **Cost:** A record of a namespace that has ended occupies 8 KiB until a reboot.
