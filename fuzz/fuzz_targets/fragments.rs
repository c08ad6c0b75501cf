//! Runs [`vsrlog_fuzz::check_fragments`].

#![cfg_attr(fuzzing, no_main)]

vsrlog_fuzz::define_main!(vsrlog_fuzz::check_fragments);
