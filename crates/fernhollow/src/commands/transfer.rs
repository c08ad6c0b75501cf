//! `fernhollow transfer`. Repeating it with the same id and fields succeeds, and moves nothing.

use std::io::Write;

use anyhow::{Context, anyhow, bail};
use fernhollow::{Transfer, TransferResult, generate_transfer_id, get_id_time_ms};
use uuid::Uuid;
use vsrlog::Execution;
use vsrlog_cli::{ClientArguments, Interrupted, watch_stop_signals};

use super::{parse_id, run_with_ledger};

#[derive(clap::Args)]
pub(crate) struct Arguments {
    /// The account that pays (the debit account).
    #[arg(long, value_name = "ACCOUNT", value_parser = parse_id)]
    from: u128,
    /// The account that receives (the credit account).
    #[arg(long, value_name = "ACCOUNT", value_parser = parse_id)]
    to: u128,
    /// A whole number of the currency's smallest unit.
    #[arg(long)]
    amount: u64,
    /// The currency of both accounts.
    #[arg(long, default_value_t = 1)]
    ledger: u32,
    /// A number that is stored with the transfer.
    #[arg(long, default_value_t = 0)]
    code: u16,
    /// The transfer's UUIDv7, which takes effect at most once [default: a new one].
    #[arg(long, value_parser = parse_id)]
    id: Option<u128>,
    /// A further transfer, which succeeds or fails together with this one:
    /// from=ACCOUNT,to=ACCOUNT,amount=N[,ledger=N][,code=N]. It may be repeated. Each has the id after
    /// the previous one's, and by default the first one's ledger and code.
    #[arg(long = "link", value_name = "TRANSFER", value_parser = parse_link)]
    links: Vec<Link>,
    #[command(flatten)]
    client: ClientArguments,
}

#[derive(Clone)]
struct Link {
    from: u128,
    to: u128,
    amount: u64,
    ledger: Option<u32>,
    code: Option<u16>,
}

pub(crate) fn run_command(arguments: Arguments) -> anyhow::Result<()> {
    let Arguments { from, to, amount, ledger, code, id, links, client } = arguments;
    let first_id = id.unwrap_or_else(generate_transfer_id);
    let last_index = links.len() as u128;
    let links = [Link { from, to, amount, ledger: None, code: None }].into_iter().chain(links);
    let to_transfer = |(index, link): (u128, Link)| Transfer {
        id: first_id.wrapping_add(index),
        debit_account_id: link.from,
        credit_account_id: link.to,
        amount: link.amount,
        ledger: link.ledger.unwrap_or(ledger),
        code: link.code.unwrap_or(code),
        flags: if index < last_index { Transfer::LINKED } else { 0 },
    };
    let transfers: Vec<_> = (0..).zip(links).map(to_transfer).collect();
    let first_id = Uuid::from_u128(first_id);
    let reply = run_with_ledger(&client, async |client| {
        let advice = format!("repeat the command with --id {first_id} to learn the result");
        let stop_signal = watch_stop_signals()?;
        tokio::select! {
            biased;
            result = client.create_transfers(&transfers) => {
                result.map_err(|error| match error.get_execution() {
                    Execution::NotExecuted => anyhow!(error),
                    _ => anyhow!("{error}; {advice}"),
                })
            }
            () = stop_signal => Err(anyhow!(advice).context(Interrupted)),
        }
    })?;

    let outcome = if reply.results.iter().all(|result| *result == TransferResult::Ok) {
        format!("committed at op {}", reply.op)
    } else if reply.results.iter().all(|result| *result == TransferResult::Exists) {
        "was committed earlier".to_owned()
    } else {
        // The cause is reported, not the transfers that failed because of it.
        let rank_result = |result: &TransferResult| match result {
            TransferResult::Ok | TransferResult::Exists => 2,
            TransferResult::LinkedTransferFailed => 1,
            _ => 0,
        };
        let results = transfers.iter().zip(reply.results).zip(1..);
        let ((transfer, failure), number) =
            results.min_by_key(|((_, result), _)| rank_result(result)).expect("it is not empty");
        let mut subject = format!("transfer {}", Uuid::from_u128(transfer.id));
        if transfers.len() > 1 {
            subject += &format!(", number {number} of the chain,");
        }
        if failure != TransferResult::IdOutOfWindow {
            bail!("{subject} failed: {failure}");
        }
        bail!(
            "{subject} failed: {failure}; the id has Unix time {} ms, and the window is {} to {} ms",
            get_id_time_ms(transfer.id),
            reply.time.window_start_ms,
            reply.time.window_end_ms
        );
    };
    for transfer in &transfers {
        // The error is not chained, because a closed pipe would then print nothing.
        let id = Uuid::from_u128(transfer.id);
        if let Err(error) = writeln!(std::io::stdout(), "Transfer {id} {outcome}") {
            bail!("transfer {first_id} {outcome}, but cannot write to standard output: {error}");
        }
    }
    Ok(())
}

fn parse_link(text: &str) -> anyhow::Result<Link> {
    let (mut from, mut to, mut amount, mut ledger, mut code) = (None, None, None, None, None);
    for field in text.split(',') {
        let (name, value) = field.split_once('=').unwrap_or((field, ""));
        let (value, describe) = (value.trim(), || format!("{field:?} has an invalid value"));
        let is_repeated = match name.trim() {
            "from" => from.replace(parse_id(value).map_err(anyhow::Error::msg)?).is_some(),
            "to" => to.replace(parse_id(value).map_err(anyhow::Error::msg)?).is_some(),
            "amount" => amount.replace(value.parse().with_context(describe)?).is_some(),
            "ledger" => ledger.replace(value.parse().with_context(describe)?).is_some(),
            "code" => code.replace(value.parse().with_context(describe)?).is_some(),
            _ => bail!("{field:?} is none of from=, to=, amount=, ledger= and code="),
        };
        if is_repeated {
            bail!("{name}= is given twice; use one --link per transfer");
        }
    }
    let ((from, to), amount) =
        from.zip(to).zip(amount).context("expected from=, to= and amount=")?;
    Ok(Link { from, to, amount, ledger, code })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn link_with_a_missing_repeated_or_unknown_field_is_refused() {
        let link = parse_link("to=0x2, from=1,amount=3,code=4").unwrap();
        assert_eq!(
            (link.from, link.to, link.amount, link.ledger, link.code),
            (1, 2, 3, None, Some(4))
        );
        for suffix in ["", ",amount=1,000", ",amount=1.5", ",amount=1,amount=2", ",amount=1,id=2"] {
            assert!(
                parse_link(&format!("from=1,to=2{suffix}")).is_err(),
                "{suffix:?} was accepted"
            );
        }
    }
}
