//! The exported functions. Only they handle raw pointers.

#![expect(unsafe_code, reason = "a C interface receives raw pointers")]

use std::{ptr, slice};

use crate::client::Client;
use crate::message::{Request, count_words};
use crate::types::call::{Arguments, Completion};
use crate::types::ledger::Uint128;

/// Returns a client whose first call must be `Connect`, or null if the process has no resources for its event loop.
/// A forked child must not use the clients of its parent.
#[unsafe(no_mangle)]
pub extern "C" fn vsrlog_create_client() -> *mut Client {
    // The runtime panics if it cannot start a thread.
    let client = std::panic::catch_unwind(Client::new).ok().and_then(Result::ok);
    client.map_or(ptr::null_mut(), |client| Box::into_raw(Box::new(client)))
}

/// Starts `operation`, and copies its arguments and items before it returns. Writes execute in the order of these
/// calls. `call_id` is not 0, and differs from that of every incomplete call and every handle.
///
/// Returns false if the client is closed. Otherwise the call has exactly one completion.
///
/// # Safety
///
/// `client` is not destroyed, `arguments` is readable, and so are `size_bytes` bytes at `items`. Neither needs
/// any alignment.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn vsrlog_start_call(
    client: *const Client,
    call_id: u64,
    operation: u8,
    arguments: *const Arguments,
    items: *const u8,
    size_bytes: usize,
) -> bool {
    // SAFETY: The caller guarantees that the pointers are valid, and `items` is not read if it may be null.
    let (client, arguments, items) = unsafe {
        let items = if size_bytes == 0 { &[] } else { slice::from_raw_parts(items, size_bytes) };
        (&*client, arguments.read_unaligned(), items)
    };
    client.start_call(operation, Request { call_id, arguments, items })
}

/// Blocks until a call completes. The caller passes the result to `vsrlog_free_completion`.
///
/// Returns null once the client is closed and every completion has been returned.
///
/// # Safety
///
/// `client` is not destroyed.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn vsrlog_wait_for_completion(client: *const Client) -> *mut Completion {
    // SAFETY: The caller guarantees that the pointer is valid.
    let words = unsafe { &*client }.wait_for_completion();
    words.map_or(ptr::null_mut(), |words| Box::into_raw(words).cast())
}

/// Frees a completion and its data.
///
/// # Safety
///
/// `completion` is an unchanged result of `vsrlog_wait_for_completion`, and is not used again.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn vsrlog_free_completion(completion: *mut Completion) {
    // SAFETY: The pointer is a box of words, whose length follows from the header at its start.
    drop(unsafe {
        let word_count = count_words(&*completion);
        Box::from_raw(ptr::slice_from_raw_parts_mut(completion.cast::<u64>(), word_count))
    });
}

/// Ends the session, and fails the incomplete calls. It waits for the primary for at most 0.5 seconds, and may be
/// called again.
///
/// # Safety
///
/// `client` is not destroyed.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn vsrlog_close_client(client: *const Client) {
    // SAFETY: The caller guarantees that the pointer is valid.
    unsafe { &*client }.close_session();
}

/// Closes and frees a client.
///
/// # Safety
///
/// `client` is a result of `vsrlog_create_client`. No thread uses it, now or later.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn vsrlog_destroy_client(client: *mut Client) {
    // SAFETY: The caller passes the ownership of the box.
    unsafe { Box::from_raw(client) }.close_session();
}

/// Writes `count` new transfer ids: ascending UUIDv7 with the current time.
///
/// # Safety
///
/// `ids` is aligned, and writable for `count` items.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn vsrlog_generate_transfer_ids(ids: *mut Uint128, count: usize) {
    for (index, id) in fernhollow::generate_transfer_ids(count).enumerate() {
        // SAFETY: `index` is below `count`.
        unsafe { ids.add(index).write(zerocopy::transmute!(id)) };
    }
}

#[cfg(test)]
mod tests {
    use zerocopy::IntoBytes;

    use super::*;
    use crate::Operation;
    use crate::types::call::{ConnectSettings, ErrorKind, Execution};

    #[test]
    fn invalid_calls_complete_with_errors_and_a_closed_client_starts_none() {
        let settings = |abi_version| ConnectSettings { abi_version, ..Default::default() };
        let connect = Operation::Connect as u8;
        let invalid_path = [settings(ConnectSettings::ABI_VERSION).as_bytes(), &[0xff]].concat();
        let calls = [
            (0, Vec::new(), "operation 0 is unknown"),
            (Operation::GetSummary as u8, Vec::new(), "not connected"),
            (connect, vec![1, 2, 3], "lack the settings"),
            (connect, settings(0).as_bytes().to_vec(), "abi_version is 0"),
            (connect, invalid_path, "the configuration path is not UTF-8"),
        ];
        let (client, arguments) = (vsrlog_create_client(), Arguments::default());
        // SAFETY: All pointers are valid, and each is freed once.
        unsafe {
            for (call_id, (operation, items, expected_text)) in (1..).zip(calls) {
                let (items, size) = (items.as_ptr(), items.len());
                assert!(vsrlog_start_call(client, call_id, operation, &arguments, items, size));
                let completion = vsrlog_wait_for_completion(client);
                let Completion { size_bytes, error_kind, execution, .. } = *completion;
                assert_eq!(
                    ((*completion).call_id, error_kind, execution),
                    (call_id, ErrorKind::InvalidRequest, Execution::NotExecuted)
                );
                let data = slice::from_raw_parts(completion.add(1).cast(), size_bytes as usize);
                let message = str::from_utf8(data).unwrap();
                assert!(message.contains(expected_text), "{message}");
                vsrlog_free_completion(completion);
            }
            vsrlog_close_client(client);
            assert!(!vsrlog_start_call(client, 9, connect, &arguments, ptr::null(), 0));
            assert!(vsrlog_wait_for_completion(client).is_null());
            vsrlog_destroy_client(client);
        }
    }
}
