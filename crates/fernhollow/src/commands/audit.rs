//! `fernhollow audit`: who has changed what, as JSON Lines in log order.

use std::io::{self, Write};
use std::time::Duration;

use fernhollow::{
    AuditQuery, ExportedTransfer, LEDGER_CALLER, LedgerClient, LedgerError, MAX_BATCH_SIZE,
};
use serde::Serialize;
use vsrlog::{CallError, ClientError, OpNumber};
use vsrlog_cli::{
    ClientArguments, exit_between_batches_on_signal, exit_when_output_closes, report_outage,
    write_whole_batch,
};

use super::{check_period, parse_id, parse_time, run_with_ledger};

const FOLLOW_INTERVAL: Duration = Duration::from_millis(100);

#[derive(clap::Args)]
pub(crate) struct Arguments {
    /// Only the changes of this account.
    #[arg(long, value_name = "ID", value_parser = parse_id)]
    account: Option<u128>,
    /// Only the changes by this caller: client:NAME, operator:NAME, or ledger for the expiries of holds.
    #[arg(long, value_name = "CALLER", value_parser = parse_caller)]
    caller: Option<String>,
    /// Only the changes at or after this log time.
    #[arg(long, value_name = "TIME", value_parser = parse_time)]
    from_time: Option<u64>,
    /// Only the changes before this log time.
    #[arg(long, value_name = "TIME", value_parser = parse_time, conflicts_with = "follow")]
    to_time: Option<u64>,
    /// Begin after this op. Fail if the next one is deleted.
    #[arg(long, value_name = "OP")]
    after: Option<u64>,
    /// Also print the decided transfers with their callers. This reads all transfers of the period.
    #[arg(long)]
    transfers: bool,
    /// Continue with new changes until Ctrl-C, also across an outage.
    #[arg(long, short)]
    follow: bool,
    #[command(flatten)]
    client: ClientArguments,
}

fn parse_caller(text: &str) -> Result<String, String> {
    let has_role = matches!(text.split_once(':'), Some(("client" | "operator" | "node", name)) if !name.is_empty());
    (has_role || text == LEDGER_CALLER)
        .then(|| text.to_owned())
        .ok_or_else(|| "expected client:NAME, operator:NAME, node:ID or ledger".to_owned())
}

#[derive(Serialize)]
struct TransferLine<'a> {
    caller: &'a Option<String>,
    action: &'static str,
    #[serde(flatten)]
    transfer: &'a ExportedTransfer,
}

fn encode_line(op: OpNumber, value: &impl Serialize) -> (OpNumber, Vec<u8>) {
    let mut line = serde_json::to_vec(value).expect("the value has only strings and numbers");
    line.push(b'\n');
    (op, line)
}

/// Prints the selected changes once each, also if a step fails and is repeated.
struct AuditPrinter {
    client: LedgerClient,
    /// Its `first_op` follows the last printed op.
    query: AuditQuery,
    has_transfers: bool,
}

impl AuditPrinter {
    /// Prints the changes up to the latest op.
    async fn print_new_changes(&mut self) -> anyhow::Result<()> {
        let summary = self.client.get_summary().await?;
        if self.has_transfers {
            self.print_transfers(OpNumber(summary.time.write_op)).await?;
        }
        self.print_events(summary.op, Vec::new()).await
    }

    async fn print_transfers(&mut self, mut last_op: OpNumber) -> anyhow::Result<()> {
        let (client, mut first_op) =
            (self.client.clone(), self.query.first_op.unwrap_or(OpNumber(1)));
        if let Some(timestamp_ns) = self.query.start_timestamp_ns {
            first_op = first_op.max(client.find_export_start(timestamp_ns).await?);
        }
        if let Some(timestamp_ns) = self.query.end_timestamp_ns {
            last_op = last_op.min(client.find_export_start(timestamp_ns).await? - 1);
        }
        let mut export = client.export_transfers(first_op);
        loop {
            match export.next_batch_until(last_op).await {
                Ok(Some(transfers)) => {
                    let Some(batch_op) = transfers.last().map(|transfer| transfer.op) else {
                        continue;
                    };
                    let lines = self.encode_transfers(transfers).await?;
                    self.print_events(batch_op, lines).await?;
                }
                Ok(None) => return Ok(()),
                Err(LedgerError::Client(ClientError::Call(CallError::Trimmed { first_op })))
                    if self.query.first_op.is_none() =>
                {
                    self.query.first_op = Some(first_op);
                    export = client.export_transfers(first_op);
                }
                Err(LedgerError::Client(error)) if error.is_answer_in_transit() => {}
                Err(error) => return Err(error.into()),
            }
        }
    }

    async fn encode_transfers(
        &self,
        mut transfers: Vec<ExportedTransfer>,
    ) -> anyhow::Result<Vec<(OpNumber, Vec<u8>)>> {
        let query = &self.query;
        transfers.retain(|ExportedTransfer { transfer, timestamp_ns, .. }| {
            query.includes_time(*timestamp_ns)
                && query.account_id.is_none_or(|id| {
                    [transfer.debit_account_id, transfer.credit_account_id].contains(&id)
                })
        });
        let mut lines = Vec::new();
        for transfers in transfers.chunks(MAX_BATCH_SIZE) {
            let ops = Vec::from_iter(transfers.iter().map(|transfer| transfer.op));
            for (transfer, caller) in transfers.iter().zip(&self.client.lookup_callers(&ops).await?)
            {
                if query.caller.is_none() || query.caller == *caller {
                    lines.push(encode_line(
                        transfer.op,
                        &TransferLine { caller, action: "transfer", transfer },
                    ));
                }
            }
        }
        Ok(lines)
    }

    /// Prints the events up to `last_op`, and among them the `lines` of the transfers up to that op.
    async fn print_events(
        &mut self,
        last_op: OpNumber,
        mut lines: Vec<(OpNumber, Vec<u8>)>,
    ) -> anyhow::Result<()> {
        while self.query.first_op.is_none_or(|op| op <= last_op) {
            let page = self
                .client
                .list_events(&AuditQuery { last_op: Some(last_op), ..self.query.clone() })
                .await?;
            let later_lines = lines.split_off(lines.partition_point(|&(op, _)| op < page.next_op));
            let mut page_lines = std::mem::replace(&mut lines, later_lines);
            page_lines.extend(page.events.iter().map(|event| encode_line(event.op, event)));
            page_lines.sort_by_key(|&(op, _)| op);
            let bytes = Vec::from_iter(page_lines.into_iter().flat_map(|(_, line)| line));
            write_whole_batch(|| io::stdout().write_all(&bytes))?;
            self.query.first_op = Some(page.next_op);
            if page.events.is_empty() {
                break;
            }
        }
        Ok(())
    }
}

pub(crate) fn run_command(arguments: Arguments) -> anyhow::Result<()> {
    let Arguments { account, caller, from_time, to_time, after, transfers, follow, client } =
        arguments;
    check_period(from_time, to_time)?;
    exit_between_batches_on_signal()?;
    if follow {
        exit_when_output_closes();
    }
    let query = AuditQuery {
        first_op: after.map(|op| OpNumber(op) + 1),
        last_op: None,
        account_id: account,
        caller,
        start_timestamp_ns: from_time,
        end_timestamp_ns: to_time,
    };
    run_with_ledger(&client, async |client| {
        if let Some(first_op) = query.first_op {
            client.get_log_client().resolve_position(first_op).await?;
        }
        let mut printer = AuditPrinter { client, query, has_transfers: transfers };
        loop {
            match printer.print_new_changes().await {
                result if !follow => return result,
                Err(error) if !matches!(error.downcast_ref(), Some(LedgerError::Client(error)) if report_outage(error)) =>
                {
                    return Err(error);
                }
                _ => tokio::time::sleep(FOLLOW_INTERVAL).await,
            }
        }
    })
}
