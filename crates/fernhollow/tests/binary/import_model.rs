//! Random edits, repetitions, concurrent imports, kills, cancellations, wrong clocks and deletions, compared with a model.
//!
//! Each row pays 1 to its payee, and no edit removes a row from an existing payee. So a payee's balance must never exceed
//! the number of its rows in the latest version of the file, and must equal it once an import has succeeded.

use fernhollow::LedgerClient;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use rustix::process::Signal;
use vsrlog::Wait;

use crate::clock_fixture::OffsetClock;
use crate::fixture::{TestCluster, wait_until};
use crate::import_repetitions::{DAY_S, ImportProcess};

const PAYEE_COUNT: usize = 40;
const MISSING_PAYEE: usize = PAYEE_COUNT;
const STEP_COUNT: usize = 14;
/// Enough for several steps of a job.
const ROW_COUNT: usize = 9_000;

#[derive(Clone, Copy)]
struct Row {
    payee: usize,
    day: u32,
}

struct Model<'a> {
    cluster: &'a TestCluster,
    client: &'a LedgerClient,
    /// That of the replicas.
    clock: &'a OffsetClock,
    command_clock: &'a OffsetClock,
    random: &'a mut StdRng,
    /// The account of payee 0, and the name of the import.
    first_id: usize,
    /// Each version of the file that an import has received, and the current one.
    versions: Vec<Vec<Row>>,
    rows: Vec<Row>,
    paused_imports: Vec<ImportProcess>,
}

fn count_rows(rows: &[Row]) -> Vec<u128> {
    Vec::from_iter(
        (0..PAYEE_COUNT).map(|payee| rows.iter().filter(|row| row.payee == payee).count() as u128),
    )
}

impl Model<'_> {
    fn read_balances(&self) -> Vec<u128> {
        let ids = Vec::from_iter((0..PAYEE_COUNT).map(|payee| (self.first_id + payee) as u128));
        let states = self.client.lookup_accounts(&ids).wait().unwrap().results;
        Vec::from_iter(states.into_iter().map(|state| state.unwrap().credits))
    }

    fn start_import(&mut self, rows: &[Row]) -> ImportProcess {
        self.versions.push(rows.to_vec());
        let lines = rows
            .iter()
            .map(|row| format!("1,{},1,2027-01-{:02}\n", self.first_id + row.payee, row.day));
        let content = format!("from,to,amount,value_date\n{}", String::from_iter(lines));
        let arguments = format!("transfers --name {} --no-control-sum --json", self.first_id);
        let (command, file) = self.cluster.build_import(&arguments, content);
        ImportProcess::start(self.client, (self.command_clock.attach_to(command), file))
    }

    /// Returns whether the import has a result for each row. It checks those results.
    fn run_import(&mut self, rows: &[Row]) -> bool {
        let output = self.start_import(rows).resume_to_end();
        let error = String::from_utf8(output.stderr).unwrap();
        if output.stdout.is_empty() {
            assert_eq!(output.status.code(), Some(1), "{error}");
            return false;
        }
        let report: serde_json::Value = serde_json::from_slice(&output.stdout).unwrap();
        let [imported_count, earlier_count, failed_count] =
            ["imported", "imported_earlier", "failed"]
                .map(|name| report[name].as_u64().unwrap() as usize);
        let missing_count = rows.iter().filter(|row| row.payee == MISSING_PAYEE).count();
        assert_eq!(
            (imported_count + earlier_count, failed_count),
            (rows.len() - missing_count, missing_count),
            "{error}"
        );
        assert_eq!(output.status.success(), missing_count == 0);
        assert_eq!(self.read_balances(), count_rows(rows));
        true
    }

    fn edit_file(&mut self) {
        let [index, other_index] = [(); 2].map(|()| self.random.random_range(0..self.rows.len()));
        let payee = self.random.random_range(0..PAYEE_COUNT);
        match self.random.random_range(0..8) {
            0 => self.rows[index].day += 1,
            1 => self.rows.insert(index, Row { payee, day: 1 }),
            2 => self.rows.swap(index, other_index),
            _ => {
                if let Some(row) = self.rows.iter_mut().find(|row| row.payee == MISSING_PAYEE) {
                    row.payee = payee;
                }
            }
        }
    }

    fn run_step(&mut self) {
        match self.random.random_range(0..21) {
            0..6 => self.edit_file(),
            6..9 => {
                if !self.run_import(&self.rows.clone()) {
                    self.rows.iter_mut().for_each(|row| row.day = 1);
                }
            }
            9..11 => drop(self.start_import(&self.rows.clone())),
            11..14 => {
                let mut process = self.start_import(&self.rows.clone());
                process.send_signal(Signal::STOP);
                self.paused_imports.push(process);
            }
            14 => drop(self.paused_imports.pop().map(ImportProcess::resume_to_end)),
            15..18 => {
                let offset_s = self.random.random_range(0..3) * 2 * DAY_S;
                self.cluster.move_time(self.clock, offset_s);
                self.command_clock.set_offset(offset_s);
            }
            18 => self.command_clock.set_offset(30 * DAY_S),
            19 => {
                let _process = self.start_import(&self.rows.clone());
                self.cluster.run_client(&format!("import cancel {}", self.first_id));
            }
            _ => {
                let op = self.client.get_summary().wait().unwrap().time.write_op;
                let op = op.saturating_sub(self.random.random_range(0..40)).max(1);
                self.cluster.run_client(&format!("delete-history --before-op {op}"));
            }
        }
    }

    fn check_balances(&self) {
        let (balances, row_counts) = (self.read_balances(), count_rows(&self.rows));
        assert!(
            balances.iter().zip(&row_counts).all(|(balance, row_count)| balance <= row_count),
            "the payees have {row_counts:?} rows and {balances:?} payments"
        );
    }

    fn run_scenario(&mut self) {
        for _ in 0..STEP_COUNT {
            self.run_step();
            self.check_balances();
        }
        self.paused_imports.iter_mut().for_each(|process| process.send_signal(Signal::CONT));
        self.paused_imports.drain(..).for_each(|process| drop(process.resume_to_end()));
        self.check_balances();
        wait_until("no import is running", || {
            let output = self
                .cluster
                .build_client_command(&format!("import status {}", self.first_id))
                .output();
            (!String::from_utf8(output.unwrap().stdout).unwrap().contains("running")).then_some(())
        });
        // The version that has paid last can always be completed.
        let versions = [self.versions.clone(), vec![self.rows.clone()]].concat();
        let is_complete = versions.iter().rev().any(|rows| self.run_import(rows));
        assert!(is_complete, "no version of the file can be completed");
        self.check_balances();
    }
}

/// `IMPORT_SEEDS=100` runs more seeds.
#[test]
fn random_edits_and_faults_pay_each_row_once() {
    let seed_count = std::env::var("IMPORT_SEEDS").map_or(6, |count| count.parse().unwrap());
    for seed in 0..seed_count {
        let (cluster, clock) = (TestCluster::create(1), OffsetClock::create());
        let _processes = clock.start_replicas(&cluster, 1);
        let (client, command_clock) = (cluster.connect_ledger().wait(), OffsetClock::create());
        let mut random = StdRng::seed_from_u64(seed);
        for first_id in [100, 200, 300] {
            println!("seed {seed}, name {first_id}");
            let ids =
                String::from_iter((first_id..first_id + PAYEE_COUNT).map(|id| format!("{id}\n")));
            cluster.import_file("accounts", format!("account\n1\n{ids}"));
            let rows = (0..ROW_COUNT)
                .map(|_| Row { payee: random.random_range(0..=PAYEE_COUNT), day: 1 })
                .collect();
            let mut model = Model {
                cluster: &cluster,
                client: &client,
                clock: &clock,
                command_clock: &command_clock,
                random: &mut random,
                first_id,
                versions: Vec::new(),
                rows,
                paused_imports: Vec::new(),
            };
            model.run_scenario();
        }
    }
}
