//! Runs [`vsrlog_fuzz::check_executor`].

#![cfg_attr(fuzzing, no_main)]

vsrlog_fuzz::define_main!(vsrlog_fuzz::check_executor);
