//! Import jobs: their uploads, and the stored result of each row. `journal/import-jobs.md` has the reasons.
//!
//! A row is identified by its job's name and its index. [`execution`] pays a row only if its stored result is not
//! final, and stores the new result in the same op. So no client, clock or deletion can make a row succeed twice.
//!
//! Jobs stay for ever. A job takes memory for each change of result between consecutive rows, and not for each row.

mod execution;
mod rules;
mod store;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use vsrlog::{Bytes, Deadline};
use zerocopy::{FromBytes, Immutable, IntoBytes};

pub(super) use self::store::JobSnapshot;
use super::memory::{BYTES_PER_JOB, BYTES_PER_SPAN, compute_part_bytes};
use crate::records::get_id_time_ms;
use crate::wire::jobs::{
    JobPart, JobRow, JobStatus, PAGE_ROW_COUNT, ResultSpan, RowDigest, RowResult,
};

/// The results of the rows of one page.
type PageResults = Vec<Option<RowResult>>;

#[derive(Clone, Default)]
struct Job {
    name_id: u128,
    status: JobStatus,
    /// By page number. No list is empty.
    pages: BTreeMap<u32, Arc<[ResultSpan]>>,
}

impl Job {
    fn count_spans(&self) -> u64 {
        self.pages.values().map(|spans| spans.len() as u64).sum()
    }

    fn decode_page(&self, page: u32) -> PageResults {
        let mut results = vec![None; PAGE_ROW_COUNT as usize];
        let spans = self.pages.get(&page).map_or(&[][..], |spans| spans);
        for (index, result) in spans.iter().flat_map(|span| span.iter_results()) {
            results[(index % PAGE_ROW_COUNT) as usize] = Some(result);
        }
        results
    }
}

fn encode_page(page: u32, results: &PageResults) -> Arc<[ResultSpan]> {
    let mut spans = Vec::<ResultSpan>::new();
    for (offset, result) in (0..).zip(results) {
        let Some(RowResult { result, transfer_id }) = *result else { continue };
        let span = ResultSpan {
            id_time_ms: transfer_id.map_or(0, get_id_time_ms),
            first_id_number: transfer_id.unwrap_or(0) as u32,
            first_index: page * PAGE_ROW_COUNT + offset,
            row_count: 1,
            result: result as u32,
        };
        let is_continued = |last: &&mut ResultSpan| {
            (last.result, last.id_time_ms, last.first_index + last.row_count)
                == (span.result, span.id_time_ms, span.first_index)
                && (span.id_time_ms == 0
                    || last.first_id_number.wrapping_add(last.row_count) == span.first_id_number)
        };
        match spans.last_mut().filter(is_continued) {
            Some(last) => last.row_count += 1,
            None => spans.push(span),
        }
    }
    spans.into()
}

/// What a checkpoint stores of an upload beside its parts.
#[derive(Clone, Copy, Default, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
struct UploadHeader {
    id: u128,
    /// Of all rows that were staged.
    digest: RowDigest,
    /// Counts all uploads, so a number and a part's number never name other bytes.
    number: u64,
    /// When the next step is due if it is committed, and otherwise when it expires.
    deadline_ns: u64,
    /// One more than the index of its last row.
    end_index: u32,
    /// The parts that have executed.
    first_part_number: u32,
    /// One more than the number of its job if it is committed, and otherwise 0.
    job_ordinal: u32,
    /// The permission of the commit's caller.
    may_override_limits: u16,
    is_adoption: u16,
    /// The caller of the commit, for the audit log.
    caller_number: u32,
    reserved: [u32; 3],
}

#[derive(Clone)]
struct Upload {
    header: UploadHeader,
    /// Each is a valid [`JobPart`].
    parts: VecDeque<Bytes>,
    /// The sum of [`compute_part_bytes`] of those.
    memory_bytes: u64,
}

impl Upload {
    fn new(header: UploadHeader) -> Self {
        Self { header, parts: VecDeque::new(), memory_bytes: 0 }
    }

    fn append_part(&mut self, part: Bytes) {
        self.memory_bytes += compute_part_bytes(&decode_part(&part));
        self.parts.push_back(part);
    }

    /// Removes the first parts that are of one page, and returns their rows.
    fn take_page(&mut self) -> Vec<JobRow> {
        let get_page = |part: &Bytes| decode_part(part).get_first_index() / PAGE_ROW_COUNT;
        let (page, mut rows) = (self.parts.front().map(get_page), Vec::new());
        while self.parts.front().is_some_and(|part| Some(get_page(part)) == page) {
            let bytes = self.parts.pop_front().expect("it has a first part");
            let part = decode_part(&bytes);
            self.memory_bytes -= compute_part_bytes(&part);
            self.header.first_part_number += 1;
            rows.extend(part.unpack_rows());
        }
        rows
    }

    fn find_job_number(&self) -> Option<usize> {
        (self.header.job_ordinal as usize).checked_sub(1)
    }
}

fn decode_part(bytes: &[u8]) -> JobPart<'_> {
    JobPart::decode(bytes).expect("only valid parts are staged")
}

#[derive(Clone, Copy, Default, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
struct JobCounters {
    upload_count: u64,
    /// The transfers that jobs have created.
    transfer_count: u64,
    /// 1 if the last op of the timer was a step of a job.
    has_last_turn: u64,
}

#[derive(Default)]
pub(super) struct JobTable {
    /// In the order of their first commits. A snapshot shares those that it writes.
    jobs: Vec<Arc<Job>>,
    job_numbers: BTreeMap<u128, usize>,
    /// Those that are committed take their steps in this order.
    uploads: VecDeque<Upload>,
    counters: JobCounters,
    /// The numbers of the jobs that have changed since the last capture.
    changed_numbers: BTreeSet<usize>,
    span_count: u64,
}

impl JobTable {
    pub(super) fn count_transfers(&self) -> u64 {
        self.counters.transfer_count
    }

    pub(super) fn compute_memory_bytes(&self) -> u64 {
        self.jobs.len() as u64 * BYTES_PER_JOB
            + self.span_count * BYTES_PER_SPAN
            + self.uploads.iter().map(|upload| upload.memory_bytes).sum::<u64>()
    }

    pub(super) fn find_next_deadline(&self) -> Option<Deadline> {
        self.uploads.iter().map(|upload| Deadline(upload.header.deadline_ns)).min()
    }

    fn find_job(&self, name_id: u128) -> Option<&Job> {
        self.job_numbers.get(&name_id).map(|&number| &*self.jobs[number])
    }

    fn get_job_mut(&mut self, number: usize) -> &mut Job {
        self.changed_numbers.insert(number);
        Arc::make_mut(&mut self.jobs[number])
    }

    fn append_job(&mut self, job: Job) -> usize {
        self.span_count += job.count_spans();
        self.job_numbers.insert(job.name_id, self.jobs.len());
        self.jobs.push(Arc::new(job));
        self.jobs.len() - 1
    }
}
