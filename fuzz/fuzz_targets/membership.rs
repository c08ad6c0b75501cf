//! Runs [`vsrlog_fuzz::check_membership`].

#![cfg_attr(fuzzing, no_main)]

vsrlog_fuzz::define_main!(vsrlog_fuzz::check_membership);
