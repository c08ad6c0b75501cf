//! `fernhollow import`: accounts, opening balances, transfers and another ledger's history from CSV. It checks the whole file before it sends a row.

mod accounts;
mod columns;
#[cfg(test)]
mod damage_tests;
mod dry_run;
mod history;
mod job;
mod old_attempts;
mod report;
mod rows;
mod table;
mod values;

use std::path::PathBuf;

use anyhow::ensure;
use fernhollow::wire::jobs::JobStatus;
use fernhollow::{LedgerClient, MAX_BATCH_SIZE, Transfer};
use vsrlog_cli::ClientArguments;

use self::job::{JobName, JobOptions, import_file};
use self::report::{Report, ResultFile};
use self::table::TableOptions;
use self::values::Notation;
use super::output::{Cell, FormatArguments};
use super::{parse_id, run_with_ledger, run_with_role};

#[derive(clap::Subcommand)]
pub(crate) enum Command {
    /// Create accounts from the columns account and, optionally, ledger, code, flags and user_data.
    Accounts {
        /// Create them at this past time as an operator, which `import history` requires.
        #[arg(long, value_name = "TIME", value_parser = values::parse_past_time)]
        created_at: Option<u64>,
        #[command(flatten)]
        arguments: FileArguments,
    },
    /// Book the columns account and balance against one account.
    Balances {
        /// The account that pays the positive balances, and receives the negative ones.
        #[arg(long, value_name = "ACCOUNT", value_parser = parse_id)]
        against: u128,
        /// Also book the balances of accounts that already have a transfer.
        #[arg(long)]
        allow_used_accounts: bool,
        #[command(flatten)]
        arguments: TransferArguments,
    },
    /// Execute the columns from, to and amount and, optionally, ledger, code, user_data, value_date, and reference or unique_reference.
    Transfers(TransferArguments),
    /// As an operator, load another ledger's transfers into a new ledger, with their columns time and id.
    History {
        /// Accept ids that are no UUIDv7 or ULID of their time. Each becomes the reference of a transfer with a new id.
        #[arg(long)]
        ids_as_references: bool,
        #[command(flatten)]
        arguments: AmountArguments,
    },
    /// Show the progress of an import of balances or transfers, and write its stored results.
    Status {
        #[command(flatten)]
        arguments: NameArguments,
        /// Write the result and the transfer id of each row to this CSV file.
        #[arg(long, value_name = "PATH")]
        result_file: Option<PathBuf>,
    },
    /// Stop a running import. Repeating its command executes the remaining rows.
    Cancel(NameArguments),
}

#[derive(clap::Args)]
pub(crate) struct FileArguments {
    #[command(flatten)]
    table: TableOptions,
    /// The currency of the rows that name none.
    #[arg(long, default_value_t = 1)]
    ledger: u32,
    /// Check the file and predict each row's result from the current state, but change nothing.
    #[arg(long)]
    dry_run: bool,
    /// Write the result of each row to this CSV file.
    #[arg(long, value_name = "PATH")]
    result_file: Option<PathBuf>,
    #[command(flatten)]
    format: FormatArguments,
    #[command(flatten)]
    client: ClientArguments,
}

#[derive(clap::Args)]
pub(crate) struct AmountArguments {
    #[command(flatten)]
    file: FileArguments,
    /// The sum of the amounts according to the file's producer, in the file's notation. It detects missing and damaged rows.
    #[arg(long, value_name = "AMOUNT", allow_hyphen_values = true)]
    control_sum: Option<String>,
    /// Import the file without that check.
    #[arg(long, conflicts_with = "control_sum")]
    no_control_sum: bool,
    #[command(flatten)]
    notation: Notation,
}

#[derive(clap::Args)]
pub(crate) struct TransferArguments {
    #[command(flatten)]
    amounts: AmountArguments,
    /// Identifies the file for ever, such as payroll-2027-01. Each of its rows succeeds at most once.
    #[arg(long)]
    name: String,
    /// Accept a unique_reference that may be a reformatted one, such as 4711.0 or 2027-001, as it is written.
    #[arg(long)]
    literal_references: bool,
    /// Accept a repeated file in which the ignored columns of paid rows have changed.
    #[arg(long)]
    allow_changed_ignored_cells: bool,
    /// Use the operator's certificate, with which an opening balance may exceed the limit of any account.
    #[arg(long)]
    operator: bool,
}

#[derive(clap::Args)]
pub(crate) struct NameArguments {
    /// The --name of the import.
    name: String,
    #[command(flatten)]
    format: FormatArguments,
    #[command(flatten)]
    client: ClientArguments,
}

/// Returns how many transfers, accounts or ids fit in one request.
fn compute_batch_size(client: &LedgerClient) -> usize {
    const HEADER_BYTES: usize = 80;
    let item_bytes = client.get_log_client().get_max_request_bytes().saturating_sub(HEADER_BYTES);
    (item_bytes / (size_of::<Transfer>() + 8)).clamp(1, MAX_BATCH_SIZE)
}

impl FileArguments {
    /// Creates the result file before any row is sent, so that a wrong path stops the command.
    fn create_report(&self) -> anyhow::Result<Report> {
        let create_file = |path| ResultFile::create(path, Some(&self.table.file));
        Ok(Report::new(self.dry_run, self.result_file.as_deref().map(create_file).transpose()?))
    }
}

pub(crate) fn run_command(command: Command) -> anyhow::Result<()> {
    match command {
        Command::Accounts { created_at, arguments } => {
            let (rows, mut report) = (rows::read_accounts(&arguments)?, arguments.create_report()?);
            run_with_role(&arguments.client, created_at.is_some(), async |client| {
                accounts::import_accounts(
                    &client,
                    &rows,
                    created_at,
                    arguments.dry_run,
                    &mut report,
                )
                .await
            })?;
            report.print_outcome(arguments.format)
        }
        Command::Status { arguments, result_file } => show_status(&arguments, result_file),
        Command::History { ids_as_references, arguments } => {
            let (rows, file) =
                (rows::read_history(&arguments, ids_as_references)?, &arguments.file);
            let mut report = file.create_report()?;
            run_with_role(&file.client, true, async |client| {
                history::load_history(&client, &rows, file.dry_run, &mut report).await
            })?;
            report.print_outcome(file.format)
        }
        Command::Cancel(arguments) => cancel_import(&arguments),
        Command::Balances { against, allow_used_accounts, arguments } => {
            run_job(&arguments, || {
                rows::read_balances(&arguments.amounts, against, allow_used_accounts)
            })
        }
        Command::Transfers(arguments) => run_job(&arguments, || rows::read_transfers(&arguments)),
    }
}

fn run_job(
    arguments: &TransferArguments,
    read_file: impl FnOnce() -> anyhow::Result<rows::ImportFile>,
) -> anyhow::Result<()> {
    let (name, file_arguments) = (JobName(&arguments.name), &arguments.amounts.file);
    let client_arguments = &file_arguments.client;
    // This precedes the read of the file, so a run that it does not count may have a newer version of that file.
    let status_result = client_arguments.load_config().and_then(|config| {
        let config = if arguments.operator { config.to_operator_config() } else { config };
        let status = client_arguments.run_with_config(&config, async |client| {
            Ok(LedgerClient::new(client.clone()).get_job_status(name.compute_id()).await?)
        })?;
        Ok((config, status))
    });
    let (file, (config, initial_status)) = (read_file()?, status_result?);
    let options = JobOptions {
        is_dry_run: file_arguments.dry_run,
        is_operator: arguments.operator,
        allows_changed_ignored_cells: arguments.allow_changed_ignored_cells,
        assumes_intact: file_arguments.table.assume_intact,
        initial_status,
    };
    let mut report = file_arguments.create_report()?;
    client_arguments.run_with_config(&config, async |client| {
        import_file(&LedgerClient::new(client.clone()), name, &file, options, &mut report).await
    })?;
    report.print_outcome(file_arguments.format)
}

fn show_status(arguments: &NameArguments, result_path: Option<PathBuf>) -> anyhow::Result<()> {
    let name = JobName(&arguments.name);
    let (status, spans) = run_with_ledger(&arguments.client, async |client| {
        Ok(client.list_job_results(name.compute_id()).await?)
    })?;
    check_existence(name, status)?;
    if let Some(path) = result_path {
        ResultFile::create(&path, None)?.write_spans(status.row_count, &spans)?;
    }
    print_status(arguments, status)
}

fn cancel_import(arguments: &NameArguments) -> anyhow::Result<()> {
    let name = JobName(&arguments.name);
    let status = run_with_ledger(&arguments.client, async |client| {
        client.cancel_job(name.compute_id()).await?;
        Ok(client.get_job_status(name.compute_id()).await?)
    })?;
    check_existence(name, status)?;
    print_status(arguments, status)
}

fn check_existence(JobName(name): JobName<'_>, status: JobStatus) -> anyhow::Result<()> {
    ensure!(
        status.run_count > 0,
        "the ledger has no import job {name:?}; a command that is still sending its rows has none yet, and \
         an import of an earlier release gets one when its command is repeated"
    );
    Ok(())
}

fn print_status(arguments: &NameArguments, status: JobStatus) -> anyhow::Result<()> {
    let JobStatus { row_count, remaining_count, paid, .. } = status;
    let state = if remaining_count > 0 { "running" } else { "ended" };
    let text = format!(
        "Import {:?} ({state}): {} of {row_count} rows are paid, with the sum {}, and {remaining_count} are waiting",
        arguments.name, paid.row_count, paid.amount_sum
    );
    let cells = [
        Cell::Name(state),
        Cell::Number(row_count.into()),
        Cell::Number(paid.row_count),
        Cell::Amount(paid.amount_sum),
        Cell::Number(remaining_count),
    ];
    Ok(arguments.format.print_result(
        &text,
        &["state", "rows", "paid", "paid_sum", "waiting"],
        &cells,
    )?)
}
