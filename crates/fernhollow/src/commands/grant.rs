//! `fernhollow grant`: what the certificates of each name may do.

use std::io::Write;

use clap::builder::{PossibleValuesParser, TypedValueParser};
use fernhollow::{Grant, GrantSubject};
use vsrlog_cli::ClientArguments;

use super::output::{Cell, FormatArguments};
use super::run_with_role;

const COLUMNS: &[&str] = &["subject", "permissions", "ledgers"];

#[derive(clap::Subcommand)]
pub(crate) enum Command {
    /// Replace the grant of a name. It applies at once, also to running clients.
    Set(SetArguments),
    /// Remove the grant of a name, so that the default applies. Without a default, everything is permitted.
    Remove(SubjectArguments),
    /// Show all grants.
    List(ListArguments),
}

#[derive(clap::Args)]
pub(crate) struct SubjectArguments {
    /// client:NAME, reader:NAME, or default for all clients and readers without a grant of their own.
    subject: GrantSubject,
    #[command(flatten)]
    client: ClientArguments,
}

#[derive(clap::Args)]
pub(crate) struct SetArguments {
    #[command(flatten)]
    subject: SubjectArguments,
    /// The permissions, separated by commas.
    #[arg(long, required = true, value_name = "PERMISSIONS", value_delimiter = ',', value_parser = create_permission_parser())]
    allow: Vec<u32>,
    /// The ledgers in which they apply, separated by commas [default: all].
    #[arg(long, value_name = "LEDGERS", value_delimiter = ',')]
    ledgers: Vec<u32>,
}

#[derive(clap::Args)]
pub(crate) struct ListArguments {
    #[command(flatten)]
    format: FormatArguments,
    #[command(flatten)]
    client: ClientArguments,
}

fn create_permission_parser() -> impl TypedValueParser<Value = u32> {
    let names = || Grant::PERMISSION_NAMES.into_iter().chain([(Grant::ALL, "all"), (0, "none")]);
    PossibleValuesParser::new(names().map(|(_, name)| name))
        .map(move |text| names().find(|&(_, name)| name == text).map_or(0, |(flags, _)| flags))
}

fn describe_grant(grant: &Grant) -> [String; 2] {
    let ledgers = Vec::from_iter(grant.ledgers.iter().map(u32::to_string));
    [(grant.list_permission_names().join(" "), "none"), (ledgers.join(" "), "all")]
        .map(|(list, empty_text)| if list.is_empty() { empty_text.to_owned() } else { list })
}

pub(crate) fn run_command(command: Command) -> anyhow::Result<()> {
    let mut output = std::io::stdout();
    match command {
        Command::Set(SetArguments {
            subject: SubjectArguments { subject, client },
            allow,
            ledgers,
        }) => {
            let grant =
                Grant::new(allow.into_iter().fold(0, |union, flags| union | flags), ledgers);
            let [permissions, ledgers] = describe_grant(&grant);
            run_with_role(&client, true, async |client| {
                Ok(client.set_grant(subject.clone(), grant).await?)
            })?;
            writeln!(
                output,
                "Set the grant of {subject}: permissions {permissions}, ledgers {ledgers}"
            )?;
        }
        Command::Remove(SubjectArguments { subject, client }) => {
            run_with_role(&client, true, async |client| {
                Ok(client.remove_grant(subject.clone()).await?)
            })?;
            writeln!(output, "{subject} has no grant")?;
        }
        Command::List(ListArguments { format, client }) => {
            let mut grants =
                run_with_role(&client, true, async |client| Ok(client.list_grants().await?))?;
            grants.entry(GrantSubject::Default).or_insert_with(|| Grant::new(Grant::ALL, []));
            let mut writer = format.create_writer(COLUMNS);
            for (subject, grant) in &grants {
                let [permissions, ledgers] = describe_grant(grant);
                writer.write_row(
                    &[&subject.to_string(), &permissions, &ledgers].map(|text| Cell::Name(text)),
                )?;
            }
            writer.flush_rows()?;
        }
    }
    Ok(())
}
