//! A ledger client in a process that forks. No other test may share this process.
#![expect(unsafe_code, reason = "fork has no safe wrapper")]

use std::panic::{AssertUnwindSafe, catch_unwind};

use fernhollow::{Account, Ledger, LedgerClient, LedgerError, Transfer, compose_transfer_id};
use vsrlog::testing::{TEST_TIMEOUT, TestCluster};
use vsrlog::{ClientError, Execution, Wait};

#[track_caller]
fn expect_inherited<T>(result: Result<T, LedgerError>, expected: Execution) {
    let Err(LedgerError::Client(error)) = result else { panic!("expected a client error") };
    assert!(matches!(error, ClientError::Inherited { .. }), "{error}");
    assert_eq!(error.get_execution(), expected);
}

#[test]
fn writes_fail_in_a_child_that_is_forked_during_a_prefetch() {
    let mut cluster = TestCluster::start(1, || Ledger::new().unwrap()).unwrap();
    let client = LedgerClient::new(cluster.connect_client().wait().unwrap());
    // Without a replica, the prefetch of these old ids does not end.
    cluster.stop_all_replicas().unwrap();
    let transfers: Vec<_> = (1..=200)
        .map(|index| Transfer { id: compose_transfer_id(index * 1_000, 1), ..Transfer::default() })
        .collect();
    let prefetched_write = client.create_transfers(&transfers);
    let waiting_write = client.create_transfers(&transfers[..1]);

    // SAFETY: the child takes no lock but the allocator's, and ends without unwinding.
    let child_id = unsafe { libc::fork() };
    assert!(child_id >= 0, "fork failed");
    if child_id == 0 {
        // SAFETY: `alarm` has no precondition. Its signal ends a child that hangs.
        unsafe { libc::alarm(TEST_TIMEOUT.as_secs() as u32) };
        let result = catch_unwind(AssertUnwindSafe(|| {
            expect_inherited(prefetched_write.wait(), Execution::Unknown);
            expect_inherited(waiting_write.wait(), Execution::Unknown);
            for batch in [&transfers[..1], &transfers] {
                expect_inherited(client.create_transfers(batch).wait(), Execution::NotExecuted);
            }
            let accounts = [Account { id: 1, ..Account::default() }];
            expect_inherited(client.create_accounts(&accounts).wait(), Execution::NotExecuted);
        }));
        // SAFETY: `_exit` has no precondition.
        unsafe { libc::_exit(result.is_err().into()) };
    }
    let mut status = 0;
    // SAFETY: `status` is valid for the write.
    assert_eq!(unsafe { libc::waitpid(child_id, &raw mut status, 0) }, child_id);
    assert_eq!(status, 0, "the child failed");
}
