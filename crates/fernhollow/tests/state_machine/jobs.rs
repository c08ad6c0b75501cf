//! Import jobs, with clients that are stale or wrong, across checkpoints, restores, clock jumps and deletions.
//!
//! Each row pays 1 to an account of its own. So that account's balance must be 1 if the row's stored result is `ok`, and 0
//! otherwise, whatever is staged, committed or cancelled.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use fernhollow::wire::jobs::{
    JobCommit, JobQuery, JobRow, JobStatus, PAGE_ROW_COUNT, RowDigest, RowResult, decode_job_page,
    encode_upload,
};
use fernhollow::wire::{Operation, ReplyError, encode_request};
use fernhollow::{Account, Refusal, TableLimits, Transfer, TransferResult, TransferState};
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use vsrlog::StateMachine;

use crate::fixture::{DAY_MS, TestLedger, build_account, build_transfer};

const NAME_ID: u128 = 1 << 100;
const JOB_COUNT: u128 = 20;
/// Neighbors share spans, and the others are in several pages.
const INDEXES: [u32; 10] = [0, 1, 2, 3, 4, 2_046, 2_047, 2_048, 2_049, 9_000];
const ROW_COUNT: u32 = 9_001;
const MISSING_ACCOUNT_ID: u128 = 9;

impl TestLedger {
    fn with_jobs() -> Self {
        let mut ledger = Self::new();
        ledger.version = 3;
        ledger
    }

    fn stage_rows(&mut self, upload_id: u128, rows: &[JobRow]) -> Result<(), ReplyError> {
        encode_upload(upload_id, rows, 400).try_for_each(|request| self.apply_edit(&request))
    }

    fn commit_job(&mut self, commit: JobCommit) -> Result<(), ReplyError> {
        self.apply_edit(&encode_request(Operation::CommitJob, &[commit]))
    }

    fn cancel_job(&mut self, id: u128) {
        self.apply_edit(&encode_request(Operation::CancelJob, &[id])).unwrap();
    }

    fn read_job(&mut self, name_id: u128) -> (JobStatus, BTreeMap<u32, RowResult>) {
        let query = JobQuery { name_id, first_page: 0, min_span_count: u64::MAX };
        let (status, spans) =
            decode_job_page(&self.read_query(&encode_request(Operation::ReadJob, &[query])))
                .unwrap();
        (status, spans.iter().flat_map(|span| span.iter_results()).collect())
    }

    /// Stages `rows`, and returns their commit.
    fn prepare_run(&mut self, name_id: u128, rows: &[JobRow]) -> JobCommit {
        let (upload_id, expected_run_count) =
            (self.op.0.into(), self.read_job(name_id).0.run_count);
        self.stage_rows(upload_id, rows).unwrap();
        let staged = RowDigest::from_rows(rows);
        JobCommit {
            name_id,
            upload_id,
            staged,
            row_count: ROW_COUNT,
            expected_run_count,
            ..JobCommit::default()
        }
    }

    /// Runs `rows` to their end, and returns all results of the job.
    fn run_job(&mut self, name_id: u128, rows: &[JobRow]) -> Vec<TransferResult> {
        let commit = self.prepare_run(name_id, rows);
        self.commit_job(commit).unwrap();
        while self.apply_due_timer() {}
        self.read_job(name_id).1.values().map(|row| row.result).collect()
    }

    fn pass_time(&mut self, duration_ms: u64) {
        self.now_ms += duration_ms;
        self.running_time += Duration::from_millis(duration_ms);
    }
}

fn build_row(index: u32, credit_account_id: u128) -> JobRow {
    let transfer = Transfer { id: 0, credit_account_id, amount: 1, ..build_transfer(0, 0) };
    JobRow { index, transfer, ..JobRow::default() }
}

fn get_payee_id(name_id: u128, index: u32) -> u128 {
    (name_id - NAME_ID + 1) * 10_000 + u128::from(index)
}

/// Two replicas, of which only the second restores its checkpoints.
struct Model {
    replicas: [TestLedger; 2],
    rng: SmallRng,
    /// The commits of uploads, which may be stale, expired or used.
    commits: Vec<JobCommit>,
    /// The payment of each row that has succeeded, by name id and index.
    payments: BTreeMap<(u128, u32), RowResult>,
    has_deleted_history: bool,
}

impl Model {
    fn new(seed: u64) -> Self {
        let rng = SmallRng::seed_from_u64(seed);
        let replicas = [10_000, 0].map(|size| TestLedger::with_jobs().with_id_cache_size(size));
        let mut model = Self {
            replicas,
            rng,
            commits: Vec::new(),
            payments: BTreeMap::new(),
            has_deleted_history: false,
        };
        let ids = (NAME_ID..NAME_ID + JOB_COUNT)
            .flat_map(|name_id| INDEXES.map(|index| get_payee_id(name_id, index)));
        let accounts = Vec::from_iter(ids.map(build_account));
        model.apply_to_both(|ledger| ledger.create_accounts(&accounts));
        model
    }

    fn apply_to_both<T: PartialEq + std::fmt::Debug>(
        &mut self,
        action: impl Fn(&mut TestLedger) -> T,
    ) -> T {
        let [first, second] = self.replicas.each_mut().map(action);
        assert_eq!(first, second);
        first
    }

    /// A few names get most runs, and the others fill a second bucket of the checkpoint.
    fn sample_name_id(&mut self) -> u128 {
        let job_count = if self.rng.random() { 2 } else { JOB_COUNT };
        NAME_ID + self.rng.random_range(0..job_count)
    }

    /// It stages paid rows too, as a wrong client would.
    fn stage_rows(&mut self) {
        let (name_id, mut rows) = (self.sample_name_id(), Vec::new());
        for index in INDEXES {
            match self.rng.random_range(0..4) {
                0 => rows.push(build_row(index, get_payee_id(name_id, index))),
                1 | 2 => rows.push(build_row(index, MISSING_ACCOUNT_ID)),
                _ => {}
            }
        }
        let commit = self.apply_to_both(|ledger| ledger.prepare_run(name_id, &rows));
        self.commits.push(commit);
    }

    fn commit_upload(&mut self) {
        let Some(&commit) =
            self.commits[self.commits.len().saturating_sub(3)..].choose(&mut self.rng)
        else {
            return;
        };
        let (status, _) = self.replicas[0].read_job(commit.name_id);
        let is_current =
            status.run_count == commit.expected_run_count && status.remaining_count == 0;
        let result = self.apply_to_both(|ledger| ledger.commit_job(commit));
        assert_eq!(result == Err(ReplyError::Refused(Refusal::JobChanged)), !is_current);
    }

    fn run_step(&mut self) {
        match self.rng.random_range(0..24) {
            0..5 => self.stage_rows(),
            5..10 => self.commit_upload(),
            10..16 => _ = self.apply_to_both(TestLedger::apply_due_timer),
            16 => {
                let name_id = self.sample_name_id();
                self.apply_to_both(|ledger| ledger.cancel_job(name_id));
            }
            17..19 => {
                self.apply_to_both(TestLedger::take_checkpoint);
                self.replicas[1].restore_checkpoint();
            }
            19 => {
                let duration_ms = *[1, 1_000, 1_000, 61_000].choose(&mut self.rng).unwrap();
                self.apply_to_both(|ledger| ledger.pass_time(duration_ms));
            }
            20 => {
                let step_ms = self.rng.random_range(-2..=3) * DAY_MS as i64;
                self.apply_to_both(|ledger| {
                    ledger.now_ms = ledger.now_ms.strict_add_signed(step_ms)
                });
            }
            21 if self.rng.random_ratio(1, 4) => {
                self.apply_to_both(|ledger| _ = ledger.delete_before_op(ledger.op.0));
                self.has_deleted_history = true;
            }
            _ => {
                let transfer = build_transfer(self.replicas[0].now_ms, self.rng.random());
                let hold = Transfer { flags: Transfer::PENDING, timeout_s: 1, ..transfer };
                self.apply_to_both(|ledger| ledger.create_transfer(hold));
            }
        }
    }

    fn check_jobs(&mut self) {
        for name_id in NAME_ID..NAME_ID + JOB_COUNT {
            let (status, results) = self.apply_to_both(|ledger| ledger.read_job(name_id));
            let mut expected_digest = RowDigest::default();
            for index in INDEXES {
                let payment = results.get(&index).copied().filter(|row| row.is_paid());
                let (_, credits) =
                    self.apply_to_both(|ledger| ledger.get_totals(get_payee_id(name_id, index)));
                assert_eq!(
                    credits,
                    u128::from(payment.is_some()),
                    "row {index} has the result {payment:?}"
                );
                if let Some(payment) = payment {
                    assert_eq!(*self.payments.entry((name_id, index)).or_insert(payment), payment);
                    expected_digest.add_row(&build_row(index, get_payee_id(name_id, index)));
                }
            }
            assert_eq!(status.paid, expected_digest);
        }
    }

    fn check_transfer_ids(&mut self) {
        for ((name_id, index), payment) in self.payments.clone() {
            match self.apply_to_both(|ledger| ledger.lookup_transfer(payment.transfer_id.unwrap()))
            {
                TransferState::Found { transfer, result, .. } => {
                    assert_eq!(
                        (transfer.credit_account_id, result),
                        (get_payee_id(name_id, index), TransferResult::Ok)
                    )
                }
                state => assert!(
                    self.has_deleted_history && state == TransferState::Deleted,
                    "{state:?}"
                ),
            }
        }
        if !self.has_deleted_history {
            let transfers = self.replicas[1].export_transfers(1).unwrap();
            assert_eq!(
                BTreeSet::from_iter(transfers.iter().map(|row| row.transfer.id)).len(),
                transfers.len()
            );
        }
    }
}

/// `JOB_SEEDS=1000` runs more seeds.
#[test]
fn random_requests_and_faults_pay_each_row_once() {
    let (seed_count, mut payment_count) =
        (std::env::var("JOB_SEEDS").map_or(24, |count| count.parse().unwrap()), 0);
    for seed in 0..seed_count {
        println!("seed {seed}");
        let mut model = Model::new(seed);
        for _ in 0..300 {
            model.run_step();
            model.check_jobs();
        }
        model.check_transfer_ids();
        payment_count += model.payments.len() as u64;
    }
    assert!(payment_count > 20 * seed_count, "only {payment_count} rows were paid");
}

#[test]
fn commit_needs_exactly_the_staged_rows() {
    let (mut ledger, rows) =
        (TestLedger::with_jobs(), [0, 1, 5_000].map(|index| build_row(index, 2)));
    let commit = ledger.prepare_run(NAME_ID, &rows);
    let other_rows = [rows[0], rows[1], build_row(5_000, 1)];
    for wrong_commit in [
        JobCommit { staged: RowDigest::from_rows(&rows[1..]), ..commit },
        JobCommit { staged: RowDigest::from_rows(&other_rows), ..commit },
        JobCommit { row_count: 5_000, ..commit },
        JobCommit { upload_id: 77, ..commit },
    ] {
        assert_eq!(
            ledger.commit_job(wrong_commit),
            Err(ReplyError::Refused(Refusal::UploadMismatch))
        );
    }
    assert_eq!(
        ledger.stage_rows(commit.upload_id, &rows[2..]),
        Err(ReplyError::Refused(Refusal::UploadMismatch))
    );
    let hold =
        JobRow { transfer: Transfer { flags: Transfer::PENDING, ..rows[0].transfer }, ..rows[0] };
    for malformed_rows in [&[hold][..], &[rows[1], rows[0]], &[build_row(u32::MAX, 2)]] {
        assert_eq!(
            ledger.stage_rows(77, malformed_rows),
            Err(ReplyError::Refused(Refusal::MalformedItems))
        );
    }
    assert!(!ledger.apply_due_timer());
    assert_eq!(ledger.get_totals(2), (0, 0));

    ledger.commit_job(commit).unwrap();
    while ledger.apply_due_timer() {}
    assert_eq!(ledger.get_totals(2), (0, 3));
    let longer_commit =
        JobCommit { row_count: ROW_COUNT + 1, ..ledger.prepare_run(NAME_ID, &rows) };
    assert_eq!(ledger.commit_job(longer_commit), Err(ReplyError::Refused(Refusal::JobChanged)));
}

#[test]
fn abandoned_uploads_are_bounded_and_free_their_memory_and_chunks() {
    let mut ledger = TestLedger::with_jobs();
    let initial_bytes = ledger.ledger.fit_memory(1 << 40).state_bytes;
    let commits = Vec::from_iter((0..256).map(|_| ledger.prepare_run(NAME_ID, &[build_row(0, 2)])));
    assert_eq!(
        ledger.stage_rows(0, &[build_row(0, 2)]),
        Err(ReplyError::Refused(Refusal::TooManyUploads))
    );
    assert!(ledger.ledger.fit_memory(1 << 40).state_bytes > initial_bytes);
    ledger.take_checkpoint();
    let chunk_count = ledger.checkpoint.iter_chunks(0..=u128::MAX).count();

    ledger.pass_time(60_000);
    assert!(ledger.apply_due_timer());
    ledger.take_checkpoint();
    assert_eq!(ledger.commit_job(commits[0]), Err(ReplyError::Refused(Refusal::UploadMismatch)));
    assert_eq!(ledger.ledger.fit_memory(1 << 40).state_bytes, initial_bytes);
    assert_eq!(ledger.checkpoint.iter_chunks(0..=u128::MAX).count(), chunk_count - 256);
}

#[test]
fn each_step_executes_one_page_and_jobs_alternate_with_expiries() {
    let mut ledger = TestLedger::with_jobs();
    let rows = Vec::from_iter((0..ROW_COUNT).map(|index| build_row(index, 2)));
    for name_id in [NAME_ID, NAME_ID + 1] {
        let commit = ledger.prepare_run(name_id, &rows);
        ledger.commit_job(commit).unwrap();
    }
    for step in 1..=2 {
        let hold =
            Transfer { flags: Transfer::PENDING, timeout_s: 1, ..build_transfer(ledger.now_ms, 1) };
        ledger.create_transfer(hold);
        ledger.pass_time(1_000);
        assert!(ledger.apply_due_timer() && ledger.apply_due_timer());
        assert_eq!(ledger.get_table_usage().expired_hold_count, step);
        assert_eq!(ledger.get_totals(2).1, u128::from(step * u64::from(PAGE_ROW_COUNT)));
    }
    assert_eq!(ledger.read_job(NAME_ID).0.paid, ledger.read_job(NAME_ID + 1).0.paid);
    let state_bytes = ledger.ledger.fit_memory(1 << 40).state_bytes;
    while ledger.apply_due_timer() {}
    assert!(ledger.ledger.fit_memory(1 << 40).state_bytes < 2_000.min(state_bytes));
}

#[test]
fn duplicate_reference_is_final_although_the_reference_expires() {
    let mut ledger = TestLedger::with_jobs();
    ledger.set_table_limits(TableLimits { reference_age_s: 1, ..TableLimits::INITIAL }).unwrap();
    let transfer =
        Transfer { flags: Transfer::UNIQUE_REFERENCE, reference: 7, ..build_row(0, 2).transfer };
    let rows = [JobRow { transfer, ..JobRow::default() }];
    assert_eq!(ledger.run_job(NAME_ID, &rows), [TransferResult::Ok]);
    for _ in 0..2 {
        assert_eq!(ledger.run_job(NAME_ID + 1, &rows), [TransferResult::DuplicateReference]);
        ledger.pass_time(5_000);
    }
    assert_eq!(ledger.run_job(NAME_ID + 2, &rows), [TransferResult::Ok]);
}

#[test]
fn rows_have_the_permission_of_their_commit() {
    let mut ledger = TestLedger::with_jobs();
    ledger.create_accounts(&[Account {
        flags: Account::DEBITS_MUST_NOT_EXCEED_CREDITS,
        ..build_account(3)
    }]);
    let transfer = Transfer {
        debit_account_id: 3,
        flags: Transfer::ALLOW_OVERDRAFT,
        ..build_row(0, 2).transfer
    };
    for (is_operator, expected) in
        [(false, TransferResult::ExceedsCredits), (true, TransferResult::Ok)]
    {
        ledger.is_operator = !is_operator;
        let commit = ledger.prepare_run(NAME_ID, &[JobRow { transfer, ..JobRow::default() }]);
        ledger.is_operator = is_operator;
        ledger.commit_job(commit).unwrap();
        ledger.is_operator = !is_operator;
        ledger.take_checkpoint();
        ledger.restore_checkpoint();
        assert!(ledger.apply_due_timer());
        assert_eq!(ledger.read_job(NAME_ID).1[&0].result, expected);
    }
}

#[test]
fn name_of_an_earlier_release_needs_an_adoption_that_cannot_be_cancelled() {
    let (mut ledger, rows) =
        (TestLedger::with_jobs(), [0, 1, 5_000].map(|index| build_row(index, 2)));
    let commit = ledger.prepare_run(NAME_ID, &rows[1..]);
    let adoption = JobCommit { is_adoption: 1, ..commit };
    assert_eq!(ledger.commit_job(adoption), Err(ReplyError::Refused(Refusal::JobChanged)));
    ledger.create_accounts(&[build_account(NAME_ID)]);
    assert_eq!(ledger.commit_job(commit), Err(ReplyError::Refused(Refusal::JobChanged)));
    ledger.commit_job(adoption).unwrap();
    ledger.cancel_job(NAME_ID);
    while ledger.apply_due_timer() {}

    let expected = [TransferResult::Ok, TransferResult::Exists, TransferResult::Exists];
    assert_eq!(ledger.run_job(NAME_ID, &rows), expected);
    assert_eq!(ledger.get_totals(2), (0, 1));
}

#[test]
fn earlier_versions_refuse_the_operations_of_jobs() {
    let mut ledger = TestLedger::new();
    (ledger.version, ledger.format) = (2, 6);
    assert_eq!(
        ledger.stage_rows(1, &[build_row(0, 2)]),
        Err(ReplyError::Refused(Refusal::UnsupportedOperation))
    );
}
