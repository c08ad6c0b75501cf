# operator4-7: a `member` command made an absolute `data_directory` relative

- **Found by:** an independent tester (a model).
- **Symptom:** the operator's `cluster.toml` was in a parent of the data directories. After `member add`, a replica with a copy of that file started on a new, empty directory.
- **Cause:** `Config::save` made every path below the file's directory relative.
- **Fix:** a path that the replaced file has as absolute stays so.
- **Test:** `absolute_path_below_the_file_stays_absolute_after_a_save`.
