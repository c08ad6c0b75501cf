//! `fernhollow import`: accounts, opening balances and transfers from CSV. It checks the whole file before it sends a row.

mod attempts;
mod batches;
mod columns;
mod damage;
mod decisions;
mod file;
mod matching;
mod report;
mod splits;
mod submission;
mod table;
mod values;

use std::path::PathBuf;

use anyhow::{Context, bail, ensure};
use fernhollow::{Account, LedgerClient, Transfer};
use foldhash::HashMap;
use vsrlog_cli::ClientArguments;
use zerocopy::IntoBytes;

use self::attempts::{ImportKind, MARKER_LEDGER, Markers};
use self::columns::{Column, Schema};
use self::damage::DamageOptions;
use self::file::{ImportFile, compute_row_hash};
use self::report::{Report, print_diagnostic};
use self::submission::{import_accounts, import_transfers};
use self::table::{ParsedRow, Row, read_rows};
use self::values::{Notation, compute_hash, parse_account_id, parse_reference};
use super::balance::ACCOUNT_FLAG_NAMES;
use super::output::FormatArguments;
use super::{parse_id, run_with_ledger};

const ACCOUNT: Column = &["account", "account_id"];
/// In a file that does not list accounts, `id` would be a row number.
const NEW_ACCOUNT: Column = &["account", "account_id", "id"];
const FROM: Column = &["from", "debit_account_id", "debit_account"];
const TO: Column = &["to", "credit_account_id", "credit_account"];
const AMOUNT: Column = &["amount"];
const BALANCE: Column = &["balance", "opening_balance"];
const LEDGER: Column = &["ledger"];
const CODE: Column = &["code"];
const FLAGS: Column = &["flags"];
const USER_DATA: Column = &["user_data"];
const REFERENCE: Column = &["reference"];
const UNIQUE_REFERENCE: Column = &["unique_reference"];
const VALUE_DATE: Column = &["value_date", "date"];
const RESULT: Column = &["result"];
const CONTROLS: Column = &["controls"];
const OVERDRAFT_LIMIT: Column = &["overdraft_limit"];

const ACCOUNT_SCHEMA: Schema = Schema {
    required: &[NEW_ACCOUNT],
    optional: &[LEDGER, CODE, FLAGS, USER_DATA, CONTROLS, OVERDRAFT_LIMIT],
    amount: None,
};
const BALANCE_SCHEMA: Schema = Schema {
    required: &[ACCOUNT, BALANCE],
    optional: &[LEDGER, VALUE_DATE],
    amount: Some(BALANCE),
};
const TRANSFER_SCHEMA: Schema = Schema {
    required: &[FROM, TO, AMOUNT],
    optional: &[LEDGER, CODE, USER_DATA, VALUE_DATE, REFERENCE, UNIQUE_REFERENCE, RESULT, FLAGS],
    amount: Some(AMOUNT),
};

#[derive(clap::Subcommand)]
pub(crate) enum Command {
    /// Create accounts from the columns account and, optionally, ledger, code, flags and user_data.
    Accounts(FileArguments),
    /// Book the columns account and balance against one account. Each account gets one opening balance for each NAME.
    Balances {
        /// The account that pays the positive balances, and receives the negative ones.
        #[arg(long, value_name = "ACCOUNT", value_parser = parse_id)]
        against: u128,
        #[command(flatten)]
        arguments: TransferArguments,
    },
    /// Execute the columns from, to and amount and, optionally, ledger, code, user_data, value_date, and reference or unique_reference.
    Transfers(TransferArguments),
}

#[derive(clap::Args)]
pub(crate) struct FileArguments {
    /// The CSV file.
    file: PathBuf,
    /// The currency of the rows that name none.
    #[arg(long, default_value_t = 1)]
    ledger: u32,
    /// Do not read the column with this name. It can be repeated.
    #[arg(long, value_name = "NAME")]
    ignore_column: Vec<String>,
    /// Accept a file that has a sign of damage, such as a last line without a line end.
    #[arg(long)]
    assume_intact: bool,
    #[command(flatten)]
    format: FormatArguments,
    #[command(flatten)]
    client: ClientArguments,
}

#[derive(clap::Args)]
pub(crate) struct TransferArguments {
    #[command(flatten)]
    file: FileArguments,
    /// Identifies the import, such as payroll-2027-01. A row succeeds at most once under one name.
    #[arg(long)]
    name: String,
    /// The sum of the file's amounts, in the same notation. It detects a file that is cut off or damaged.
    #[arg(long, value_name = "AMOUNT", allow_hyphen_values = true)]
    control_sum: Option<String>,
    #[command(flatten)]
    notation: Notation,
}

pub(crate) fn run_command(command: Command) -> anyhow::Result<()> {
    let mut report = Report::default();
    let (arguments, against_id) = match command {
        Command::Accounts(arguments) => {
            let rows = read_accounts(&arguments)?;
            let result = run_with_ledger(&arguments.client, async |client| {
                import_accounts(&client, &rows, &mut report).await
            });
            return report.print_outcome(result, arguments.format);
        }
        Command::Balances { against, arguments } => (arguments, Some(against)),
        Command::Transfers(arguments) => (arguments, None),
    };
    let TransferArguments { file: FileArguments { client, format, .. }, name, .. } = &arguments;
    // This precedes the read of the file, so an attempt that it does not count may have a newer version of that file.
    let count_result = client.load_config().and_then(|config| {
        let config = if against_id.is_some() { config.to_operator_config() } else { config };
        let attempt_count = client.run_with_config(&config, async |client| {
            Markers { client: &LedgerClient::new(client.clone()), name }.count_attempts().await
        })?;
        Ok((config, attempt_count))
    });
    let file = match against_id {
        Some(id) => ImportFile::new(ImportKind::Balances, read_balances(&arguments, id)?),
        None => ImportFile::new(ImportKind::Transfers, read_transfers(&arguments)?),
    };
    let result = count_result.and_then(|(config, attempt_count)| {
        client.run_with_config(&config, async |client| {
            let markers = Markers { client: &LedgerClient::new(client.clone()), name };
            import_transfers(markers, &file, attempt_count, &mut report).await
        })
    });
    report.print_outcome(result, *format)
}

impl TransferArguments {
    fn read_rows<T>(
        &self,
        schema: Schema,
        convert_row: impl FnMut(&Row<'_>) -> anyhow::Result<T>,
    ) -> anyhow::Result<Vec<ParsedRow<T>>> {
        let options = DamageOptions {
            assumes_intact: self.file.assume_intact,
            has_control_sum: self.control_sum.is_some(),
            decimals: self.notation.decimals.unwrap_or(0).into(),
            decimal_mark: self.notation.decimal_mark,
        };
        read_rows(&self.file.file, schema, &self.file.ignore_column, options, convert_row)
    }
}

/// Removes the rows for the marker accounts that an export of accounts includes. They describe the imports of another ledger.
fn remove_markers<T>(rows: &mut Vec<ParsedRow<T>>, is_marker: impl Fn(&T) -> bool) {
    let marker_count = rows.extract_if(.., |row| is_marker(&row.item)).count();
    if marker_count > 0 {
        print_diagnostic(&format!(
            "note: {marker_count} rows are skipped, because the accounts of ledger {MARKER_LEDGER} only record imports\n"
        ));
    }
}

fn parse_integer<T: std::str::FromStr>(row: &Row<'_>, column: Column) -> anyhow::Result<Option<T>> {
    row.parse_optional(column, |text| {
        text.parse()
            .ok()
            .with_context(|| format!("expected a whole number of {} bits", 8 * size_of::<T>()))
    })
}

/// Fails with `reason` unless `column` is empty or `expected`. Ignoring such a column of an export would change the row's meaning.
fn check_cell(
    row: &Row<'_>,
    column: Column,
    expected: &str,
    reason: &'static str,
) -> anyhow::Result<()> {
    row.parse_optional(column, |text| {
        text.eq_ignore_ascii_case(expected).then_some(()).context(reason)
    })
    .map(drop)
}

fn parse_flags(text: &str) -> anyhow::Result<u16> {
    let bit = ACCOUNT_FLAG_NAMES.iter().position(|name| name.eq_ignore_ascii_case(text));
    bit.map(|bit| 1 << bit)
        .with_context(|| format!("expected nothing, {}", ACCOUNT_FLAG_NAMES.join(" or ")))
}

fn read_accounts(arguments: &FileArguments) -> anyhow::Result<Vec<ParsedRow<Account>>> {
    const CONTROLS_MESSAGE: &str =
        "an import sets no controls; remove the column, and set them with update-account";
    let options =
        DamageOptions { assumes_intact: arguments.assume_intact, ..DamageOptions::default() };
    let mut lines_by_account = HashMap::default();
    let mut rows =
        read_rows(&arguments.file, ACCOUNT_SCHEMA, &arguments.ignore_column, options, |row| {
            check_cell(row, CONTROLS, "", CONTROLS_MESSAGE)?;
            row.parse_optional(OVERDRAFT_LIMIT, |text| {
                text.chars()
                    .all(|character| "0.,".contains(character))
                    .then_some(())
                    .context(CONTROLS_MESSAGE)
            })?;
            let account = Account {
                id: row.parse_required(NEW_ACCOUNT, parse_account_id)?,
                ledger: parse_integer(row, LEDGER)?.unwrap_or(arguments.ledger),
                code: parse_integer(row, CODE)?.unwrap_or(0),
                flags: row.parse_optional(FLAGS, parse_flags)?.unwrap_or(0),
                user_data: parse_integer(row, USER_DATA)?.unwrap_or(0),
            };
            if let Some(line) = lines_by_account.insert(account.id, row.line) {
                bail!("line {line} has the same account");
            }
            Ok(account)
        })?;
    remove_markers(&mut rows, |account| account.ledger == MARKER_LEDGER);
    Ok(rows)
}

/// Returns a transfer with the ledger and the value date of `row`.
fn read_common_fields(row: &Row<'_>, arguments: &TransferArguments) -> anyhow::Result<Transfer> {
    Ok(Transfer {
        ledger: parse_integer(row, LEDGER)?.unwrap_or(arguments.file.ledger),
        value_date: row
            .parse_optional(VALUE_DATE, |text| arguments.notation.parse_date(text))?
            .unwrap_or(0),
        ..Transfer::default()
    })
}

/// The id of a row depends only on its account, so a changed balance is not booked again.
fn read_balances(
    arguments: &TransferArguments,
    against_id: u128,
) -> anyhow::Result<Vec<ParsedRow<Transfer>>> {
    let (mut lines_by_account, mut sum) = (HashMap::default(), 0);
    let mut rows = arguments.read_rows(BALANCE_SCHEMA, |row| {
        let account_id = row.parse_required(ACCOUNT, parse_account_id)?;
        let balance = row.parse_required(BALANCE, |text| arguments.notation.parse_amount(text))?;
        if let Some(line) = lines_by_account.insert(account_id, row.line) {
            bail!("line {line} has the same account");
        }
        sum += balance;
        let (debit_account_id, credit_account_id) =
            if balance < 0 { (account_id, against_id) } else { (against_id, account_id) };
        let (id, amount) = (compute_hash(account_id.as_bytes()), balance.unsigned_abs() as u64);
        let flags = Transfer::ALLOW_OVERDRAFT;
        Ok(Transfer {
            id,
            debit_account_id,
            credit_account_id,
            amount,
            flags,
            ..read_common_fields(row, arguments)?
        })
    })?;
    check_control_sum(arguments, sum)?;
    remove_markers(&mut rows, |transfer| transfer.ledger == MARKER_LEDGER && transfer.amount == 0);
    rows.retain(|row| row.item.debit_account_id != row.item.credit_account_id);
    Ok(rows)
}

fn read_transfers(arguments: &TransferArguments) -> anyhow::Result<Vec<ParsedRow<Transfer>>> {
    let rows = arguments.read_rows(TRANSFER_SCHEMA, |row| {
        check_cell(
            row,
            RESULT,
            "ok",
            "an import would pay this declined transfer; remove the row",
        )?;
        check_cell(row, FLAGS, "", "an import executes only transfers without flags")?;
        let parse_amount = |text: &str| {
            u64::try_from(arguments.notation.parse_amount(text)?)
                .ok()
                .filter(|&amount| amount > 0)
                .context("expected an amount above zero")
        };
        let (reference, unique_reference) = (
            row.parse_optional(REFERENCE, parse_reference)?,
            row.parse_optional(UNIQUE_REFERENCE, parse_reference)?,
        );
        ensure!(
            reference.is_none() || unique_reference.is_none(),
            "it has both a reference and a unique_reference"
        );
        let transfer = Transfer {
            debit_account_id: row.parse_required(FROM, parse_account_id)?,
            credit_account_id: row.parse_required(TO, parse_account_id)?,
            amount: row.parse_required(AMOUNT, parse_amount)?,
            code: parse_integer(row, CODE)?.unwrap_or(0),
            flags: unique_reference.map_or(0, |_| Transfer::UNIQUE_REFERENCE),
            reference: reference.or(unique_reference).unwrap_or(0),
            user_data: parse_integer(row, USER_DATA)?.unwrap_or(0),
            ..read_common_fields(row, arguments)?
        };
        Ok(Transfer { id: compute_row_hash(transfer), ..transfer })
    })?;
    check_control_sum(arguments, rows.iter().map(|row| i128::from(row.item.amount)).sum())?;
    Ok(rows)
}

fn check_control_sum(arguments: &TransferArguments, sum: i128) -> anyhow::Result<()> {
    let Some(text) = &arguments.control_sum else { return Ok(()) };
    let expected = arguments
        .notation
        .parse_amount(text)
        .with_context(|| format!("invalid --control-sum {text:?}"))?;
    ensure!(
        sum == expected,
        "nothing was imported: the amounts of {} add up to {sum} minor units, and --control-sum is {expected}",
        arguments.file.file.display()
    );
    Ok(())
}
