//! Keeps the commands that read a data directory or a backup away from those of another program.

use std::path::Path;

use anyhow::ensure;
use vsrlog::StateMachineName;
use vsrlog::backup::Repository;
use vsrlog::storage::read_state_machine_name;

use crate::{OperatorCommand, backup};

/// Fails if `command` names data of another state machine than `expected`. Data without a name passes,
/// and so does a data directory that cannot be read, which the command itself reports.
pub(crate) fn check_command(command: &OperatorCommand, expected: &str) -> anyhow::Result<()> {
    let check_directory = |path: &Path| check_directory(path, expected);
    let check_repository = |arguments| check_repository(arguments, expected);
    match command {
        OperatorCommand::Inspect(arguments) => check_directory(&arguments.directory.find_path()?),
        OperatorCommand::Verify(arguments) => check_directory(&arguments.find_path()?),
        OperatorCommand::Backup(backup::Command::Create(arguments)) => {
            check_directory(&arguments.find_path()?)
        }
        OperatorCommand::Backup(
            backup::Command::List(repository)
            | backup::Command::Verify(repository)
            | backup::Command::Prune { repository, .. },
        ) => check_repository(repository),
        _ => Ok(()),
    }
}

pub(crate) fn check_directory(path: &Path, expected: &str) -> anyhow::Result<()> {
    check_name(path, read_state_machine_name(path).ok(), expected)
}

pub(crate) fn check_repository(
    arguments: &backup::RepositoryArguments,
    expected: &str,
) -> anyhow::Result<()> {
    let name = Repository::open(&arguments.location)?.read_state_machine_name()?;
    check_name(&arguments.location, Some(name), expected)
}

fn check_name(path: &Path, stored: Option<StateMachineName>, expected: &str) -> anyhow::Result<()> {
    let (stored, expected) = (stored.unwrap_or_default(), StateMachineName::new(expected));
    ensure!(
        stored.is_empty() || stored == expected,
        "{} belongs to {stored}, and this program has {expected}",
        path.display()
    );
    Ok(())
}
