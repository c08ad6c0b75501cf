//! Imports a file of transfers or opening balances as a job of the ledger.
//!
//! The ledger pays each row index at most once. This command must ensure only that an index still means the same row, so it
//! compares the file with the job's digest of its paid rows, and commits on the condition that the job has not run since.
//!
//! A command starts no run if another one has run, or was cancelled, since it began. It reports that run's results, or fails if
//! that had another file. The results stay for ever, and take about 600 bytes for a job, 32 for every 2,048 rows, and 64 for
//! each row that is not paid.

use std::time::{Duration, Instant};

use anyhow::{Context, anyhow, bail, ensure};
use fernhollow::wire::ReplyError;
use fernhollow::wire::jobs::{JobCommit, JobRow, JobStatus, RowDigest, RowResult};
use fernhollow::{LedgerClient, LedgerError, Refusal, Transfer, TransferResult, TransferState};
use indicatif::{ProgressBar, ProgressFinish};
use vsrlog::Execution;
use vsrlog_cli::{Interrupted, watch_stop_signals};

use super::accounts::look_up_accounts;
use super::report::{Outcome, Report};
use super::rows::ImportFile;
use super::values::compute_hash;
use super::{compute_batch_size, dry_run, old_attempts};

const POLL_INTERVAL: Duration = Duration::from_millis(20);
/// The `file_hash` of an adoption, which serves every file.
const ADOPTION_HASH: u128 = 0;
pub(super) const NEW_NAME_ADVICE: &str = "Use a new --name only for a file that has no paid row";

/// The result of each row of a file, unless no run has executed it.
pub(super) type RowResults = Vec<Option<RowResult>>;

#[derive(Clone, Copy)]
pub(super) struct JobName<'a>(pub(super) &'a str);

impl JobName<'_> {
    /// Returns the id of the account with `key` that an earlier release has created for this name.
    pub(super) fn compute_marker_id(self, key: impl std::fmt::Display) -> u128 {
        compute_hash(format!("fernhollow import {key} {}", self.0).as_bytes())
    }

    /// It is the id of the first marker, so the ledger can tell whether an earlier release has used the name.
    pub(super) fn compute_id(self) -> u128 {
        self.compute_marker_id(0)
    }
}

#[derive(Clone, Copy)]
pub(super) struct JobOptions {
    pub(super) is_dry_run: bool,
    pub(super) is_operator: bool,
    pub(super) allows_changed_ignored_cells: bool,
    pub(super) assumes_intact: bool,
    /// The state of the job before the file was read.
    pub(super) initial_status: JobStatus,
}

struct Importer<'a> {
    client: &'a LedgerClient,
    name: JobName<'a>,
    file: &'a ImportFile,
    options: JobOptions,
    file_hash: u128,
    /// Whether a run with rows of `file` has begun, or may have.
    may_have_run: bool,
}

pub(super) async fn import_file(
    client: &LedgerClient,
    name: JobName<'_>,
    file: &ImportFile,
    options: JobOptions,
    report: &mut Report,
) -> anyhow::Result<()> {
    let mut digest = RowDigest::default();
    file.iter_job_rows().for_each(|row| digest.add_row(&row));
    let file_hash = digest.content_hash | 1;
    let mut importer = Importer { client, name, file, options, file_hash, may_have_run: false };
    let stop_signal = watch_stop_signals()?;
    let result = tokio::select! {
        biased;
        result = importer.report_rows(report) => result,
        () = stop_signal => Err(anyhow!(Interrupted)),
    };
    result.with_context(|| match importer.may_have_run {
        false => "nothing was imported by this command".to_owned(),
        true => format!(
            "the import may continue in the ledger without this command; repeat the command to learn its results, or stop it with `import cancel {:?}`",
            name.0
        ),
    })
}

impl Importer<'_> {
    async fn report_rows(&mut self, report: &mut Report) -> anyhow::Result<()> {
        let [earlier_results, mut results] = self.run_job().await?;
        self.check_zero_balances(&mut results).await?;
        let mut imported_sum = 0;
        for ((row, earlier), result) in self.file.rows.iter().zip(earlier_results).zip(results) {
            let outcome = match (row.item, result) {
                (None, _) | (Some(Transfer { amount: 0, .. }), None) => Outcome::Skipped,
                (_, None) => Outcome::NotExecuted,
                _ if earlier.is_some_and(RowResult::is_paid) => Outcome::ImportedEarlier,
                (Some(transfer), Some(result)) if result.is_paid() => {
                    imported_sum += u128::from(transfer.amount);
                    Outcome::Imported
                }
                (_, Some(RowResult { result, .. })) => {
                    Outcome::Failed(result.get_name(), self.describe_failure(result))
                }
            };
            let transfer_id = row.item.and(result).and_then(|result| result.transfer_id);
            report.add_row(row.line, outcome, transfer_id);
        }
        report.imported_sum = Some(imported_sum);
        Ok(())
    }

    fn describe_failure(&self, result: TransferResult) -> &'static str {
        match result {
            TransferResult::ExceedsCredits | TransferResult::ExceedsDebits
                if self.file.against_id.is_some() =>
            {
                "the balance exceeds the limit of an account that accepts no overdraft; pass --operator"
            }
            TransferResult::AccountHasTransfers => {
                "the account already has a transfer, which may be its opening balance; to add this one, pass --allow-used-accounts"
            }
            TransferResult::DuplicateReference => {
                "another transfer had the unique reference of this row, so it is never tried again under this --name"
            }
            _ => result.get_description(),
        }
    }

    /// Executes the unpaid rows once, and returns the results before and after that.
    async fn run_job(&mut self) -> anyhow::Result<[RowResults; 2]> {
        let row_count =
            u32::try_from(self.file.rows.len()).context("the file has too many rows")?;
        // The results before this command's run, and its rows.
        let mut own_run = None::<(RowResults, Vec<JobRow>)>;
        loop {
            let (status, mut results) = self.read_stopped_job().await?;
            let mut commit = JobCommit {
                name_id: self.name.compute_id(),
                file_hash: self.file_hash,
                row_count,
                expected_run_count: status.run_count,
                ..JobCommit::default()
            };
            // The files of balances of an earlier release could share a name, so no single file can adopt them.
            let has_balances = self.file.against_id.is_some();
            if (status.run_count == 0 || has_balances)
                && let Some(old_results) =
                    old_attempts::find_results(self.client, self.name, self.file, self.options)
                        .await?
            {
                if status.run_count == 0 && !self.options.is_dry_run {
                    let mut rows = old_attempts::list_adopted_rows(self.file, &old_results);
                    rows.retain(|_| !has_balances);
                    (commit.file_hash, commit.is_adoption) = (ADOPTION_HASH, 1);
                    self.submit_run(commit, &rows).await?;
                    continue;
                }
                for (result, old_result) in results.iter_mut().zip(old_results) {
                    *result = old_result.or(*result);
                }
            }
            if let Some((earlier_results, rows)) = own_run.take() {
                // A cancelled run leaves the failures of the previous one, which may be of other values.
                for index in rows.iter().map(|row| row.index as usize) {
                    let earlier = earlier_results[index];
                    results[index]
                        .take_if(|new| Some(*new) == earlier && new.transfer_id.is_some());
                }
                return Ok([earlier_results, results]);
            }
            if self.is_served_by_other_run(status)? {
                return Ok([results.clone(), results]);
            }
            let is_due =
                |row: &JobRow| !results[row.index as usize].is_some_and(RowResult::is_final);
            let rows = Vec::from_iter(self.file.iter_job_rows().filter(is_due));
            if self.options.is_dry_run {
                let (mut predicted, is_operator) = (results.clone(), self.options.is_operator);
                for (row, result) in
                    rows.iter().zip(dry_run::predict_rows(self.client, &rows, is_operator).await?)
                {
                    predicted[row.index as usize] = Some(RowResult { result, transfer_id: None });
                }
                return Ok([results, predicted]);
            }
            // A run without rows stops an earlier command whose file has a payment that this one has given up.
            if results.iter().all(|result| result.is_some_and(RowResult::is_final)) {
                return Ok([results.clone(), results]);
            }
            if self.submit_run(commit, &rows).await? {
                own_run = Some((results, rows));
            }
        }
    }

    /// Returns whether a run of the same file has begun or ended since this command began, so that it must start no
    /// other. That run may have been cancelled. It fails after a run of another file, which may be the newer one.
    fn is_served_by_other_run(&self, status: JobStatus) -> anyhow::Result<bool> {
        let initial = self.options.initial_status;
        let is_changed = status.run_count != initial.run_count || initial.remaining_count != 0;
        let has_other_run =
            is_changed && status.file_hash != ADOPTION_HASH && !self.options.is_dry_run;
        ensure!(
            !has_other_run || status.file_hash == self.file_hash,
            "an import of another file with this --name ran while this command was checking its file, which may be \
             outdated; repeat the command with the current file"
        );
        Ok(has_other_run)
    }

    /// Stages `rows` and commits them. Returns false if the job has changed since `commit` was planned.
    async fn submit_run(&mut self, commit: JobCommit, rows: &[JobRow]) -> anyhow::Result<bool> {
        let commit =
            JobCommit { upload_id: rand::random(), staged: RowDigest::from_rows(rows), ..commit };
        let mut result = self.client.stage_rows(commit.upload_id, rows).await;
        if result.is_ok() {
            self.may_have_run = commit.is_adoption == 0;
            result = self.client.commit_job(commit).await;
            self.may_have_run &= result
                .as_ref()
                .err()
                .is_none_or(|error| error.get_execution() != Execution::NotExecuted);
        }
        let Err(LedgerError::Reply(ReplyError::Refused(refusal))) = result else {
            return Ok(result.map(|()| true)?);
        };
        // The upload also expires, so this only frees its memory sooner.
        let _ = self.client.cancel_job(commit.upload_id).await;
        let status = self.client.get_job_status(commit.name_id).await?;
        if refusal == Refusal::JobChanged && status.run_count != commit.expected_run_count {
            return Ok(false);
        }
        Err(anyhow!(refusal).context("the ledger refused the rows"))
    }

    /// Waits until the job is not running. Returns its state, and its results as those of the file's rows.
    async fn read_stopped_job(&mut self) -> anyhow::Result<(JobStatus, RowResults)> {
        let (status, spans) = loop {
            self.wait_until_stopped().await?;
            let (status, spans) = self.client.list_job_results(self.name.compute_id()).await?;
            if status.remaining_count == 0 {
                break (status, spans);
            }
        };
        let mut results = vec![None; self.file.rows.len()];
        if status.row_count as usize == results.len() {
            for (index, result) in spans.iter().flat_map(|span| span.iter_results()) {
                results[index as usize] = Some(result);
            }
        } else if status.paid.row_count + status.duplicates.row_count > 0 {
            return Err(describe_other_row_count(status.row_count as usize, self.file));
        }
        self.check_paid_rows(status.paid, &results).await?;
        self.check_duplicate_rows(status.duplicates, &results)?;
        Ok((status, results))
    }

    async fn wait_until_stopped(&mut self) -> anyhow::Result<()> {
        let progress =
            ProgressBar::new(self.file.rows.len() as u64).with_finish(ProgressFinish::AndClear);
        let (mut last_status, mut change_time) = (JobStatus::default(), Instant::now());
        loop {
            let status = self.client.get_job_status(self.name.compute_id()).await?;
            if status.remaining_count == 0 {
                return Ok(());
            }
            ensure!(
                self.may_have_run || [self.file_hash, ADOPTION_HASH].contains(&status.file_hash),
                "an import of another file with this --name is running; wait for it, or stop it with `import cancel {:?}`",
                self.name.0
            );
            self.may_have_run |= status.file_hash == self.file_hash;
            if std::mem::replace(&mut last_status, status) != status {
                change_time = Instant::now();
            }
            ensure!(
                change_time.elapsed() < self.client.get_log_client().get_timeout(),
                "the ledger has executed no row within the timeout, and {} are waiting; `status` shows whether it can commit",
                status.remaining_count
            );
            progress
                .set_position(u64::from(status.row_count).saturating_sub(status.remaining_count));
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }

    /// Fails unless the file has each paid row at its index.
    async fn check_paid_rows(
        &self,
        expected: RowDigest,
        results: &RowResults,
    ) -> anyhow::Result<()> {
        let is_paid = |row: &JobRow| results[row.index as usize].is_some_and(RowResult::is_paid);
        let mut digest = RowDigest::default();
        self.file.iter_job_rows().filter(is_paid).for_each(|row| digest.add_row(&row));
        if (RowDigest { ignored_hash: expected.ignored_hash, ..digest }) != expected {
            let subject = self
                .find_changed_line(results)
                .await
                .map_or("a row".to_owned(), |line| format!("the row in line {line}"));
            bail!(
                "{subject} was paid under this --name with other values, or differs under these options. Keep each paid row \
                 in its position, and change only the others. {NEW_NAME_ADVICE}"
            );
        }
        check_ignored_cells(digest.ignored_hash == expected.ignored_hash, self.options)
    }

    /// Fails unless each row that has failed with `duplicate_reference` is at its index. Elsewhere, it would be paid once the
    /// ledger has forgotten its reference.
    fn check_duplicate_rows(
        &self,
        expected: RowDigest,
        results: &RowResults,
    ) -> anyhow::Result<()> {
        let is_duplicate = |row: &JobRow| {
            results[row.index as usize].is_some_and(|result| result.is_final() && !result.is_paid())
        };
        let digest =
            RowDigest::from_rows(&Vec::from_iter(self.file.iter_job_rows().filter(is_duplicate)));
        ensure!(
            digest.content_hash == expected.content_hash,
            "a row that failed with duplicate_reference under this --name is changed, moved or skipped; keep it as it was, \
             and import a corrected one under another name"
        );
        Ok(())
    }

    /// Returns the line of the first row that differs from its payment, if the history still tells.
    async fn find_changed_line(&self, results: &RowResults) -> Option<u64> {
        let find_id =
            |result: &Option<RowResult>| result.filter(|result| result.is_paid())?.transfer_id;
        let payments = Vec::from_iter(
            (self.file.rows.iter().zip(results))
                .filter_map(|(row, result)| Some((row, find_id(result)?))),
        );
        for batch in payments.chunks(compute_batch_size(self.client)) {
            let reply = self
                .client
                .lookup_transfers(&Vec::from_iter(batch.iter().map(|(_, id)| *id)))
                .await
                .ok()?;
            for ((row, _), state) in batch.iter().zip(reply.results) {
                if let TransferState::Found { transfer, .. } = state
                    && row.item != Some(Transfer { id: 0, ..transfer })
                {
                    return Some(row.line);
                }
            }
        }
        None
    }

    /// A balance of zero needs no transfer, but fails if its account is not the one that the row describes.
    async fn check_zero_balances(&self, results: &mut RowResults) -> anyhow::Result<()> {
        let rows = self.file.rows.iter().zip(results);
        let zero_rows =
            Vec::from_iter(rows.filter_map(|(row, result)| {
                Some((row.item.filter(|item| item.amount == 0)?, result))
            }));
        let ids = Vec::from_iter(zero_rows.iter().map(|(transfer, _)| transfer.credit_account_id));
        for ((transfer, result), state) in
            zero_rows.into_iter().zip(look_up_accounts(self.client, &ids).await?)
        {
            let failure = match state {
                None => Some(TransferResult::CreditAccountNotFound),
                Some(state) => (state.account.ledger != transfer.ledger)
                    .then_some(TransferResult::LedgerMismatch),
            };
            *result = failure.map(|result| RowResult { result, transfer_id: None });
        }
        Ok(())
    }
}

pub(super) fn describe_other_row_count(expected: usize, file: &ImportFile) -> anyhow::Error {
    anyhow!(
        "the import with this --name has {expected} rows, of which some are paid or are duplicates, and this file has {}. Keep each row in its position, \
         pass --skip-line for one that must not be paid, and import further rows under another name. {NEW_NAME_ADVICE}",
        file.rows.len()
    )
}

/// Rows that differ only in an ignored column, such as an invoice number, are different payments.
pub(super) fn check_ignored_cells(are_equal: bool, options: JobOptions) -> anyhow::Result<()> {
    ensure!(
        are_equal || options.allows_changed_ignored_cells,
        "the ignored columns differ from those of the rows that were imported under this --name, so these may be other payments; \
         if each row is still the same payment, pass --allow-changed-ignored-cells"
    );
    Ok(())
}
