//! Tests of vsrlog-storage through its public API.

mod chunk_model;
mod chunk_space;
mod chunks;
mod crash;
mod damage;
mod deferred_scan;
mod directory;
mod file_disk;
mod fixture;
mod history;
mod journal;
mod linked_segments;
mod memory_disk;
mod model;
mod prewrites;
mod read_errors;
mod read_write;
mod space;
mod stamps;
mod trimming;
