//! `certificate revoke` and `certificate list-revoked`, which call the running cluster.

use std::io::Write;
use std::path::PathBuf;

use anyhow::{Context, ensure};
use vsrlog::certificates::{Certificate, Identity};
use vsrlog::identity::{format_caller, format_fingerprint};
use vsrlog::{Client, Config};

use crate::arguments::ClientArguments;
use crate::output::{create_header, format_table};

#[derive(clap::Args)]
pub struct RevokeArguments {
    /// A certificate with the key to revoke. The private key is not needed.
    #[arg(value_name = "FILE")]
    path: PathBuf,
    #[command(flatten)]
    client: ClientArguments,
}

/// Fails if the revocation of the key of `identity` could cut off a member.
async fn check_owner(client: &Client, config: &Config, identity: &Identity) -> anyhow::Result<()> {
    match identity {
        Identity::Replica(id) => ensure!(
            !client.find_serving_status().await?.membership.contains(*id),
            "replica {id} is a member; remove or replace it first"
        ),
        Identity::Node(id) => ensure!(
            config.iter_node_locations().all(|(node, _)| node != *id),
            "node {id} is in the configuration; remove it first"
        ),
        Identity::Client(_) | Identity::Operator(_) | Identity::Reader(_) => {}
    }
    Ok(())
}

pub(super) fn revoke_key(RevokeArguments { path, client }: &RevokeArguments) -> anyhow::Result<()> {
    let certificate = Certificate::load_all(path)?.remove(0);
    let (identity, revocation) = (certificate.identity.as_ref().zip(certificate.to_revocation()))
        .with_context(|| {
        format!("{} names no owner; to end an authority, rotate it", path.display())
    })?;
    let op = client.run_with_cluster_operator(async |client, config| {
        let own_certificate = &Certificate::load_all(&config.operator_certificate)?[0];
        ensure!(
            own_certificate.compute_key_fingerprint() != revocation.fingerprint,
            "{} has the key of operator_certificate; issue another operator's certificate, and revoke it with that",
            path.display()
        );
        check_owner(client, config, identity).await?;
        Ok(client.revoke_key(&revocation).await?)
    })?;
    let fingerprint = format_fingerprint(&revocation.fingerprint);
    Ok(writeln!(std::io::stdout(), "The key {fingerprint} of {identity} is revoked as of op {op}")?)
}

pub(super) fn list_revoked_keys(arguments: &ClientArguments) -> anyhow::Result<()> {
    let revocations = arguments
        .run_with_cluster_operator(async |client, _| Ok(client.list_revocations().await?))?;
    let mut rows = Vec::from_iter(revocations.iter().map(|revocation| {
        vec![
            format_caller(revocation.owner, revocation.owner_name),
            format_fingerprint(&revocation.fingerprint),
        ]
    }));
    rows.sort();
    rows.insert(0, create_header("OWNER KEY"));
    Ok(std::io::stdout().write_all(format_table(&rows).as_bytes())?)
}
