//! `certificate` lists, issues, renews and revokes certificates, and rotates their authority.
//!
//! All but the revocation change local files. The operator copies them to their machines, where running
//! replicas and clients reload them.

mod revocation;
mod rotation;

use std::io::Write;
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use anyhow::{Context, ensure};
use vsrlog::certificates::{Certificate, CertificateAuthority, Credentials, Identity};
use vsrlog::{Config, ReplicaId};

use self::rotation::ProbeArguments;
use crate::arguments::{ClientArguments, ConfigArguments};
use crate::output::{create_header, format_table, format_time};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Check the certificates on this machine. Fails if one is invalid or due for renewal.
    List(ConfigArguments),
    /// Create a key and a certificate for a replica, a reader, a client or an operator.
    Issue(IssueArguments),
    /// Sign certificates again, with the current authority. Their keys stay the same.
    Renew(RenewArguments),
    /// End one key for ever, and close its connections. In a deployment it ends in every group, or with --group in that one.
    Revoke(revocation::RevokeArguments),
    /// Show the revoked keys of the cluster.
    ListRevoked(ClientArguments),
    /// Start a rotation: trust a new authority besides the old one, and sign with it from now on.
    AddAuthority(ConfigArguments),
    /// End a rotation: trust only the current authority.
    RemoveOldAuthority(ProbeArguments),
}

#[derive(clap::Args)]
pub struct IssueArguments {
    #[command(flatten)]
    config: ConfigArguments,
    #[command(flatten)]
    owner: OwnerArguments,
    /// Limit the certificate to the groups of a deployment whose names start with PREFIX. It may be repeated.
    #[arg(long = "group-prefix", value_name = "PREFIX")]
    group_prefixes: Vec<String>,
    /// Where to write the two files. Nothing is overwritten [default: the authority's directory].
    #[arg(long, value_name = "DIRECTORY")]
    output_directory: Option<PathBuf>,
    #[command(flatten)]
    validity: ValidityArguments,
}

#[derive(clap::Args)]
#[group(required = true, multiple = false)]
struct OwnerArguments {
    /// Write replica-ID.pem and replica-ID.key.
    #[arg(long, value_name = "ID")]
    replica: Option<u8>,
    /// Write reader-NAME.pem and reader-NAME.key. A reader may read and subscribe.
    #[arg(long, value_name = "NAME")]
    reader: Option<String>,
    /// Write client-NAME.pem and client-NAME.key. A client may also submit requests.
    #[arg(long, value_name = "NAME")]
    client: Option<String>,
    /// Write operator-NAME.pem and operator-NAME.key. An operator may also delete data and change the cluster.
    #[arg(long, value_name = "NAME")]
    operator: Option<String>,
}

#[derive(clap::Args)]
pub struct RenewArguments {
    /// The certificates to replace [default: those that `certificate list` shows].
    #[arg(value_name = "FILE")]
    paths: Vec<PathBuf>,
    #[command(flatten)]
    validity: ValidityArguments,
    #[command(flatten)]
    probe: ProbeArguments,
}

#[derive(clap::Args)]
struct ValidityArguments {
    /// The number of days from now until the expiry.
    #[arg(
        long,
        value_name = "DAYS",
        default_value_t = CertificateAuthority::DEFAULT_VALIDITY_DAYS,
        value_parser = clap::value_parser!(u16).range(1..)
    )]
    valid_days: u16,
}

pub(crate) fn run_command(command: Command) -> anyhow::Result<()> {
    match command {
        Command::List(arguments) => list_certificates(&arguments.load_config()?),
        Command::Issue(arguments) => issue_certificate(arguments),
        Command::Renew(arguments) => renew_certificates(arguments),
        Command::Revoke(arguments) => revocation::revoke_key(&arguments),
        Command::ListRevoked(arguments) => revocation::list_revoked_keys(&arguments),
        Command::AddAuthority(arguments) => rotation::add_authority(&arguments.load_config()?),
        Command::RemoveOldAuthority(arguments) => rotation::remove_old_authority(&arguments),
    }
}

fn list_certificates(config: &Config) -> anyhow::Result<()> {
    let mut rows = vec![create_header("FILE OWNER EXPIRES")];
    let mut add_row = |path: &Path, certificate: &Certificate| {
        let owner = certificate.identity.as_ref().map(Identity::to_string);
        let mut owner = owner.unwrap_or_else(|| certificate.subject.clone());
        if !certificate.group_prefixes.is_empty() {
            owner += &format!(" of {}*", certificate.group_prefixes.join("*,"));
        }
        rows.push(vec![path.display().to_string(), owner, format_time(certificate.expiry_time)]);
    };
    for authority in Certificate::load_all(&config.authority_certificate)? {
        add_row(&config.authority_certificate, &authority);
    }
    let mut problems = Vec::new();
    for (path, key_path) in find_certificate_files(config)? {
        let mut check_certificate = || {
            let chain = Certificate::load_all(&path)?;
            add_row(&path, &chain[0]);
            if key_path.exists() {
                Credentials::load(&config.authority_certificate, &path, &key_path)?;
            }
            let is_due =
                chain.iter().any(|certificate| SystemTime::now() >= certificate.warning_time);
            ensure!(!is_due, "certificate {} is due for renewal", path.display());
            Ok(())
        };
        problems.extend(check_certificate().err().map(|error| error.to_string()));
    }
    std::io::stdout().write_all(format_table(&rows).as_bytes())?;
    ensure!(problems.is_empty(), problems.join("; "));
    Ok(())
}

fn issue_certificate(arguments: IssueArguments) -> anyhow::Result<()> {
    let config = arguments.config.load_config()?;
    let (file_stem, identity) = match arguments.owner {
        OwnerArguments { replica: Some(id), .. } => {
            (format!("replica-{id}"), Identity::Replica(ReplicaId(id)))
        }
        OwnerArguments { reader: Some(name), .. } => {
            (format!("reader-{name}"), Identity::Reader(name))
        }
        OwnerArguments { client: Some(name), .. } => {
            (format!("client-{name}"), Identity::Client(name))
        }
        OwnerArguments { operator, .. } => {
            let name = operator.expect("clap requires one of the four options");
            (format!("operator-{name}"), Identity::Operator(name))
        }
    };
    let authority = load_authority(&config)?.with_validity_days(arguments.validity.valid_days);
    let issued = authority.issue_limited_certificate(&identity, &arguments.group_prefixes)?;
    let directory =
        arguments.output_directory.unwrap_or(config.authority_certificate.with_file_name(""));
    vsrlog_storage::create_directory(&Path::new(".").join(&directory), 0o777)
        .with_context(|| format!("cannot create {}", directory.display()))?;
    let [path, key_path] =
        ["pem", "key"].map(|suffix| directory.join(format!("{file_stem}.{suffix}")));
    issued.save(&path, &key_path)?;
    Ok(writeln!(std::io::stdout(), "Wrote {} and {}", path.display(), key_path.display())?)
}

fn renew_certificates(arguments: RenewArguments) -> anyhow::Result<()> {
    let config = arguments.probe.client.config.load_config()?;
    let authority = load_authority(&config)?.with_validity_days(arguments.validity.valid_days);
    let mut paths = arguments.paths;
    let selects_all = paths.is_empty();
    if selects_all {
        paths.extend(find_certificate_files(&config)?.into_iter().map(|(path, _)| path));
    }
    ensure!(!paths.is_empty(), "none of the configured certificates is on this machine");
    let renew = |path: &PathBuf| {
        ensure!(
            path.canonicalize().ok() != config.authority_certificate.canonicalize().ok(),
            "{} is also authority_certificate; move the authority to a file of its own",
            path.display()
        );
        // A certificate and its key can be in one file.
        let mut content =
            authority.renew_certificate(path)? + &Certificate::load_other_sections(path)?;
        let bytes =
            std::fs::read(path).with_context(|| format!("cannot read {}", path.display()))?;
        for line in String::from_utf8_lossy(&bytes).lines() {
            if line.starts_with(Config::ORIGIN_COMMENT_PREFIX) {
                content.extend([line, "\n"]);
            }
        }
        Ok(content)
    };
    let contents = paths.iter().map(renew).collect::<Result<Vec<_>, _>>()?;
    let members = rotation::check_authority_is_trusted(&config, &authority, &arguments.probe)?;
    let mut lines = Vec::new();
    for (path, content) in paths.iter().zip(contents) {
        if let Some(members) = members.as_ref().filter(|_| selects_all)
            && members.excludes_certificate(&config, path)?
        {
            lines.push(format!("Skipped {}, whose replica is not a member", path.display()));
        } else {
            replace_file(path, &content, CERTIFICATE_MODE)?;
            lines.push(format!("Renewed {}", path.display()));
        }
    }
    let mut output = std::io::stdout();
    lines.iter().try_for_each(|line| writeln!(output, "{line}"))?;
    Ok(writeln!(output, "Copy each file to its machine. No restart is needed.")?)
}

fn load_authority(config: &Config) -> anyhow::Result<CertificateAuthority> {
    Ok(CertificateAuthority::load(&config.authority_certificate, &config.authority_key)?)
}

/// Returns each certificate on this machine and the path of its key: those of the configuration, and
/// others from the same authorities in the authority's directory, where `issue` puts them. It omits
/// those of removed replicas, which a rotation must not renew.
fn find_certificate_files(config: &Config) -> anyhow::Result<Vec<(PathBuf, PathBuf)>> {
    let replicas = config.iter_replicas().map(|(_, replica)| (&replica.certificate, &replica.key));
    let others = [
        (&config.client_certificate, &config.client_key),
        (&config.operator_certificate, &config.operator_key),
    ];
    let configured = replicas.chain(others).filter(|(path, _)| path.exists());
    let mut files: Vec<_> = configured.map(|(path, key)| (path.clone(), key.clone())).collect();

    let authorities = Certificate::load_all(&config.authority_certificate)?;
    let is_removed = |identity: &Identity| {
        let Identity::Replica(id) = identity else { return false };
        // An entry without an address only fills a gap in the ids.
        (config.replicas.get(id.to_index()))
            .is_some_and(|config| config.is_removed && !config.address.is_empty())
    };
    let is_issued_here = |certificate: &Certificate| {
        certificate.identity.as_ref().is_some_and(|identity| !is_removed(identity))
            && authorities.iter().any(|authority| authority.subject == certificate.issuer)
    };
    let directory = config.authority_certificate.with_file_name("");
    let entries = std::fs::read_dir(&directory)
        .with_context(|| format!("cannot list {}", directory.display()))?;
    let mut paths: Vec<_> = entries.flatten().map(|entry| entry.path()).collect();
    paths.sort();
    for path in paths {
        if path.extension().is_some_and(|extension| extension == "pem")
            && files.iter().all(|(known_path, _)| *known_path != path)
            && Certificate::load_all(&path).is_ok_and(|chain| is_issued_here(&chain[0]))
        {
            files.push((path.clone(), path.with_extension("key")));
        }
    }
    Ok(files)
}

const CERTIFICATE_MODE: u32 = 0o644;
const KEY_MODE: u32 = 0o600;

/// Replaces `path` atomically, because running processes read it at any time. `mode` applies if the
/// file is new.
fn replace_file(path: &Path, content: impl AsRef<[u8]>, mode: u32) -> anyhow::Result<()> {
    vsrlog::files::replace_file(path, content.as_ref(), mode)
        .with_context(|| format!("cannot write {}", path.display()))
}
