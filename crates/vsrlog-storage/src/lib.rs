//! The write-ahead log and superblock of vsrlog.
