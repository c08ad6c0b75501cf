//! `fernhollow lookup-transfer`: decided transfers by id, in the format of `export`.

use std::io::Write;

use anyhow::{Context, bail};
use fernhollow::TransferState;
use vsrlog::ReplicaId;
use vsrlog_cli::ClientArguments;

use super::output::FormatArguments;
use super::transfer_rows::{COLUMNS, convert_to_row};
use super::{parse_id, run_with_ledger};

#[derive(clap::Args)]
pub(crate) struct Arguments {
    /// The transfers' ids.
    #[arg(required = true, value_name = "TRANSFER", value_parser = parse_id)]
    ids: Vec<u128>,
    /// The arguments are unique references, and not ids.
    #[arg(long)]
    by_reference: bool,
    /// The ledger of those references.
    #[arg(long, default_value_t = 1, requires = "by_reference")]
    ledger: u32,
    /// Read from this replica only. The answer is equally current.
    #[arg(long, short, value_name = "ID")]
    replica: Option<u8>,
    #[command(flatten)]
    format: FormatArguments,
    #[command(flatten)]
    client: ClientArguments,
}

pub(crate) fn run_command(arguments: Arguments) -> anyhow::Result<()> {
    let Arguments { mut ids, by_reference, ledger, replica, format, client } = arguments;
    let reply = run_with_ledger(&client, async |client| {
        let client = client.with_read_replica(replica.map(ReplicaId));
        if by_reference {
            let found_ids = client.lookup_references(ledger, &ids).await?.results;
            for (id, found_id) in ids.iter_mut().zip(found_ids) {
                *id = found_id.with_context(|| {
                    format!("ledger {ledger} remembers no unique reference {id}")
                })?;
            }
        }
        Ok(client.lookup_transfers(&ids).await?)
    })?;
    let format = format.get_format();
    let mut lines = format.map_or(Vec::new(), |format| format.encode_header(COLUMNS));
    for (id, state) in ids.iter().zip(reply.results) {
        let exported = match state.to_exported() {
            Some(exported) => exported,
            None if state == TransferState::NotFound => bail!("transfer {id} does not exist"),
            None => bail!("the history of the time of transfer {id} is deleted"),
        };
        match format {
            Some(format) => {
                convert_to_row(&exported, |cells| format.append_line(COLUMNS, cells, &mut lines))
            }
            None => lines.extend((serde_json::to_string(&exported)? + "\n").bytes()),
        }
    }
    Ok(std::io::stdout().write_all(&lines)?)
}
