//! `mark-archive`, over [`vsrlog::mark_archive`].

use std::io::Write;

use crate::arguments::ConfigArguments;

pub(crate) fn run_command(arguments: &ConfigArguments) -> anyhow::Result<()> {
    let config = arguments.load_config()?;
    vsrlog::mark_archive(&config)?;
    Ok(writeln!(std::io::stdout(), "Marked the archive of cluster {}", config.cluster_id)?)
}
