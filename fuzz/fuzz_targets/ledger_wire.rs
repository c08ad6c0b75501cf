//! Runs [`vsrlog_fuzz::check_ledger_wire`].

#![cfg_attr(fuzzing, no_main)]

vsrlog_fuzz::define_main!(vsrlog_fuzz::check_ledger_wire);
