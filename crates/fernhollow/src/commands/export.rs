//! `fernhollow export`: the decided transfers and their results, as JSON Lines in log order.

use std::io::{BufWriter, Write};

use fernhollow::LedgerError;
use vsrlog::{OpNumber, ReplicaId};
use vsrlog_cli::{ClientArguments, exit_when_output_closes, report_outage};

use super::run_with_ledger;

#[derive(clap::Args)]
pub(crate) struct Arguments {
    /// The first op to export. It must still be in the log.
    #[arg(long, value_name = "OP", default_value_t = 1)]
    from_op: u64,
    /// Continue with new transfers until Ctrl-C, also across an outage.
    #[arg(long, short)]
    follow: bool,
    /// Read from this replica only.
    #[arg(long, short, value_name = "ID")]
    replica: Option<u8>,
    #[command(flatten)]
    client: ClientArguments,
}

pub(crate) fn run_command(arguments: Arguments) -> anyhow::Result<()> {
    let Arguments { from_op, follow, replica, client } = arguments;
    if follow {
        exit_when_output_closes();
    }
    run_with_ledger(&client, async |client| {
        let client = client.with_read_replica(replica.map(ReplicaId));
        let last_op = if follow { u64::MAX } else { client.get_summary().await?.time.write_op };
        let mut export = client.export_transfers(OpNumber(from_op));
        let mut output = BufWriter::new(std::io::stdout().lock());
        loop {
            let transfers = match export.next_batch_until(OpNumber(last_op)).await {
                Ok(Some(transfers)) => transfers,
                Ok(None) => return Ok(()),
                Err(LedgerError::Client(error)) if follow && report_outage(&error) => continue,
                Err(error) => return Err(error.into()),
            };
            for transfer in transfers {
                serde_json::to_writer(&mut output, &transfer).map_err(std::io::Error::from)?;
                output.write_all(b"\n")?;
            }
            output.flush()?;
        }
    })
}
