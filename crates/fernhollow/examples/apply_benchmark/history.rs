//! Times the reads of the history on one thread, without a network.

use std::time::Instant;

use anyhow::ensure;
use fernhollow::wire::history::{
    ExportPage, ExportRange, LaterTotals, SummedAccount, TransferSums, decode_step, encode_query_at,
};
use fernhollow::wire::{Operation, encode_request};
use vsrlog_executor::state_machine::answer_query;

use crate::driver::LedgerDriver;

const MAX_EXPORTED_COUNT: usize = 20_000_000;

impl LedgerDriver {
    fn read_query(&mut self, query: &[u8]) -> anyhow::Result<Vec<u8>> {
        Ok(answer_query(&mut self.ledger, query, &self.checkpoint)?)
    }

    /// Exports from the first op on, and returns the transfers per second.
    pub(crate) fn measure_export(&mut self) -> anyhow::Result<f64> {
        let (start, mut first_op, mut count) = (Instant::now(), 1, 0);
        while first_op <= self.context.op.0 && count < MAX_EXPORTED_COUNT {
            let ops = ExportRange { first_op, last_op: u64::MAX };
            let reply = self.read_query(&encode_request(Operation::ExportTransfers, &[ops]))?;
            let page = ExportPage::decode(&reply)?;
            (first_op, count) = (page.progress.next_op, count + page.transfers.len());
        }
        Ok(count as f64 / start.elapsed().as_secs_f64())
    }

    /// Reads the totals of account `id` before any transfer, and returns the seconds that it took.
    pub(crate) fn measure_past_balance(&mut self, id: u128) -> anyhow::Result<f64> {
        let start = Instant::now();
        let reply = self.read_query(&encode_query_at(Operation::LookupLaterTotals, 0, &[id]))?;
        let LaterTotals { mut state, op, .. } = decode_step(&reply, 1)?.2[0];
        let (account, mut next_op) = (SummedAccount { id, last_op: op, reserved: 0 }, 1);
        while next_op <= op {
            let query = encode_query_at(Operation::SumTransfers, next_op, &[account]);
            let (_, progress, sums) = decode_step::<TransferSums>(&self.read_query(&query)?, 1)?;
            state.debits -= sums[0].debits;
            state.credits -= sums[0].credits;
            next_op = progress.next_op;
        }
        ensure!((state.debits, state.credits) == (0, 0), "the first totals are {state:?}");
        Ok(start.elapsed().as_secs_f64())
    }
}
