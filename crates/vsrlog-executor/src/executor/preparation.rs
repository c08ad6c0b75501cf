//! Keeps what [`StateMachine::prepare`] and the validator have computed for a request until its `apply`.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::hint::black_box;

use vsrlog_checkpoint::checkpoint::CheckpointError;
use vsrlog_format::access::Revocation;
use vsrlog_format::entry::{Body, Entry, EntryHeader, EntryKind};
use vsrlog_format::message::join_requests;
use vsrlog_format::quorum::INITIAL_VERSION;
use vsrlog_format::types::{Checksum, OpNumber, Timestamp};

use super::{DeferredPrefetch, Executor, ExecutorEvent, ExecutorOutput, FailedRead, Failure};
use crate::state_machine::{ApplyContext, Prepared, StateMachine, validate_request};

/// The committed entries that are prepared before the first of them is applied.
pub(super) const PREPARATION_GROUP_SIZE: usize = 64;

struct PreparedRequest {
    op: OpNumber,
    /// A view change may replace the entry at `op`.
    body_checksum: Checksum,
    /// The version in which the validator has accepted the request.
    valid_version: Option<u32>,
    value: Option<Prepared>,
}

/// In ascending order of ops.
#[derive(Default)]
pub(super) struct PreparedRequests(VecDeque<PreparedRequest>);

impl PreparedRequests {
    /// Drops the results of the ops before that of `header`, and returns the result for its request.
    fn advance_to(&mut self, header: &EntryHeader) -> Option<&mut PreparedRequest> {
        while self.0.pop_front_if(|request| request.op < header.op).is_some() {}
        self.0.front_mut().filter(|request| {
            (request.op, request.body_checksum) == (header.op, header.body_checksum)
        })
    }

    pub(super) fn take_value(&mut self, header: &EntryHeader) -> Option<Prepared> {
        self.advance_to(header)?.value.take()
    }
}

/// The requests of one prefetch query are released together, and then applied without a gap. So a larger one is alone.
const MAX_JOINED_BYTES: usize = 16 << 10;

impl<S: StateMachine> Executor<S> {
    /// Prepares consecutive committed `entries`, which are applied next.
    pub(super) fn prepare_group(&mut self, entries: &[Entry]) {
        // Another core has written the bodies, and a session is cold among thousands.
        let bodies = entries.iter().map(Entry::get_body);
        black_box(
            bodies.flat_map(|bytes| [bytes.first(), bytes.last()]).flatten().fold(0, |a, b| a ^ b),
        );
        self.state
            .sessions
            .prefetch_sessions(entries.iter().map(|entry| entry.get_header().session));
        entries.iter().for_each(|entry| self.prepare_entry(entry, false));
        let (mut requests, mut request_count) = ([&[][..]; PREPARATION_GROUP_SIZE], 0);
        let is_request = |entry: &&Entry| {
            entry.get_header().kind == EntryKind::Request
                && Revocation::decode_request(entry.get_body()).is_none()
        };
        for entry in entries.iter().filter(is_request) {
            (requests[request_count], request_count) = (entry.get_body(), request_count + 1);
        }
        if request_count > 0 {
            self.state_machine.prepare_batch(&requests[..request_count]);
        }
    }

    /// Prepares the request of `entry`, unless that has been done. One that `awaits_commit` is validated
    /// too, which keeps the decoding of a large typed request off the path from commit to reply.
    pub(super) fn prepare_entry(&mut self, entry: &Entry, awaits_commit: bool) {
        let &EntryHeader { kind, op, body_checksum, .. } = entry.get_header();
        let requests = &self.prepared.0;
        let position = requests.binary_search_by_key(&op, |request| request.op);
        if kind != EntryKind::Request
            || Revocation::decode_request(entry.get_body()).is_some()
            || position.is_ok_and(|index| requests[index].body_checksum == body_checksum)
        {
            return;
        }
        let value = self.state_machine.prepare(entry.get_body());
        if value.is_none() && !awaits_commit {
            return;
        }
        let version = self.state.version.max(INITIAL_VERSION);
        let is_valid = awaits_commit && self.validate_body(entry.get_body(), version).is_ok();
        let request = PreparedRequest {
            op,
            body_checksum,
            valid_version: is_valid.then_some(version),
            value,
        };
        match position {
            Ok(index) => self.prepared.0[index] = request,
            Err(index) => self.prepared.0.insert(index, request),
        }
    }

    /// Fails if `request` must not be in the log while `version` is active. The primary empties such a
    /// request, so a committed one was accepted by another binary.
    pub(super) fn check_request(
        &mut self,
        header: &EntryHeader,
        request: &[u8],
        version: u32,
    ) -> Result<(), Failure> {
        let valid_version =
            self.prepared.advance_to(header).and_then(|request| request.valid_version);
        if valid_version.is_some_and(|valid_version| valid_version <= version) {
            return Ok(());
        }
        let op = self.state.op_gaps.to_original_op(header.op);
        self.validate_body(request, version).map_err(|cause| Failure::Incompatible { op, cause })
    }

    /// Continues after a failed read, so that the repair timeouts of all `bodies` run concurrently.
    pub(super) fn validate_new_requests(
        &mut self,
        bodies: &[Body],
        prefetched: &BTreeSet<Checksum>,
        version: u32,
        timestamp: Timestamp,
        emit: &mut impl FnMut(ExecutorOutput),
    ) {
        let validator = self.state_machine.get_request_validator();
        let context = ApplyContext { timestamp, ..self.get_applied_context() };
        let (mut results, mut failed_reads) = (BTreeMap::new(), Vec::new());
        let (mut jobs, mut deferred_requests) = (Vec::new(), Vec::new());
        let mut deferred_bytes = 0;
        for body in bodies {
            let (request, bytes) = (body.get_checksum(), body.get_bytes());
            // The primary sends a request without a result again.
            if deferred_bytes > 0
                && deferred_bytes + bytes.len() > MAX_JOINED_BYTES
                && !prefetched.contains(&request)
            {
                continue;
            }
            let is_valid = validate_request(validator, bytes, version).is_ok();
            if is_valid && self.may_need_stored_data(bytes) {
                if !prefetched.contains(&request)
                    && let Some(job) = self.create_job(&context, bytes)
                {
                    jobs.push(job);
                    deferred_requests.push(bytes);
                    deferred_bytes += bytes.len();
                    continue;
                }
                // Any other error is left to the request's `Apply`.
                if let Err(CheckpointError::Unavailable(chunk)) =
                    self.state_machine.check_request_data(&context, bytes, &self.checkpoint)
                {
                    let is_lost = self.checkpoint.store.is_lost(chunk);
                    failed_reads.push(FailedRead { request, chunk, is_lost });
                    continue;
                }
            }
            results.insert(request, is_valid);
        }
        let prefetch_query = (!jobs.is_empty()).then(|| join_requests(deferred_requests));
        let query_checksum = prefetch_query.as_ref().map(Body::get_checksum);
        let event =
            ExecutorEvent::Validated { version, timestamp, results, failed_reads, prefetch_query };
        emit(ExecutorOutput::Event(event));
        if let Some(query_checksum) = query_checksum {
            emit(ExecutorOutput::RunPrefetch(DeferredPrefetch { query_checksum, jobs }));
        }
    }

    fn validate_body(&self, request: &[u8], version: u32) -> Result<(), String> {
        let validator = self.state_machine.get_replay_validator();
        validate_request(validator.filter(|_| !request.is_empty()), request, version)
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;
    use std::sync::Arc;

    use bytes::Bytes;
    use vsrlog_checkpoint::checkpoint::{Checkpoint, MemoryChunkStore, Snapshot};
    use vsrlog_format::entry::{EntryContent, LogHead};
    use vsrlog_format::types::ReplicaId;

    use super::*;
    use crate::state_machine::RequestValidator;

    thread_local!(static VALIDATION_COUNT: Cell<usize> = const { Cell::new(0) });

    /// A request is the version that it requires, and its prepared value is a copy of it.
    #[derive(Default)]
    struct VersionedMachine {
        preparation_count: usize,
        batches: Vec<Vec<u8>>,
    }

    impl StateMachine for VersionedMachine {
        fn get_name() -> &'static str {
            "test"
        }

        fn apply(&mut self, _: &ApplyContext, _: &[u8]) -> Vec<u8> {
            Vec::new()
        }

        fn read(&self, _: &[u8]) -> Vec<u8> {
            Vec::new()
        }

        fn capture(&mut self) -> Box<dyn Snapshot> {
            unreachable!("no test takes a checkpoint")
        }

        fn restore(&mut self, _: &Checkpoint) -> Result<(), CheckpointError> {
            Ok(())
        }

        fn get_request_validator(&self) -> Option<RequestValidator> {
            Some(|request, version| {
                VALIDATION_COUNT.set(VALIDATION_COUNT.get() + 1);
                (u32::from(request[0]) <= version).then_some(()).ok_or_else(String::new)
            })
        }

        fn prepare_batch(&mut self, requests: &[&[u8]]) {
            self.batches.push(requests.concat());
        }

        fn prepare(&mut self, request: &Bytes) -> Option<Prepared> {
            self.preparation_count += 1;
            Some(Box::new(request[0]))
        }
    }

    fn create_executor() -> Executor<VersionedMachine> {
        let store = Arc::new(MemoryChunkStore::default());
        Executor::new(ReplicaId(0), VersionedMachine::default(), store)
    }

    fn create_entry(op: u64, request: u8) -> Entry {
        let parent = LogHead { op: OpNumber(op - 1), ..LogHead::default() };
        let content = EntryContent::new(EntryKind::Request, Body::new(vec![request]));
        Entry::new(&parent, parent.epoch, parent.view, parent.timestamp, content)
    }

    #[test]
    fn batch_has_the_requests_of_a_group_in_order() {
        let (mut executor, parent) = (create_executor(), LogHead::default());
        let content = EntryContent::new_time_step(parent.timestamp);
        let time_step = Entry::new(&parent, parent.epoch, parent.view, parent.timestamp, content);

        executor.prepare_group(std::slice::from_ref(&time_step));
        executor.prepare_group(&[time_step, create_entry(2, 20), create_entry(3, 30)]);

        assert_eq!(executor.state_machine.batches, [[20, 30]]);
    }

    #[test]
    fn early_validation_replaces_the_later_one_of_a_valid_request_only() {
        // The required version, the early and the later active one, the result, and the validations.
        for (required, early, later, is_accepted, validation_count) in
            [(1, 1, 1, true, 1), (2, 1, 1, false, 2), (2, 1, 2, true, 2), (2, 2, 1, false, 2)]
        {
            let (mut executor, entry) = (create_executor(), create_entry(1, required));
            executor.state.version = early;
            executor.prepare_entry(&entry, true);
            let result = executor.check_request(entry.get_header(), entry.get_body(), later);
            assert_eq!((result.is_ok(), VALIDATION_COUNT.take()), (is_accepted, validation_count));
        }
    }

    #[test]
    fn request_is_prepared_once_and_gets_no_value_of_a_replaced_entry() {
        let mut executor = create_executor();
        for (op, request) in [(3, 30), (4, 40), (5, 50), (2, 20), (3, 30), (4, 41)] {
            executor.prepare_entry(&create_entry(op, request), op > 2);
        }
        assert_eq!(executor.state_machine.preparation_count, 5);

        let values = [(1, 10), (2, 20), (3, 30), (4, 41), (5, 51), (6, 60)].map(|(op, request)| {
            let value = executor.prepared.take_value(create_entry(op, request).get_header())?;
            Some(*value.downcast::<u8>().unwrap())
        });

        assert_eq!(values, [None, Some(20), Some(30), Some(41), None, None]);
        assert!(executor.prepared.0.is_empty());
    }
}
