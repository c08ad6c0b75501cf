//! Moves money between the ledgers of two groups, which share no transaction.
//!
//! Usage: `two_ledgers CONFIG SOURCE_GROUP PAYER DESTINATION_GROUP PAYEE AMOUNT [ID]`

use anyhow::{bail, ensure};
use fernhollow::{LedgerClient, Transfer, TransferResult, generate_transfer_id};
use vsrlog::{Config, DeploymentClient};

/// An account without limits in each ledger. Their balances add up to zero while no payment is in progress.
pub(crate) const CLEARING_ACCOUNT_ID: u128 = 1;

async fn submit_transfer(
    ledger: &LedgerClient,
    transfer: Transfer,
) -> anyhow::Result<TransferResult> {
    Ok(ledger.create_transfers(&[transfer]).await?.results[0])
}

/// Returns whether `transfer` has succeeded. Either answer is stored under its id, and never changes.
async fn decide_transfer(ledger: &LedgerClient, transfer: Transfer) -> anyhow::Result<bool> {
    let mut result = submit_transfer(ledger, transfer).await?;
    if !matches!(result, TransferResult::Ok | TransferResult::Exists) {
        // Some failures leave the id undecided, so that a repetition could still succeed.
        result = submit_transfer(ledger, transfer).await?;
    }
    match result {
        TransferResult::Ok | TransferResult::Exists => Ok(true),
        TransferResult::IdAlreadyFailed => Ok(false),
        result => bail!("transfer {} is undecided: {result}", transfer.id),
    }
}

/// Moves the amount of `payment` from its debit account in `source` to its credit account in `destination`, and returns
/// false if either ledger declines. After an error or a crash, call it again with the same `payment`.
pub(crate) async fn move_money(
    source: &LedgerClient,
    destination: &LedgerClient,
    payment: Transfer,
) -> anyhow::Result<bool> {
    // The hold has no timeout, because it must not expire after the payee has been paid.
    let hold =
        Transfer { credit_account_id: CLEARING_ACCOUNT_ID, flags: Transfer::PENDING, ..payment };
    if !decide_transfer(source, hold).await? {
        return Ok(false);
    }
    let credit = Transfer { debit_account_id: CLEARING_ACCOUNT_ID, ..payment };
    let is_paid = decide_transfer(destination, credit).await?;
    let flags = if is_paid { Transfer::POST_PENDING } else { Transfer::VOID_PENDING };
    let release = Transfer { id: generate_transfer_id(), pending_id: hold.id, flags, ..hold };
    let result = submit_transfer(source, release).await?;
    // An earlier call may have released the hold, and has then got the same answer from `destination`.
    let is_released = matches!(result, TransferResult::Ok | TransferResult::PendingNotOpen);
    ensure!(is_released, "cannot release hold {}: {result}", hold.id);
    Ok(is_paid)
}

#[tokio::main]
async fn main() -> anyhow::Result<()> {
    let arguments: Vec<_> = std::env::args().skip(1).collect();
    let [config, source, payer, destination, payee, amount, id @ ..] = &arguments[..] else {
        bail!("expected CONFIG SOURCE_GROUP PAYER DESTINATION_GROUP PAYEE AMOUNT [ID]");
    };
    let payment = Transfer {
        id: id.first().map_or_else(|| Ok(generate_transfer_id()), |id| id.parse())?,
        debit_account_id: payer.parse()?,
        credit_account_id: payee.parse()?,
        amount: amount.parse()?,
        ledger: 1,
        ..Transfer::default()
    };
    println!("If this fails, repeat it with the id {}.", payment.id);
    let deployment = DeploymentClient::connect(&Config::load(config)?).await?;
    let source = LedgerClient::new(deployment.open_group(source).await?);
    let destination = LedgerClient::new(deployment.open_group(destination).await?);
    println!(
        "{}",
        if move_money(&source, &destination, payment).await? { "Paid." } else { "Declined." }
    );
    Ok(())
}
