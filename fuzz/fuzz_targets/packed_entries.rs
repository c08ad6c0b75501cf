//! Runs [`vsrlog_fuzz::check_packed_entries`].

#![cfg_attr(fuzzing, no_main)]

vsrlog_fuzz::define_main!(vsrlog_fuzz::check_packed_entries);
