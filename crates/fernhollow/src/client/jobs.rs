//! The calls of import jobs. [`jobs`](crate::wire::jobs) describes their model.

use super::{LedgerClient, LedgerError};
use crate::wire::jobs::{
    JobCommit, JobQuery, JobRow, JobStatus, PAGE_ROW_COUNT, ResultSpan, decode_job_page,
    encode_upload,
};
use crate::wire::{MAX_BATCH_SIZE, Operation, encode_request};

impl LedgerClient {
    /// Appends `rows`, whose indexes ascend, to the upload with the random `upload_id`. That pays nothing. The ledger discards
    /// an upload that gets neither rows nor its commit for a minute.
    pub async fn stage_rows(&self, upload_id: u128, rows: &[JobRow]) -> Result<(), LedgerError> {
        for request in encode_upload(upload_id, rows, self.client.get_max_request_bytes()) {
            self.submit_edit(request).await?;
        }
        Ok(())
    }

    /// Starts a run of a job, which then ends without this client.
    pub async fn commit_job(&self, commit: JobCommit) -> Result<(), LedgerError> {
        self.submit_edit(encode_request(Operation::CommitJob, &[commit])).await
    }

    /// Discards the upload with `id`, or the rows that the job with the name id `id` has not executed yet.
    pub async fn cancel_job(&self, id: u128) -> Result<(), LedgerError> {
        self.submit_edit(encode_request(Operation::CancelJob, &[id])).await
    }

    /// Reads the state of the job with `name_id`.
    pub async fn get_job_status(&self, name_id: u128) -> Result<JobStatus, LedgerError> {
        Ok(self.read_job_page(JobQuery { name_id, ..JobQuery::default() }).await?.0)
    }

    /// Reads the results of the job with `name_id` in the order of its rows. They are those of the returned state,
    /// unless that is running.
    pub async fn list_job_results(
        &self,
        name_id: u128,
    ) -> Result<(JobStatus, Vec<ResultSpan>), LedgerError> {
        let (mut first_status, mut spans) = (None::<JobStatus>, Vec::<ResultSpan>::new());
        loop {
            let first_page = spans.last().map_or(0, |span| span.first_index / PAGE_ROW_COUNT + 1);
            let query = JobQuery {
                name_id,
                first_page: first_page.into(),
                min_span_count: MAX_BATCH_SIZE as u64,
            };
            let (status, page) = self.read_job_page(query).await?;
            let earlier_status = *first_status.get_or_insert(status);
            if earlier_status.run_count != status.run_count {
                (first_status, spans) = (None, Vec::new());
            } else if page.is_empty() {
                return Ok((earlier_status, spans));
            } else {
                spans.extend(page);
            }
        }
    }

    async fn read_job_page(
        &self,
        query: JobQuery,
    ) -> Result<(JobStatus, Vec<ResultSpan>), LedgerError> {
        let reply = self.start_read(encode_request(Operation::ReadJob, &[query]), None).await?;
        Ok(decode_job_page(&reply.body)?)
    }
}
