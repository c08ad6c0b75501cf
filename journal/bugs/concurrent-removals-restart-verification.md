# Two concurrent removals restarted each other's verification

- **How it showed:** Of two `member remove` commands with 90 MB of history, one failed after 10 s with "it has verified only 0 bytes".
- **Cause:** The primary kept one check, and discarded it at each request that named another member.
- **Fix:** Such a request restarts the check once, for both members. The count of verified bytes continues, because a client waits only while it increases.
- **Test:** `concurrent_removals_do_not_restart_each_others_verification`.
