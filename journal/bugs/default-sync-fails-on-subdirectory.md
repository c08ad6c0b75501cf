# The default of `Disk::sync_all_files` failed on a subdirectory

- **Cause:** It synced each name of `list_files`. `FileDisk` lists a subdirectory and not its files, so a wrapper of it that relied on the default could not open a copied directory.
- **Fix:** The method has no default, so such a wrapper no longer compiles.
- **Rejected:** Skipping subdirectories would leave the history unsynced, which is what the call is for.
