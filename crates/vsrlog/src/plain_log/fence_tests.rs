//! Competing writers under the testing kit.

use std::collections::BTreeMap;

use vsrlog_client_core::{CallError, Reply};
use vsrlog_format::types::OpNumber;

use super::PlainLog;
use super::format::{
    Query, Request, Response, WriterToken, decode_message, encode_message, encode_size, take_batch,
};
use crate::testing::{Rng, Workload, check_conformance, simulate_application};

#[derive(Default)]
struct WriterModel {
    batch_count: u64,
    /// The first batch that was never sent, as after a timeout in the client's queue.
    lost_number: Option<u64>,
}

/// Writers that take over from each other, keep appending after that, and lose batches.
#[derive(Default)]
struct WriterWorkload {
    writers: Vec<WriterModel>,
    /// The writer of each confirmed acquisition and append, and the number of the batch.
    confirmed: BTreeMap<OpNumber, (usize, Option<u64>)>,
}

fn create_token(index: usize) -> WriterToken {
    (index as u128).to_le_bytes()
}

impl WriterWorkload {
    fn sample_op(&self, rng: &mut Rng) -> OpNumber {
        OpNumber(rng.u64(1..=self.confirmed.last_key_value().map_or(1, |(op, _)| op.0)))
    }
}

impl Workload<PlainLog> for WriterWorkload {
    fn create_request(&mut self, rng: &mut Rng) -> Vec<u8> {
        let writer_count = self.writers.len();
        if writer_count == 0 || rng.u8(..12) == 0 {
            self.writers.push(WriterModel::default());
            return encode_message(&Request::AcquireWriter(create_token(writer_count)), &[]);
        }
        let index = writer_count.saturating_sub(if rng.u8(..4) == 0 { 2 } else { 1 });
        let position = rng.bool().then(|| self.sample_op(rng).into());
        let (token, writer) = (create_token(index), &mut self.writers[index]);
        match rng.u8(..20) {
            0 => return encode_message(&Request::ReleaseWriter(token), &[]),
            1 => {
                let consumer = rng.u8(..3).to_string();
                return encode_message(&Request::SetOffset { consumer, position }, &[]);
            }
            2 => {
                writer.lost_number.get_or_insert(writer.batch_count);
                writer.batch_count += 1;
            }
            _ => {}
        }
        let (number, body) = (writer.batch_count.to_le_bytes(), vec![7; rng.usize(..3000)]);
        writer.batch_count += 1;
        let record = [&encode_size(&body)[..], &body].concat();
        let batch = [&number[..], &encode_size(&record), &record].concat();
        encode_message(&Request::WriterAppend(token), &batch)
    }

    fn create_query(&mut self, rng: &mut Rng) -> Vec<u8> {
        let query = match rng.bool() {
            true => Query::Read { from: self.sample_op(rng).into(), max_count: rng.u32(..5) },
            false => Query::ListOffsets { consumer: None },
        };
        encode_message(&query, &[])
    }

    fn record_reply(&mut self, request: &[u8], result: Result<Reply, CallError>) {
        let Ok(reply) = result else { return };
        let (request, mut batch) = decode_message(request).unwrap();
        let (token, number) = match (request, decode_message(&reply.body).unwrap().0) {
            (Request::AcquireWriter(token), _) => (token, None),
            (Request::WriterAppend(token), Response::Done) => {
                (token, Some(take_batch(&mut batch).unwrap().0))
            }
            _ => return,
        };
        let index = u128::from_le_bytes(token) as usize;
        let lost_number = self.writers[index].lost_number.unwrap_or(u64::MAX);
        assert!(number < Some(lost_number), "op {} follows a hole", reply.op);
        self.confirmed.insert(reply.op, (index, number));
        let (mut last_numbers, mut last_index) = (BTreeMap::new(), None);
        for (op, &(index, number)) in &self.confirmed {
            if let Some(last_number) = last_numbers.insert(index, number) {
                assert_eq!(last_index, Some(index), "op {op} is of a fenced writer");
                assert!(last_number < number, "op {op} is out of order");
            }
            last_index = Some(index);
        }
    }
}

#[test]
fn writers_and_offsets_conform() {
    for seed in 0..3 {
        check_conformance(seed, PlainLog::default, WriterWorkload::default()).unwrap();
    }
}

#[test]
fn writers_neither_interleave_nor_leave_holes_in_the_simulator() {
    let request_count = simulate_application(0..40, PlainLog::default, WriterWorkload::default);
    assert!(request_count.unwrap() > 1000);
}
