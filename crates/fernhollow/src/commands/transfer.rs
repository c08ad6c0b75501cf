//! `fernhollow transfer`. Repeating it with the same id and fields succeeds, and moves nothing.

use anyhow::{Context, bail};
use fernhollow::{Transfer, generate_transfer_id};
use vsrlog_cli::ClientArguments;

use super::submission::{DetailArguments, submit_transfers};
use super::{combine_flags, parse_id, parse_seconds};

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
    /// Only reserve the amount, until `post` or `void` names this transfer.
    #[arg(long)]
    pending: bool,
    /// Release the hold after this time, such as 30s or 7days [default: never].
    #[arg(long, value_name = "DURATION", value_parser = parse_seconds, requires = "pending")]
    expires_after: Option<u32>,
    /// Lower the amount to the available balance of the account that pays.
    #[arg(long)]
    balancing_debit: bool,
    /// Lower the amount to what brings the account that receives up to a balance of zero.
    #[arg(long)]
    balancing_credit: bool,
    /// Skip the limit of each account that accepts overdrafts, or with --operator of both. It skips no freeze.
    #[arg(long)]
    allow_overdraft: bool,
    /// Use the operator's certificate.
    #[arg(long)]
    operator: bool,
    #[command(flatten)]
    details: DetailArguments,
    /// A further plain transfer, which succeeds or fails together with this one:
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
    let flags = combine_flags([
        (arguments.pending, Transfer::PENDING),
        (arguments.balancing_debit, Transfer::BALANCING_DEBIT),
        (arguments.balancing_credit, Transfer::BALANCING_CREDIT),
        (arguments.allow_overdraft, Transfer::ALLOW_OVERDRAFT),
    ]);
    let Arguments { from, to, amount, ledger, code, details, links, operator, client, .. } =
        arguments;
    let timeout_s = arguments.expires_after.unwrap_or(0);
    let first_id = details.id.unwrap_or_else(generate_transfer_id);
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
        ..Transfer::default()
    };
    let mut transfers: Vec<_> = (0..).zip(links).map(to_transfer).collect();
    transfers[0] =
        details.add_to(Transfer { flags: transfers[0].flags | flags, timeout_s, ..transfers[0] });
    submit_transfers(&client, operator, details.format, &transfers)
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
