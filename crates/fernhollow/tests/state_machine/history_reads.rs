//! The reads of the history that take several steps, as a client performs them.

use fernhollow::wire::history::{
    DeletionBound, DeletionPlan, DeletionRequest, ExportPage, ExportRange, HistoryCut,
    LastDeletedTransfer, LaterTotals, Progress, SummedAccount, TransferSums, decode_step,
    encode_query_at,
};
use fernhollow::wire::{Operation, ReplyError, decode_reply, encode_request};
use fernhollow::{AccountState, ExportedTransfer, TransferState};
use vsrlog::OpNumber;

use crate::fixture::TestLedger;

/// Why a read did not start at its first op.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Gap {
    DeletedBefore(u64),
    IncompleteBefore(u64),
}

fn check_progress(progress: Progress, first_op: u64) -> Result<(), Gap> {
    match progress {
        Progress { first_retained_op: op, .. } if first_op < op => Err(Gap::DeletedBefore(op)),
        Progress { first_complete_op: op, .. } if first_op < op => Err(Gap::IncompleteBefore(op)),
        _ => Ok(()),
    }
}

impl TestLedger {
    pub(crate) fn read_page(&mut self, first_op: u64) -> ExportPage {
        let ops = ExportRange { first_op, last_op: u64::MAX };
        ExportPage::decode(&self.read_query(&encode_request(Operation::ExportTransfers, &[ops])))
            .unwrap()
    }

    pub(crate) fn export_transfers(
        &mut self,
        mut next_op: u64,
    ) -> Result<Vec<ExportedTransfer>, Gap> {
        let mut transfers = Vec::new();
        while next_op <= self.op.0 {
            let page = self.read_page(next_op);
            check_progress(page.progress, next_op)?;
            transfers.extend(page.transfers);
            next_op = page.progress.next_op;
        }
        Ok(transfers)
    }

    pub(crate) fn lookup_transfers(&mut self, ids: &[u128]) -> Vec<TransferState> {
        let reply = self.read_query(&encode_request(Operation::LookupTransfers, ids));
        decode_reply(&reply, ids.len(), TransferState::from_bytes).unwrap().1
    }

    pub(crate) fn find_op_at_time(&mut self, time_ms: u64) -> u64 {
        let reply =
            self.read_query(&encode_request(Operation::FindOpAtTime, &[time_ms * 1_000_000]));
        decode_reply(&reply, 1, Some).unwrap().1[0]
    }

    pub(crate) fn find_time_boundary(&mut self, time_ms: u64) -> u64 {
        let reply =
            self.read_query(&encode_request(Operation::FindTimeBoundary, &[time_ms * 1_000_000]));
        decode_reply(&reply, 1, Some::<[u64; 2]>).unwrap().1[0][0]
    }

    /// Returns the op and the timestamp of the latest write up to `op`.
    pub(crate) fn find_write_time(&mut self, op: u64) -> [u64; 2] {
        let reply = self.read_query(&encode_request(Operation::FindWriteTime, &[op]));
        decode_reply(&reply, 1, Some).unwrap().1[0]
    }

    /// Returns the debits and the credits of each of `ids` after `op`.
    pub(crate) fn read_past_totals(
        &mut self,
        op: u64,
        ids: &[u128],
    ) -> Result<Vec<[u128; 2]>, Gap> {
        Ok(self
            .read_past_states(op, ids)?
            .iter()
            .map(|state| [state.debits, state.credits])
            .collect())
    }

    /// Returns the state of each of `ids` after `op`.
    pub(crate) fn read_past_states(
        &mut self,
        op: u64,
        ids: &[u128],
    ) -> Result<Vec<AccountState>, Gap> {
        let reply = self.read_query(&encode_query_at(Operation::LookupLaterTotals, op, ids));
        let (_, progress, later) = decode_step::<LaterTotals>(&reply, ids.len()).unwrap();
        check_progress(progress, op + 1)?;
        assert!(later.iter().all(|totals| totals.is_pending == 0));
        let mut totals: Vec<_> = later.iter().map(|totals| totals.state).collect();
        let accounts: Vec<_> = (ids.iter().zip(later))
            .map(|(&id, totals)| SummedAccount { id, last_op: totals.op, reserved: 0 })
            .collect();
        let mut next_op = op + 1;
        while accounts.iter().any(|account| account.last_op >= next_op) {
            let reply =
                self.read_query(&encode_query_at(Operation::SumTransfers, next_op, &accounts));
            let (_, progress, sums) = decode_step::<TransferSums>(&reply, ids.len()).unwrap();
            check_progress(progress, next_op)?;
            for (totals, sums) in totals.iter_mut().zip(sums) {
                totals.debits -= sums.debits;
                totals.credits -= sums.credits;
                totals.debits_pending = totals.debits_pending.wrapping_sub(sums.pending[0]);
                totals.credits_pending = totals.credits_pending.wrapping_sub(sums.pending[1]);
            }
            next_op = progress.next_op;
        }
        Ok(totals)
    }

    pub(crate) fn apply_edit(&mut self, request: &[u8]) -> Result<(), ReplyError> {
        decode_reply::<u8, u8>(&self.apply_request(request), 0, Some).map(drop)
    }

    pub(crate) fn apply_deletion(&mut self, request: DeletionRequest) -> Result<(), ReplyError> {
        let reply = self.apply_request(&encode_request(Operation::DeleteHistory, &[request]));
        decode_reply::<[u64; 2], _>(&reply, 1, Some).map(drop)
    }

    fn plan_deletion(&mut self, bound: DeletionBound) -> DeletionPlan {
        let reply = self.read_query(&bound.encode_query());
        // Unlike the write that follows, this read may use the archive.
        self.store.take_counters();
        decode_step(&reply, 1).unwrap().2[0]
    }

    pub(crate) fn submit_deletion(
        &mut self,
        op: u64,
        end_timestamp_ns: u64,
        requested_timestamp_ns: u64,
    ) -> Result<(), ReplyError> {
        let request =
            DeletionRequest { op, end_timestamp_ns, requested_timestamp_ns, ..Default::default() };
        self.apply_deletion(request)
    }

    pub(crate) fn delete_before_op(&mut self, op: u64) -> DeletionPlan {
        let request = DeletionRequest { awaits_plan: 1, ..DeletionRequest::without_plan(op) };
        self.apply_deletion(request).unwrap();
        let plan = self.plan_deletion(DeletionBound::Op(OpNumber(0)));
        self.submit_deletion(plan.op, plan.end_timestamp_ns, 0).unwrap();
        plan
    }

    /// Like [`Self::delete_before_op`], with the step that version 3 has added.
    pub(crate) fn delete_and_store_last_transfer(&mut self, op: u64) -> LastDeletedTransfer {
        let request = DeletionRequest { awaits_plan: 1, ..DeletionRequest::without_plan(op) };
        self.apply_deletion(request).unwrap();
        let reply = self.read_query(&encode_request::<u8>(Operation::FindLastDeletedTransfer, &[]));
        let (_, transfers) = decode_reply(&reply, 1, Some::<LastDeletedTransfer>).unwrap();
        self.apply_edit(&encode_request(Operation::StoreLastDeletedTransfer, &transfers)).unwrap();
        self.delete_before_op(op);
        transfers[0]
    }

    pub(crate) fn delete_before_time(&mut self, time_ms: u64) -> Result<DeletionPlan, ReplyError> {
        let timestamp_ns = time_ms * 1_000_000;
        let plan = self.plan_deletion(DeletionBound::Time { timestamp_ns });
        self.submit_deletion(plan.op, plan.end_timestamp_ns, timestamp_ns).map(|()| plan)
    }

    /// Submits the deletion of commit `a31b98e`. `time_ms` is that of the last deleted transfer.
    pub(crate) fn delete_history(&mut self, op: u64, time_ms: u64) -> Result<(), ReplyError> {
        let cut = HistoryCut { op, timestamp_ns: time_ms * 1_000_000, shortens_window: 0 };
        self.apply_edit(&encode_request(Operation::DeleteHistory, &[cut]))
    }
}
