//! One module per command, and the arguments and setup that several commands share.

pub(crate) mod balance;
pub(crate) mod bench;
pub(crate) mod cluster;
pub(crate) mod create_account;
pub(crate) mod demo;
pub(crate) mod init;
pub(crate) mod start;
pub(crate) mod status;
pub(crate) mod transfer;

use std::io;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, anyhow};
use fernhollow::LedgerClient;
use tokio::signal::unix::{SignalKind, signal};
use vsrlog::{CONFIG_FILE_NAME, ClientOptions, Config, ConfigError, Connector};

const DEFAULT_DIRECTORY: &str = "fernhollow-cluster";

#[derive(clap::Args)]
pub(crate) struct ConfigArguments {
    /// The configuration file, or the directory that holds cluster.toml.
    #[arg(long, short, value_name = "PATH", default_value = DEFAULT_DIRECTORY)]
    config: PathBuf,
}

impl ConfigArguments {
    fn get_file_path(&self) -> PathBuf {
        if self.config.is_dir() { self.config.join(CONFIG_FILE_NAME) } else { self.config.clone() }
    }

    pub(crate) fn load_config(&self) -> anyhow::Result<Config> {
        Config::load(self.get_file_path()).map_err(|error| match &error {
            ConfigError::Io { cause, .. } if cause.kind() == io::ErrorKind::NotFound => {
                anyhow!("{error}; pass --config, or create a cluster with `fernhollow init`")
            }
            _ => anyhow!(remove_source_excerpt(&error.to_string())),
        })
    }
}

/// Joins a message into one line, without the `12 | text` lines with which the TOML parser quotes its
/// input. The first line has the position.
fn remove_source_excerpt(message: &str) -> String {
    let is_excerpt = |line: &str| {
        line.trim_start_matches(|character: char| character == ' ' || character.is_ascii_digit())
            .starts_with('|')
    };
    message
        .lines()
        .filter(|line| !line.is_empty() && !is_excerpt(line))
        .collect::<Vec<_>>()
        .join(": ")
}

#[derive(clap::Args)]
struct ClientArguments {
    #[command(flatten)]
    config: ConfigArguments,
    /// How long to wait for a connection, and then for the reply.
    #[arg(long, value_name = "MS", default_value_t = 10_000, value_parser = clap::value_parser!(u32).range(1..))]
    timeout_ms: u32,
}

impl ClientArguments {
    /// Connects, runs `action`, and closes the session, which would otherwise occupy the cluster's
    /// session table until it expires.
    fn run_with_client<T>(
        &self,
        action: impl AsyncFnOnce(&LedgerClient) -> anyhow::Result<T>,
    ) -> anyhow::Result<T> {
        crate::install_logger("off");
        let timeout = Duration::from_millis(self.timeout_ms.into());
        let connector = create_connector(&self.config.load_config()?, timeout)?;
        run_async(async {
            let client = LedgerClient::new(connector.connect().await?);
            let result = action(&client).await;
            client.get_log_client().close().await;
            result
        })
    }
}

fn create_connector(config: &Config, timeout: Duration) -> anyhow::Result<Connector> {
    let options = ClientOptions { timeout, connect_timeout: timeout, ..ClientOptions::default() };
    Ok(Connector::new(config, options)?)
}

fn run_async<T>(future: impl Future<Output = anyhow::Result<T>>) -> anyhow::Result<T> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build();
    runtime.context("cannot start the async runtime")?.block_on(future)
}

/// Returns a future that completes at the first SIGTERM or SIGINT after this call. SIGHUP keeps its
/// disposition, so that `nohup` works.
fn watch_stop_signals() -> anyhow::Result<impl Future<Output = ()>> {
    let mut terminate = signal(SignalKind::terminate()).context("cannot handle SIGTERM")?;
    let mut interrupt = signal(SignalKind::interrupt()).context("cannot handle SIGINT")?;
    Ok(async move {
        tokio::select! {
            _ = terminate.recv() => {}
            _ = interrupt.recv() => {}
        }
    })
}

/// Returns the `--config` option that selects the cluster in `directory`, unless it is the default.
fn format_config_option(directory: &Path) -> String {
    if directory == Path::new(DEFAULT_DIRECTORY) {
        String::new()
    } else {
        format!(" --config {directory:?}")
    }
}

/// Parses a 128-bit id: decimal, hexadecimal after `0x`, or a hyphenated UUID.
fn parse_id(text: &str) -> Result<u128, String> {
    let id = match text.strip_prefix("0x") {
        Some(digits) => u128::from_str_radix(digits, 16).ok(),
        None if text.contains('-') => uuid::Uuid::try_parse(text).ok().map(|id| id.as_u128()),
        None => text.parse().ok(),
    };
    id.ok_or_else(|| "expected a 128-bit id: decimal, hexadecimal after 0x, or a UUID".to_owned())
}

/// Formats left-aligned columns, with one line per row.
fn format_table(rows: &[Vec<String>]) -> String {
    let get_width =
        |column: usize| rows.iter().filter_map(|row| row.get(column)).map(String::len).max();
    let widths: Vec<usize> = (0..).map_while(get_width).collect();
    let format_row = |row: &Vec<String>| {
        let cells = row.iter().zip(&widths).map(|(cell, &width)| format!("{cell:width$}  "));
        format!("{}\n", cells.collect::<String>().trim_end())
    };
    rows.iter().map(format_row).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ids_parse_in_three_notations() {
        assert_eq!(parse_id("255"), Ok(255));
        assert_eq!(parse_id("0xff"), Ok(255));
        assert_eq!(parse_id("00000000-0000-0000-0000-0000000000ff"), Ok(255));
        assert_eq!(parse_id(&u128::MAX.to_string()), Ok(u128::MAX));
        for text in ["", "-1", "ff", "0x", "1.5", "340282366920938463463374607431768211456"] {
            assert!(parse_id(text).is_err(), "{text:?} was accepted");
        }
    }

    #[test]
    fn table_columns_align_in_rows_of_different_lengths() {
        let rows = [vec!["id", "name", "note"], vec!["1234", "a"]];
        let rows = rows.map(|row| row.into_iter().map(str::to_owned).collect());
        assert_eq!(format_table(&rows), "id    name  note\n1234  a\n");
    }
}
