//! Runs [`vsrlog_fuzz::check_plain_log`].

#![cfg_attr(fuzzing, no_main)]

vsrlog_fuzz::define_main!(vsrlog_fuzz::check_plain_log);
