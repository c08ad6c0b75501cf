//! The columns of each kind of import, and the conversion of its rows.

use anyhow::{Context, bail, ensure};
use fernhollow::wire::jobs::JobRow;
use fernhollow::{Account, Transfer, compose_transfer_id, get_id_time_ms};
use foldhash::HashMap;

use super::columns::{Column, Schema};
use super::old_attempts::MARKER_LEDGER;
use super::table::{ParsedRow, Row, read_rows};
use super::values::{parse_account_id, parse_past_time, parse_reference, parse_unique_reference};
use super::{AmountArguments, FileArguments, TransferArguments};
use crate::commands::balance::{ACCOUNT_COLUMNS, ACCOUNT_FLAG_NAMES};
use crate::commands::{parse_id, transfer_rows};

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
const TIME: Column = &["time"];
const ID: Column = &["id"];
const RESULT: Column = &["result"];
const CONTROLS: Column = &["controls"];
const OVERDRAFT_LIMIT: Column = &["overdraft_limit"];

const ACCOUNT_SCHEMA: Schema = Schema {
    required: &[NEW_ACCOUNT],
    optional: &[LEDGER, CODE, FLAGS, USER_DATA, CONTROLS, OVERDRAFT_LIMIT],
    summed: None,
    exported: ACCOUNT_COLUMNS,
};
const BALANCE_SCHEMA: Schema = Schema {
    required: &[ACCOUNT, BALANCE],
    optional: &[LEDGER, VALUE_DATE],
    summed: Some(BALANCE),
    exported: ACCOUNT_COLUMNS,
};
const TRANSFER_SCHEMA: Schema = Schema {
    required: &[FROM, TO, AMOUNT],
    optional: &[LEDGER, CODE, USER_DATA, VALUE_DATE, REFERENCE, UNIQUE_REFERENCE, RESULT, FLAGS],
    summed: Some(AMOUNT),
    exported: transfer_rows::COLUMNS,
};
const HISTORY_SCHEMA: Schema = Schema {
    required: &[FROM, TO, AMOUNT, TIME, ID],
    optional: &[LEDGER, CODE, USER_DATA, VALUE_DATE, REFERENCE, RESULT, FLAGS],
    ..TRANSFER_SCHEMA
};

/// The id window around the time of a loaded transfer, unless a budget shortens it.
const MAX_ID_AGE_MS: u64 = 86_400_000;
const MAX_ID_LEAD_MS: u64 = 60_000;
/// The version and the variant of a UUIDv7.
const ROW_ID_MARK: u128 = 0x7000_8000_0000_0000_0000;

/// A transfer of another ledger.
#[derive(Clone, Copy)]
pub(super) struct PastTransfer {
    pub(super) timestamp_ns: u64,
    pub(super) transfer: Transfer,
}

/// The rows of an import of transfers or opening balances. A row's position is its index in the job.
pub(super) struct ImportFile {
    /// A balance of zero has the amount 0, and its account on the credit side.
    pub(super) rows: Vec<ParsedRow<Transfer>>,
    /// The counterpart of all rows, if they are opening balances.
    pub(super) against_id: Option<u128>,
    requires_unused_accounts: bool,
}

impl ImportFile {
    /// Returns the row at `index`, unless it needs no transfer.
    pub(super) fn find_job_row(&self, index: usize) -> Option<JobRow> {
        let ParsedRow { item, ignored_hash, .. } = self.rows[index];
        let transfer = item.filter(|transfer| transfer.amount > 0)?;
        let flags = match self.against_id.filter(|_| self.requires_unused_accounts) {
            None => 0,
            Some(id) if id == transfer.debit_account_id => JobRow::OPENS_CREDIT_ACCOUNT,
            Some(_) => JobRow::OPENS_DEBIT_ACCOUNT,
        };
        Some(JobRow { index: index as u32, ignored_hash, flags, transfer })
    }

    pub(super) fn iter_job_rows(&self) -> impl Iterator<Item = JobRow> {
        (0..self.rows.len()).filter_map(|index| self.find_job_row(index))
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
    let flags = Vec::from_iter(
        (0..)
            .map(|bit| 1 << bit)
            .zip(ACCOUNT_FLAG_NAMES.iter().copied())
            .filter(|&(flag, _)| flag != Account::LINKED),
    );
    let parse_flag = |word: &str| {
        let found = flags.iter().find(|(_, name)| name.eq_ignore_ascii_case(word));
        found.map(|(flag, _)| flag).with_context(|| {
            format!(
                "expected any of {}",
                Vec::from_iter(flags.iter().map(|(_, name)| *name)).join(", ")
            )
        })
    };
    text.split_whitespace().try_fold(0, |union, word| Ok(union | parse_flag(word)?))
}

/// Fails if `lines` has `key`, and otherwise adds it with the line of `row`.
fn check_repetition<K: std::hash::Hash + Eq>(
    lines: &mut HashMap<K, u64>,
    key: K,
    row: &Row<'_>,
    name: &str,
) -> anyhow::Result<()> {
    match lines.insert(key, row.line) {
        Some(line) => bail!(
            "line {line} has the same {name}; correct one of them, or pass --skip-line {}",
            row.line
        ),
        None => Ok(()),
    }
}

fn skip_rows<T>(rows: &mut [ParsedRow<T>], is_skipped: impl Fn(&T) -> bool) {
    rows.iter_mut().for_each(|row| _ = row.item.take_if(|item| is_skipped(item)));
}

/// It skips the markers that an export of accounts can include. They describe the imports of another ledger.
pub(super) fn read_accounts(arguments: &FileArguments) -> anyhow::Result<Vec<ParsedRow<Account>>> {
    const CONTROLS_MESSAGE: &str =
        "an import sets no controls; remove the column, and set them with update-account";
    let mut lines = HashMap::default();
    let mut rows = read_rows(&arguments.table, ACCOUNT_SCHEMA, |row| {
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
        check_repetition(&mut lines, account.id, row, "account")?;
        Ok(account)
    })?;
    skip_rows(&mut rows, |account| account.ledger == MARKER_LEDGER);
    Ok(rows)
}

/// Without a control sum, nothing else would show an amount that an unquoted comma has split.
fn read_amount(row: &Row<'_>, column: Column, arguments: &AmountArguments) -> anyhow::Result<i128> {
    let notation = arguments.notation;
    let amount = row.parse_required(column, |text| notation.parse_amount(text))?;
    if arguments.no_control_sum
        && let Some(text) =
            row.iter_joined_values(column).find(|text| notation.may_be_other_amount(text, amount))
    {
        bail!(
            "its {} may be {text}, in a row that omits its last field; quote the amount, pass --control-sum, \
             or, if the file is intact, pass --assume-intact",
            column[0]
        );
    }
    Ok(amount)
}

/// Returns a transfer with the ledger and the value date of `row`.
fn read_common_fields(row: &Row<'_>, arguments: &AmountArguments) -> anyhow::Result<Transfer> {
    Ok(Transfer {
        ledger: parse_integer(row, LEDGER)?.unwrap_or(arguments.file.ledger),
        value_date: row
            .parse_optional(VALUE_DATE, |text| arguments.notation.parse_date(text))?
            .unwrap_or(0),
        ..Transfer::default()
    })
}

fn select_schema(arguments: &AmountArguments, schema: Schema) -> Schema {
    Schema { summed: schema.summed.filter(|_| arguments.control_sum.is_some()), ..schema }
}

pub(super) fn read_balances(
    arguments: &AmountArguments,
    against_id: u128,
    allows_used_accounts: bool,
) -> anyhow::Result<ImportFile> {
    let (mut lines, mut sum, table) = (HashMap::default(), 0, &arguments.file.table);
    let mut rows = read_rows(table, select_schema(arguments, BALANCE_SCHEMA), |row| {
        let account_id = row.parse_required(ACCOUNT, parse_account_id)?;
        let balance = read_amount(row, BALANCE, arguments)?;
        check_repetition(&mut lines, account_id, row, "account")?;
        sum += balance;
        let (debit_account_id, credit_account_id) =
            if balance < 0 { (account_id, against_id) } else { (against_id, account_id) };
        Ok(Transfer {
            debit_account_id,
            credit_account_id,
            amount: balance.unsigned_abs() as u64,
            flags: Transfer::ALLOW_OVERDRAFT,
            ..read_common_fields(row, arguments)?
        })
    })?;
    check_control_sum(arguments, sum)?;
    ensure!(
        sum != 0
            || arguments.control_sum.is_none()
            || table.row_count.is_some()
            || table.assume_intact,
        "nothing was imported: balances can add up to zero although rows are missing; pass their number as --row-count"
    );
    skip_rows(&mut rows, |transfer| {
        transfer.ledger == MARKER_LEDGER && transfer.amount == 0
            || transfer.debit_account_id == transfer.credit_account_id
    });
    Ok(ImportFile {
        rows,
        against_id: Some(against_id),
        requires_unused_accounts: !allows_used_accounts,
    })
}

/// Returns the transfer of `row`, without its id and its unique reference.
fn read_transfer(row: &Row<'_>, arguments: &AmountArguments) -> anyhow::Result<Transfer> {
    check_cell(row, RESULT, "ok", "an import would pay this declined transfer; remove the row")?;
    check_cell(row, FLAGS, "", "an import executes only transfers without flags")?;
    let check_amount = |text: &str| {
        ensure!(arguments.notation.parse_amount(text)? > 0, "expected an amount above zero");
        Ok(())
    };
    Ok(Transfer {
        debit_account_id: row.parse_required(FROM, parse_account_id)?,
        credit_account_id: row.parse_required(TO, parse_account_id)?,
        amount: (row.parse_required(AMOUNT, check_amount))
            .and_then(|()| read_amount(row, AMOUNT, arguments))? as u64,
        code: parse_integer(row, CODE)?.unwrap_or(0),
        reference: row.parse_optional(REFERENCE, parse_reference)?.unwrap_or(0),
        user_data: parse_integer(row, USER_DATA)?.unwrap_or(0),
        ..read_common_fields(row, arguments)?
    })
}

pub(super) fn read_transfers(arguments: &TransferArguments) -> anyhow::Result<ImportFile> {
    let parse_unique =
        if arguments.literal_references { parse_reference } else { parse_unique_reference };
    let (arguments, mut lines, mut sum) = (&arguments.amounts, HashMap::default(), 0);
    let rows =
        read_rows(&arguments.file.table, select_schema(arguments, TRANSFER_SCHEMA), |row| {
            let transfer = read_transfer(row, arguments)?;
            sum += i128::from(transfer.amount);
            let Some(reference) = row.parse_optional(UNIQUE_REFERENCE, parse_unique)? else {
                return Ok(transfer);
            };
            ensure!(transfer.reference == 0, "it has both a reference and a unique_reference");
            // A later run could pay the second row, once the ledger has forgotten the reference.
            check_repetition(&mut lines, (transfer.ledger, reference), row, "unique_reference")?;
            Ok(Transfer { flags: Transfer::UNIQUE_REFERENCE, reference, ..transfer })
        })?;
    check_control_sum(arguments, sum)?;
    Ok(ImportFile { rows, against_id: None, requires_unused_accounts: false })
}

/// The other ledger has applied its own limits, so each transfer has `allow_overdraft`.
pub(super) fn read_history(
    arguments: &AmountArguments,
    has_ids_as_references: bool,
) -> anyhow::Result<Vec<ParsedRow<PastTransfer>>> {
    let (mut lines, mut sum, mut previous_ns) = (HashMap::default(), 0, 0);
    let rows = read_rows(&arguments.file.table, select_schema(arguments, HISTORY_SCHEMA), |row| {
        let mut transfer =
            Transfer { flags: Transfer::ALLOW_OVERDRAFT, ..read_transfer(row, arguments)? };
        let timestamp_ns =
            row.parse_required(TIME, |text| parse_past_time(text).map_err(anyhow::Error::msg))?;
        ensure!(
            std::mem::replace(&mut previous_ns, timestamp_ns) <= timestamp_ns,
            "its time is before that of the previous row; sort the file by time"
        );
        let time_ms = timestamp_ns / 1_000_000;
        let id = if has_ids_as_references {
            ensure!(
                transfer.reference == 0,
                "its id would replace its reference; pass --ignore-column for that column"
            );
            transfer.reference = row.parse_required(ID, parse_reference)?;
            transfer.id = compose_transfer_id(time_ms, ROW_ID_MARK | lines.len() as u128);
            transfer.reference
        } else {
            let id_times_ms = time_ms.saturating_sub(MAX_ID_AGE_MS)..=time_ms + MAX_ID_LEAD_MS;
            transfer.id = row.parse_required(ID, |text| {
                let id = parse_id(text).ok().filter(|&id| id_times_ms.contains(&get_id_time_ms(id)));
                id.context("expected a UUIDv7 or ULID from a day before to a minute after the row's time; for other ids, pass --ids-as-references")
            })?;
            transfer.id
        };
        check_repetition(&mut lines, id, row, "id")?;
        sum += i128::from(transfer.amount);
        Ok(PastTransfer { timestamp_ns, transfer })
    })?;
    check_control_sum(arguments, sum)?;
    Ok(rows)
}

fn check_control_sum(arguments: &AmountArguments, sum: i128) -> anyhow::Result<()> {
    let path = arguments.file.table.file.display();
    let Some(text) = &arguments.control_sum else {
        ensure!(
            arguments.no_control_sum || arguments.file.dry_run,
            "nothing was imported: only the sum of the amounts shows whether rows of {path} are missing or damaged; \
             pass the sum that its producer states as --control-sum, or pass --no-control-sum"
        );
        return Ok(());
    };
    let expected = (arguments.notation.parse_amount(text))
        .with_context(|| format!("invalid --control-sum {text:?}"))?;
    ensure!(
        sum == expected,
        "nothing was imported: the amounts of {path} add up to {sum} minor units, and --control-sum is {expected}"
    );
    Ok(())
}
