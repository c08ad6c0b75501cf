//! `vsrlog._native`: the Rust clients, mostly with plain tuples and bytes as arguments and results. The
//! Python package beside it has the public types, and `_native.pyi` declares this module.
//!
//! No Rust thread ever attaches to the interpreter. A Python thread polls each call itself, and is
//! woken through a thread parker or a pipe. So the client's threads can neither deadlock on the GIL
//! nor touch an interpreter that is shutting down.

mod access;
mod errors;
mod ids;
mod ledger;
mod log;
mod notifier;
mod operation;
mod process;
mod records;
mod reports;
mod session;
mod subscription;
mod waiter_lock;

#[pyo3::pymodule]
mod _native {
    #[pymodule_export]
    use crate::access::{list_events, list_grants, lookup_callers, remove_grant, set_grant};
    #[pymodule_export]
    use crate::ids::{generate_transfer_id, generate_transfer_ids};
    #[pymodule_export]
    use crate::ledger::{
        create_accounts, create_transfers, delete_history, find_hold_release, find_op_at_time,
        find_op_before_time, get_summary, get_table_usage, list_holds, list_result_names,
        lookup_accounts, lookup_holds, lookup_references, lookup_transfers, set_table_limits,
        update_accounts,
    };
    #[pymodule_export]
    use crate::log::{
        LogWriter, acquire_writer, append_after, append_records, delete_offset, find_last_position,
        find_offset, get_bounds, get_max_record_bytes, list_offsets, read_records, set_retention,
        store_offset, trim_log,
    };
    #[pymodule_export]
    use crate::notifier::Notifier;
    #[pymodule_export]
    use crate::operation::Operation;
    #[pymodule_export]
    use crate::records::decode_account_states;
    #[pymodule_export]
    use crate::reports::{AccountExport, continue_statement, get_statement, get_trial_balance};
    #[pymodule_export]
    use crate::session::{Session, connect_session};
    #[pymodule_export]
    use crate::subscription::{Subscription, subscribe_to_records, subscribe_to_transfers};
    #[pymodule_export]
    use crate::waiter_lock::{WaiterGuard, WaiterLock};

    #[pymodule_export]
    const MAX_BATCH_SIZE: usize = fernhollow::MAX_BATCH_SIZE;
}
