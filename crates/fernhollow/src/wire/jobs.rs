//! The requests and replies of import jobs.
//!
//! A client stages rows in an *upload*, which pays nothing. A commit verifies the upload, and starts a *run* of the job with
//! a given name. The ledger then executes the rows by itself, and stores each result under the row's index.

use zerocopy::{FromBytes, Unalign};

use super::history::decode_single_item;
use super::{
    Operation, PackedTransfers, ReplyError, RequestHeader, compute_max_batch_size,
    decode_reply_body, decode_transfer_request, encode_request, encode_transfers,
};
use crate::records::{Transfer, compose_generated_id, define_records, mix_bits};
use crate::results::{Refusal, TransferResult};

/// A staged part, and a step of a run, have only rows with the same `index / PAGE_ROW_COUNT`. That bounds the time for
/// which either occupies the apply thread.
pub const PAGE_ROW_COUNT: u32 = 2_048;

/// One row of a job.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct JobRow {
    /// Identifies the row in its job.
    pub index: u32,
    /// A hash of the row's other data, such as an invoice number that the ledger does not store.
    pub ignored_hash: u32,
    /// A combination of the flags of this type.
    pub flags: u8,
    /// Its `id` is ignored, and it has no flag but `unique_reference` and `allow_overdraft`.
    pub transfer: Transfer,
}

impl JobRow {
    /// The row fails with `account_has_transfers` unless all totals of its debit account are zero.
    pub const OPENS_DEBIT_ACCOUNT: u8 = 1;
    /// The same for its credit account.
    pub const OPENS_CREDIT_ACCOUNT: u8 = 2;
    /// In an [adoption](JobCommit::is_adoption), the row has failed with `duplicate_reference` instead of succeeding.
    pub const IS_DUPLICATE: u8 = 4;

    /// Returns the transfer with the other fields in place of its id, which is how a row is staged.
    fn pack_row(&self) -> Transfer {
        let id = u128::from(self.flags) << 64
            | u128::from(self.ignored_hash) << 32
            | u128::from(self.index);
        Transfer { id, ..self.transfer }
    }

    fn unpack_row(transfer: Transfer) -> Self {
        Self {
            index: transfer.id as u32,
            ignored_hash: (transfer.id >> 32) as u32,
            flags: (transfer.id >> 64) as u8,
            transfer: Transfer { id: 0, ..transfer },
        }
    }
}

define_records! {
    /// Describes a set of rows, whatever the order in which they were added.
    RowDigest {
        /// The sum of the hashes of their transfers, each with its row's index as the id. It detects accidents,
        /// and is not cryptographic.
        content_hash: u128,
        /// The sum of their amounts.
        amount_sum: u128,
        /// The sum of the hashes of `index + 2^32 * ignored_hash`, as a u64.
        ignored_hash: u64,
        /// Their number.
        row_count: u64,
    }

    /// The item of [`Operation::CommitJob`].
    JobCommit {
        /// Identifies the job for ever.
        name_id: u128,
        /// The upload with the rows of this run. A run without rows needs none.
        upload_id: u128,
        /// Free for the client. [`JobStatus::file_hash`] returns it.
        file_hash: u128,
        /// Must equal the digest of the upload.
        staged: RowDigest,
        /// The rows of the whole job. It can change only while none has a final result.
        row_count: u32,
        /// The current [`JobStatus::run_count`].
        expected_run_count: u32,
        /// 1 if the run only records that an earlier release has decided its rows. If an account has the id `name_id`, as
        /// after an import of such a release, the first run must be an adoption. No other run can be one.
        is_adoption: u64,
    }

    /// The state of a job. All fields are zero for an unused name.
    JobStatus {
        /// That of its latest commit.
        file_hash: u128,
        /// The rows that have succeeded in any run.
        paid: RowDigest,
        /// The rows that have failed with `duplicate_reference`.
        duplicates: RowDigest,
        /// The rows of the whole job.
        row_count: u32,
        /// The commits so far, and the cancellations that have stopped a run.
        run_count: u32,
        /// The rows that the current run has yet to execute. The job is running unless it is zero.
        remaining_count: u64,
    }

    /// The item of [`Operation::ReadJob`].
    JobQuery {
        /// The job.
        name_id: u128,
        /// The first page of rows whose results are returned.
        first_page: u64,
        /// The reply ends with the page in which it has reached this many spans.
        min_span_count: u64,
    }

    /// Consecutive rows of one page with the same result and consecutive transfer ids. A row that no run has executed
    /// is in no span.
    ResultSpan {
        /// The id time of their transfers, or 0 if they have none.
        id_time_ms: u64,
        /// The low 32 bits of the first transfer's id.
        first_id_number: u32,
        /// The index of the first row.
        first_index: u32,
        /// The number of rows.
        row_count: u32,
        /// The code of a [`TransferResult`]. An adopted payment has `exists`.
        result: u32,
    }
}

impl RowDigest {
    /// Adds `row` to the set.
    pub fn add_row(&mut self, row: &JobRow) {
        let content = Transfer { id: row.index.into(), ..row.transfer };
        // XXH3's 128-bit hash of inputs this short took a third of a step's time.
        let words: [u64; 14] = zerocopy::transmute!(content);
        let mix_word =
            |(low, high), word| (mix_bits(low ^ word), mix_bits(u64::wrapping_add(high, word)));
        let (low, high) = words.into_iter().fold((1, 2), mix_word);
        self.content_hash =
            self.content_hash.wrapping_add(u128::from(high) << 64 | u128::from(low));
        let ignored_word = u64::from(row.ignored_hash) << 32 | u64::from(row.index);
        self.ignored_hash = self.ignored_hash.wrapping_add(mix_bits(ignored_word));
        self.amount_sum += u128::from(row.transfer.amount);
        self.row_count += 1;
    }

    /// Returns the digest of `rows`.
    pub fn from_rows<'a>(rows: impl IntoIterator<Item = &'a JobRow>) -> Self {
        let mut digest = Self::default();
        rows.into_iter().for_each(|row| digest.add_row(row));
        digest
    }
}

/// The stored result of one row.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RowResult {
    /// The result of its latest execution.
    pub result: TransferResult,
    /// The transfer of that execution, unless it has none.
    pub transfer_id: Option<u128>,
}

impl RowResult {
    /// Returns whether the row has succeeded.
    pub fn is_paid(self) -> bool {
        matches!(self.result, TransferResult::Ok | TransferResult::Exists)
    }

    /// Returns whether no run executes the row again. A unique reference expires, but its duplicate stays one.
    pub fn is_final(self) -> bool {
        self.is_paid() || self.result == TransferResult::DuplicateReference
    }
}

impl ResultSpan {
    /// Yields the index and the result of each row.
    ///
    /// # Panics
    ///
    /// If `result` is no code. [`decode_job_page`] returns no such span.
    pub fn iter_results(self) -> impl Iterator<Item = (u32, RowResult)> {
        let result = TransferResult::from_code(self.result as u8).expect("the code is valid");
        (0..self.row_count).map(move |offset| {
            let number = self.first_id_number.wrapping_add(offset);
            let transfer_id = (self.id_time_ms != 0)
                .then(|| compose_generated_id(self.id_time_ms, number.into()));
            (self.first_index + offset, RowResult { result, transfer_id })
        })
    }
}

/// Yields the [`Operation::StageRows`] requests for `rows`, whose indexes ascend.
pub fn encode_upload(
    upload_id: u128,
    rows: &[JobRow],
    max_request_bytes: usize,
) -> impl Iterator<Item = Vec<u8>> {
    let header = encode_request(Operation::StageRows, &[upload_id]);
    let part_size = compute_max_batch_size(max_request_bytes.saturating_sub(header.len())).max(1);
    let pages =
        rows.chunk_by(|row, next| row.index / PAGE_ROW_COUNT == next.index / PAGE_ROW_COUNT);
    pages.flat_map(move |page| page.chunks(part_size)).map(move |part| {
        let transfers = Vec::from_iter(part.iter().map(JobRow::pack_row));
        [&header[..], &encode_transfers(&transfers)].concat()
    })
}

/// Decodes the reply to [`Operation::ReadJob`].
pub fn decode_job_page(body: &[u8]) -> Result<(JobStatus, Vec<ResultSpan>), ReplyError> {
    let (_, page) = decode_reply_body(body, |span_count, rest| {
        let (status, rest) = JobStatus::read_from_prefix(rest).ok()?;
        let spans = <[Unalign<ResultSpan>]>::ref_from_bytes_with_elems(rest, span_count).ok()?;
        let spans = Vec::from_iter(spans.iter().map(Unalign::get));
        let is_valid = |span: &ResultSpan| {
            TransferResult::from_code(span.result as u8).is_some()
                && span
                    .first_index
                    .checked_add(span.row_count)
                    .is_some_and(|end| end <= status.row_count)
        };
        spans.iter().all(is_valid).then_some((status, spans))
    })?;
    Ok(page)
}

/// The rows of one [`Operation::StageRows`], as a valid `create_transfers` request.
#[derive(Clone, Copy)]
pub struct JobPart<'a> {
    pub(crate) bytes: &'a [u8],
    pub(crate) transfers: PackedTransfers<'a>,
}

impl<'a> JobPart<'a> {
    pub(crate) fn decode(bytes: &'a [u8]) -> Result<Self, Refusal> {
        let transfers = decode_transfer_request(bytes)?;
        if transfers.count_transfers() > PAGE_ROW_COUNT as usize {
            return Err(Refusal::ItemCountOutOfRange);
        }
        Ok(Self { bytes, transfers })
    }

    pub(crate) fn get_first_index(&self) -> u32 {
        self.transfers.iter_ids().next().expect("a request has a transfer") as u32
    }

    pub(crate) fn unpack_rows(&self) -> Vec<JobRow> {
        self.transfers.unpack_transfers().into_iter().map(JobRow::unpack_row).collect()
    }
}

/// A valid write that concerns a job.
#[expect(clippy::large_enum_variant, reason = "it is never stored, and a box would allocate")]
pub enum JobWrite<'a> {
    /// Appends a part to the upload with an id, or begins that upload.
    Stage(u128, JobPart<'a>),
    /// Starts a run.
    Commit(JobCommit),
    /// Discards the upload with an id, or the remaining rows of the job with that name id.
    Cancel(u128),
}

impl<'a> JobWrite<'a> {
    pub(super) const OPERATIONS: [u8; 3] =
        [Operation::StageRows as u8, Operation::CommitJob as u8, Operation::CancelJob as u8];

    pub(super) fn decode(header: &RequestHeader, item: &'a [u8]) -> Result<Self, Refusal> {
        if header.operation == Operation::CommitJob as u8 {
            return decode_single_item(header, item).map(Self::Commit);
        }
        if header.operation == Operation::CancelJob as u8 {
            return decode_single_item(header, item).map(Self::Cancel);
        }
        let (id, part) = item.split_at(item.len().min(size_of::<u128>()));
        Ok(Self::Stage(decode_single_item(header, id)?, JobPart::decode(part)?))
    }
}
