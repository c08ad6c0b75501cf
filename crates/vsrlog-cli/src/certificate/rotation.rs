//! Replaces the certificate authority of a running cluster, in three steps: trust both authorities,
//! renew every certificate, trust only the new one.
//!
//! A step that is taken before the files of the previous one have reached every replica would cut those
//! replicas off at their next connection, which may be weeks later. So the second and the third step
//! first connect to each replica in a way that succeeds only if it has those files.

use std::collections::BTreeMap;
use std::io::Write;
use std::path::Path;
use std::time::{Duration, Instant, UNIX_EPOCH};

use anyhow::{Context, bail, ensure};
use futures_util::future::try_join_all;
use vsrlog::certificates::{Certificate, CertificateAuthority, Identity};
use vsrlog::{Config, Connector, ReplicaId};

use super::{CERTIFICATE_MODE, KEY_MODE, find_certificate_files, load_authority, replace_file};
use crate::arguments::{ClientArguments, create_connector};
use crate::process::run_async;
use crate::status::ClusterStatus;

const PROBE_INTERVAL: Duration = Duration::from_millis(100);

#[derive(clap::Args)]
pub struct ProbeArguments {
    #[command(flatten)]
    pub(super) client: ClientArguments,
    /// During a rotation, do not check that every replica has the files of the previous step.
    #[arg(long)]
    force: bool,
}

/// The address of each member, as the cluster reports it. The file lacks the removals through other copies.
pub(super) struct MemberAddresses(BTreeMap<ReplicaId, String>);

impl MemberAddresses {
    /// Returns whether the certificate at `path` belongs to a replica that is no member, or whose id in
    /// `config` now belongs to a member at another address.
    pub(super) fn excludes_certificate(
        &self,
        config: &Config,
        path: &Path,
    ) -> anyhow::Result<bool> {
        let Some(Identity::Replica(id)) = Certificate::load_all(path)?[0].identity else {
            return Ok(false);
        };
        let entry = config.replicas.get(id.to_index()).filter(|config| !config.address.is_empty());
        Ok(self
            .0
            .get(&id)
            .is_none_or(|address| entry.is_some_and(|config| config.address != *address)))
    }
}

impl From<ClusterStatus> for MemberAddresses {
    fn from(status: ClusterStatus) -> Self {
        Self(status.replicas.into_iter().map(|report| (report.id, report.address)).collect())
    }
}

pub(super) fn add_authority(config: &Config) -> anyhow::Result<()> {
    let (path, key_path) = (&config.authority_certificate, &config.authority_key);
    check_file_has_no_key(path)?;
    let authorities = Certificate::load_all(path)?;
    // The new key is stored before its certificate, so that a repetition can finish the command.
    let new_key_path = key_path.with_added_extension("new");
    if let [old] = &authorities[..] {
        let new = CertificateAuthority::generate()?.to_pem();
        replace_file(&new_key_path, &new.private_key_pem, KEY_MODE)?;
        replace_file(path, old.to_pem() + &new.certificate_pem, CERTIFICATE_MODE)?;
    }
    ensure!(
        CertificateAuthority::load(path, &new_key_path).is_ok(),
        "{} has {} authorities; end the previous rotation with `certificate remove-old-authority`",
        path.display(),
        authorities.len()
    );
    // A lost key is one reason for a rotation.
    if key_path.exists() {
        let suffix = format!("retired-{}", UNIX_EPOCH.elapsed().unwrap_or_default().as_millis());
        copy_key(key_path, &key_path.with_added_extension(suffix))?;
    }
    // Unlike a rename, this keeps the owner and the mode of `key_path`.
    copy_key(&new_key_path, key_path)?;
    std::fs::remove_file(&new_key_path)
        .and_then(|()| vsrlog::files::sync_directory(&new_key_path.with_file_name(".")))
        .with_context(|| format!("cannot delete {}", new_key_path.display()))?;
    Ok(writeln!(
        std::io::stdout(),
        "Added an authority. Copy {} to every replica and client, then run `certificate renew`.",
        path.display()
    )?)
}

/// A rotation rewrites the file of the authorities, and the operator copies it to every machine.
fn check_file_has_no_key(path: &Path) -> anyhow::Result<()> {
    ensure!(
        !Certificate::load_other_sections(path)?.contains("PRIVATE KEY-----"),
        "authority_certificate {} contains a private key; move the key to a file of its own",
        path.display()
    );
    Ok(())
}

fn copy_key(source_path: &Path, target_path: &Path) -> anyhow::Result<()> {
    let key = std::fs::read(source_path)
        .with_context(|| format!("cannot read {}", source_path.display()))?;
    replace_file(target_path, key, KEY_MODE)
}

/// During a rotation, fails unless every replica accepts a certificate from `authority`, and returns
/// the members if they are known.
pub(super) fn check_authority_is_trusted(
    config: &Config,
    authority: &CertificateAuthority,
    arguments: &ProbeArguments,
) -> anyhow::Result<Option<MemberAddresses>> {
    let path = &config.authority_certificate;
    if Certificate::load_all(path)?.len() == 1 {
        return Ok(None);
    }
    probe_replicas(config, authority, &load_trusted_pem(config)?, arguments)
        .with_context(|| format!("copy {} to every replica first, or pass --force", path.display()))
}

pub(super) fn remove_old_authority(arguments: &ProbeArguments) -> anyhow::Result<()> {
    let config = arguments.client.config.load_config()?;
    let (path, authority) = (&config.authority_certificate, load_authority(&config)?);
    check_file_has_no_key(path)?;
    let [_, .., newest] = &Certificate::load_all(path)?[..] else {
        bail!("{} has only one authority", path.display());
    };
    ensure!(
        newest.to_pem() == authority.get_certificate_pem(),
        "{} is the key of an old authority, not of the last one in {}; copy the new key here, \
         repeat an interrupted `certificate add-authority`, or delete the last authority from the \
         file and start the rotation again",
        config.authority_key.display(),
        path.display()
    );
    let probe_result =
        probe_replicas(&config, &authority, authority.get_certificate_pem(), arguments);
    let fetched_members =
        if probe_result.is_err() { fetch_members(&config, &authority, arguments)? } else { None };
    let members = probe_result.as_ref().unwrap_or(&fetched_members);
    for (certificate_path, _) in find_certificate_files(&config)? {
        if let Some(members) = members
            && members.excludes_certificate(&config, &certificate_path)?
        {
            continue;
        }
        ensure!(
            Certificate::load_all(&certificate_path)?[0].issuer
                == authority.get_certificate().subject,
            "{} is from an old authority; run `certificate renew`, or delete the file",
            certificate_path.display()
        );
    }
    probe_result.context("copy its renewed certificate to every replica first, or pass --force")?;
    replace_file(path, authority.get_certificate_pem(), CERTIFICATE_MODE)?;
    Ok(writeln!(
        std::io::stdout(),
        "Removed the old authority. Copy {} to every replica and client.",
        path.display()
    )?)
}

/// Returns the members if the cluster serves, and accepts the client's or the operator's certificate of
/// `config` or one from `authority`.
fn fetch_members(
    config: &Config,
    authority: &CertificateAuthority,
    arguments: &ProbeArguments,
) -> anyhow::Result<Option<MemberAddresses>> {
    let timeout = arguments.client.get_timeout();
    let mut operator_config = config.clone();
    operator_config.client_certificate.clone_from(&config.operator_certificate);
    operator_config.client_key.clone_from(&config.operator_key);
    let trusted_pem = load_trusted_pem(config)?;
    let probe_connector = create_probe_connector(config, authority, &trusted_pem, timeout);
    let connectors = [config, &operator_config].map(|config| create_connector(config, timeout));
    let statuses = run_async(async {
        let fetch_status = async |connector: Connector| {
            anyhow::Ok(
                ClusterStatus::fetch_statuses(&connector.connect_in_background()?, config).await,
            )
        };
        try_join_all(connectors.into_iter().chain([probe_connector]).flatten().map(fetch_status))
            .await
    })?;
    Ok(statuses.into_iter().find(|status| status.is_serving).map(MemberAddresses::from))
}

fn load_trusted_pem(config: &Config) -> anyhow::Result<String> {
    Ok(Certificate::load_all(&config.authority_certificate)?
        .iter()
        .map(Certificate::to_pem)
        .collect())
}

/// Returns a connector with a new certificate from `authority`, which trusts only `trusted_pem`.
fn create_probe_connector(
    config: &Config,
    authority: &CertificateAuthority,
    trusted_pem: &str,
    timeout: Duration,
) -> anyhow::Result<Connector> {
    // The directory is deleted before any wait, because Ctrl-C must not leave a valid key behind.
    let directory = tempfile::tempdir().context("cannot create a temporary directory")?;
    let mut config = config.clone();
    [config.authority_certificate, config.client_certificate, config.client_key] =
        ["authority.pem", "probe.pem", "probe.key"].map(|name| directory.path().join(name));
    replace_file(&config.authority_certificate, trusted_pem, CERTIFICATE_MODE)?;
    let issued = authority.issue_certificate(&Identity::Client("rotation-probe".to_owned()))?;
    issued.save(&config.client_certificate, &config.client_key)?;
    create_connector(&config, timeout)
}

/// Connects to every replica with a certificate from `authority`, and trusts only `trusted_pem`.
fn probe_replicas(
    config: &Config,
    authority: &CertificateAuthority,
    trusted_pem: &str,
    arguments: &ProbeArguments,
) -> anyhow::Result<Option<MemberAddresses>> {
    if arguments.force {
        let members = fetch_members(config, authority, arguments)?;
        if members.is_none() {
            eprintln!(
                "warning: no serving cluster reported its members, so only is_removed excludes a replica"
            );
        }
        return Ok(members);
    }
    let timeout = arguments.client.get_timeout();
    let connector = create_probe_connector(config, authority, trusted_pem, timeout)?;
    run_async(async {
        let (client, start_time) = (connector.connect_in_background()?, Instant::now());
        // A replica may not have reloaded a file that was copied a moment ago.
        loop {
            let status = ClusterStatus::fetch_statuses(&client, config).await;
            match status
                .replicas
                .iter()
                .find_map(|report| Some((report.id, report.error.as_ref()?)))
            {
                None => return Ok(Some(status.into())),
                Some((id, error)) if start_time.elapsed() >= timeout => {
                    bail!("replica {id}: {error}")
                }
                Some(_) => tokio::time::sleep(PROBE_INTERVAL).await,
            }
        }
    })
}
