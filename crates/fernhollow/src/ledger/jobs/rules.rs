//! The rules of the requests that stage, commit, cancel and read import jobs.

use std::time::Duration;

use vsrlog::{ApplyContext, Bytes};
use zerocopy::IntoBytes;

use super::{Job, JobTable, Upload, UploadHeader};
use crate::audit::AuditAction;
use crate::ledger::Ledger;
use crate::ledger::permissions::Permissions;
use crate::records::Transfer;
use crate::results::Refusal;
use crate::wire::jobs::{JobCommit, JobPart, JobQuery, JobWrite, PAGE_ROW_COUNT, ResultSpan};
use crate::wire::{MAX_BATCH_SIZE, begin_reply};

const MAX_UPLOAD_COUNT: usize = 256;
/// An upload that gets neither a part nor its commit for this long is discarded.
const UPLOAD_TIMEOUT: Duration = Duration::from_secs(60);
/// A row of a chain or a hold could not be executed again by itself.
const VALID_FLAGS: u16 = Transfer::UNIQUE_REFERENCE | Transfer::ALLOW_OVERDRAFT;

impl Ledger {
    /// Executes `write`, or refuses it and changes nothing.
    pub(in crate::ledger) fn apply_job_write(
        &mut self,
        context: &ApplyContext,
        write: &JobWrite<'_>,
    ) -> Result<(), Refusal> {
        match write {
            JobWrite::Stage(upload_id, part) => self.jobs.stage_part(context, *upload_id, part),
            JobWrite::Commit(commit) => {
                let has_marker = self.find_account_rows([commit.name_id].into_iter())[0].is_some();
                let caller_number = self.audit_log.register_caller(context);
                self.jobs.commit_upload(context, commit, has_marker, caller_number)
            }
            &JobWrite::Cancel(job_id) => {
                if self.jobs.cancel_upload(job_id) {
                    self.audit_log.record_event(context, AuditAction::CancelImport { job_id });
                }
                Ok(())
            }
        }
    }

    pub(in crate::ledger) fn read_job(&self, query: JobQuery) -> Vec<u8> {
        let job = self.jobs.find_job(query.name_id);
        let first_page = u32::try_from(query.first_page).unwrap_or(u32::MAX);
        let mut spans = Vec::<ResultSpan>::new();
        for (_, page) in job.iter().flat_map(|job| job.pages.range(first_page..)) {
            if spans.len() as u64 >= query.min_span_count.min(MAX_BATCH_SIZE as u64) {
                break;
            }
            spans.extend(page.iter());
        }
        let status = job.map(|job| job.status).unwrap_or_default();
        let header = begin_reply::<u8>(self.get_time(), spans.len());
        [&header, status.as_bytes(), spans.as_bytes()].concat()
    }
}

impl JobTable {
    /// Returns the position of the upload with `id`, unless it is committed.
    fn find_open_upload(&self, id: u128) -> Option<usize> {
        let is_open =
            |upload: &Upload| upload.header.id == id && upload.find_job_number().is_none();
        self.uploads.iter().position(is_open)
    }

    fn stage_part(
        &mut self,
        context: &ApplyContext,
        id: u128,
        part: &JobPart<'_>,
    ) -> Result<(), Refusal> {
        let (rows, position) = (part.unpack_rows(), self.find_open_upload(id));
        let (first_index, last_index) = (rows[0].index, rows[rows.len() - 1].index);
        if !rows.is_sorted_by(|row, next| row.index < next.index)
            || first_index / PAGE_ROW_COUNT != last_index / PAGE_ROW_COUNT
            || last_index == u32::MAX
            || rows.iter().any(|row| row.transfer.flags & !VALID_FLAGS != 0)
        {
            return Err(Refusal::MalformedItems);
        }
        let upload = match position {
            Some(position) if self.uploads[position].header.end_index > first_index => {
                return Err(Refusal::UploadMismatch);
            }
            Some(position) => &mut self.uploads[position],
            None if self.uploads.len() >= MAX_UPLOAD_COUNT => return Err(Refusal::TooManyUploads),
            None => {
                let number = self.counters.upload_count;
                self.counters.upload_count += 1;
                self.uploads.push_back(Upload::new(UploadHeader {
                    id,
                    number,
                    ..Default::default()
                }));
                self.uploads.back_mut().expect("it was just added")
            }
        };
        rows.iter().for_each(|row| upload.header.digest.add_row(row));
        upload.header.end_index = last_index + 1;
        upload.header.deadline_ns = context.compute_deadline(UPLOAD_TIMEOUT).0;
        upload.append_part(Bytes::copy_from_slice(part.bytes));
        Ok(())
    }

    /// `has_marker` says whether an earlier release has begun an import with the name of `commit`.
    fn commit_upload(
        &mut self,
        context: &ApplyContext,
        commit: &JobCommit,
        has_marker: bool,
        caller_number: u32,
    ) -> Result<(), Refusal> {
        let status = self.find_job(commit.name_id).map(|job| job.status).unwrap_or_default();
        let has_other_rows = status.row_count != commit.row_count;
        if status.run_count != commit.expected_run_count
            || status.remaining_count != 0
            || has_other_rows && status.paid.row_count + status.duplicates.row_count != 0
            || commit.is_adoption != u64::from(has_marker && status.run_count == 0)
        {
            return Err(Refusal::JobChanged);
        }
        let position = self.find_open_upload(commit.upload_id);
        let header = position.map(|position| self.uploads[position].header).unwrap_or_default();
        if header.digest != commit.staged || header.end_index > commit.row_count {
            return Err(Refusal::UploadMismatch);
        }

        let number = match self.job_numbers.get(&commit.name_id) {
            Some(&number) => number,
            None => self.append_job(Job { name_id: commit.name_id, ..Job::default() }),
        };
        if has_other_rows {
            self.span_count -= self.jobs[number].count_spans();
            self.get_job_mut(number).pages.clear();
        }
        let status = &mut self.get_job_mut(number).status;
        (status.file_hash, status.row_count) = (commit.file_hash, commit.row_count);
        status.run_count = status.run_count.saturating_add(1);
        status.remaining_count = header.digest.row_count;
        if let Some(position) = position {
            self.uploads[position].header = UploadHeader {
                deadline_ns: context.compute_deadline(Duration::ZERO).0,
                job_ordinal: number as u32 + 1,
                may_override_limits: Permissions::from_context(context).may_override_limits.into(),
                is_adoption: commit.is_adoption as u16,
                caller_number,
                ..header
            };
        }
        Ok(())
    }

    /// An adoption always ends, because a later run would pay the rows that it has not recorded.
    /// Returns whether it has stopped a run.
    fn cancel_upload(&mut self, id: u128) -> bool {
        let number = self.job_numbers.get(&id).copied();
        let is_run =
            |upload: &Upload| upload.find_job_number() == number && upload.header.is_adoption == 0;
        if let Some(position) = self.find_open_upload(id) {
            self.uploads.remove(position);
        } else if let Some((number, position)) = number.zip(self.uploads.iter().position(is_run)) {
            self.uploads.remove(position);
            let status = &mut self.get_job_mut(number).status;
            (status.remaining_count, status.run_count) = (0, status.run_count.saturating_add(1));
            return true;
        }
        false
    }
}
