//! What every command shares as a process: its name, logger, runtime, signals and exit code.

use std::io::{self, IsTerminal, Write};
use std::path::Path;
use std::process::ExitCode;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Mutex, OnceLock, PoisonError};

use anyhow::Context;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use tokio::signal::unix::{SignalKind, signal};
use tracing_subscriber::EnvFilter;
use tracing_subscriber::fmt::writer::EitherWriter;
use vsrlog::{CallError, ClientError};

use crate::line_queue::{FLUSH_TIMEOUT, LineQueue};

const INTERRUPTED_EXIT_CODE: u8 = 130;
const CLOSED_PIPE_EXIT_CODE: u8 = 141;

/// Is held during [`write_whole_batch`].
static BATCH_LOCK: Mutex<()> = Mutex::new(());
static HAS_STOP_SIGNAL: AtomicBool = AtomicBool::new(false);

/// Standard error, once the process has become a server.
static SERVER_LOG: OnceLock<LineQueue> = OnceLock::new();

/// SIGINT or SIGTERM ended a command before it was complete.
#[derive(Debug)]
pub struct Interrupted;

impl std::fmt::Display for Interrupted {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str("interrupted")
    }
}

impl std::error::Error for Interrupted {}

/// Prints `error` as one line, and returns its exit code: 1, or the code by which shells report
/// SIGINT (130) or SIGPIPE (141). A closed pipe prints nothing, as in other Unix tools.
pub fn report_error(error: &anyhow::Error) -> ExitCode {
    if error.downcast_ref().is_some_and(|e: &io::Error| e.kind() == io::ErrorKind::BrokenPipe) {
        return ExitCode::from(CLOSED_PIPE_EXIT_CODE);
    }
    let mut messages: Vec<_> = error.chain().map(ToString::to_string).collect();
    // Many errors quote their source themselves.
    messages.dedup_by(|source, previous| previous.ends_with(source.as_str()));
    let line = format!("error: {}\n", crate::secret_arguments::redact_error(messages.join(": ")));
    let _ = open_error_output().write_all(line.as_bytes());
    SERVER_LOG.get().inspect(|log| log.flush_lines());
    if error.is::<Interrupted>() {
        ExitCode::from(INTERRUPTED_EXIT_CODE)
    } else {
        ExitCode::FAILURE
    }
}

/// Converts the `error` of a call that follows the effect of its command, which `message` describes. The result
/// does not say that the call had no effect.
pub fn convert_later_error(error: vsrlog::ClientError, message: &'static str) -> anyhow::Error {
    anyhow::Error::new(error.into_unknown_outcome()).context(message)
}

/// Ends the process as soon as standard output is a pipe without a reader. A command that follows an
/// idle log would otherwise notice that only at its next record.
pub fn exit_when_output_closes() {
    std::thread::spawn(|| {
        let output = io::stdout();
        // Without requested events, `poll` returns only for an error or a hang-up.
        let mut descriptors = [PollFd::new(&output, PollFlags::empty())];
        if rustix::io::retry_on_intr(|| poll(&mut descriptors, None)).is_ok() {
            std::process::exit(CLOSED_PIPE_EXIT_CODE.into());
        }
    });
}

/// Ends the process at SIGTERM or SIGINT, once no [`write_whole_batch`] is running. A second signal ends it at once,
/// because the reader of the output may have stalled.
pub fn exit_between_batches_on_signal() -> anyhow::Result<()> {
    let exit = || std::process::exit(INTERRUPTED_EXIT_CODE.into());
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build();
    let runtime = runtime.context("cannot start the async runtime")?;
    let first_signal = runtime.block_on(async { watch_stop_signals().map(Box::pin) })?;
    let wait_for_signals = async move {
        first_signal.await;
        let second_signal = watch_stop_signals();
        HAS_STOP_SIGNAL.store(true, Ordering::SeqCst);
        if BATCH_LOCK.try_lock().map(|_guard| exit()).is_err()
            && let Ok(signal) = second_signal
        {
            signal.await;
        }
        exit()
    };
    let thread = std::thread::Builder::new().spawn(move || runtime.block_on(wait_for_signals));
    thread.map(drop).context("cannot start the thread that handles signals")
}

/// Calls `write_batch`, which must flush its output. See [`exit_between_batches_on_signal`].
pub fn write_whole_batch(write_batch: impl FnOnce() -> io::Result<()>) -> io::Result<()> {
    let guard = BATCH_LOCK.lock().unwrap_or_else(PoisonError::into_inner);
    let result = write_batch();
    drop(guard);
    if result.is_ok() && HAS_STOP_SIGNAL.load(Ordering::SeqCst) {
        std::process::exit(INTERRUPTED_EXIT_CODE.into());
    }
    result
}

/// Returns whether `error` of a subscription means only that no replica answers. It then prints a
/// warning, and a command that follows the log can continue.
pub fn report_outage(error: &ClientError) -> bool {
    let is_outage = matches!(error, ClientError::Call(CallError::Timeout { .. }));
    if is_outage {
        let _ = writeln!(io::stderr(), "warning: the cluster does not answer; still waiting");
    }
    is_outage
}

/// Sends log events to standard error, filtered by `RUST_LOG` or else by `default_filter`. It does
/// nothing if the program has installed its own `tracing` subscriber.
///
/// A thread that logs waits while standard error is blocked, until the process starts to run a replica
/// through this crate.
pub fn install_logger(default_filter: &str) {
    let filter =
        EnvFilter::try_from_default_env().unwrap_or_else(|_| EnvFilter::new(default_filter));
    let _ = tracing_subscriber::fmt()
        .with_env_filter(filter)
        .with_ansi(io::stderr().is_terminal())
        .with_writer(open_error_output)
        // Reporting a closed standard error to standard error would panic.
        .log_internal_errors(false)
        .try_init();
}

fn open_error_output() -> impl Write {
    SERVER_LOG.get().map_or_else(|| EitherWriter::A(io::stderr()), EitherWriter::B)
}

/// Like [`install_logger`], but no thread waits for standard error, in a panic or in [`report_error`]
/// either. Flush the result before the process ends.
pub(crate) fn install_server_logger(default_filter: &str) -> anyhow::Result<&'static LineQueue> {
    let log = LineQueue::start_for_stream(io::stderr()).context("cannot start the logger")?;
    let log = SERVER_LOG.get_or_init(|| log);
    install_logger(default_filter);
    // A thread that is stuck in the hook would never stop its replica.
    let previous_hook = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| match wait_until_error_output_has_room() {
        true => previous_hook(panic),
        false => log.push_line(format!("{panic}\n")),
    }));
    Ok(log)
}

pub(crate) fn get_dropped_log_line_count() -> u64 {
    SERVER_LOG.get().map_or(0, LineQueue::get_dropped_count)
}

/// Returns false after [`FLUSH_TIMEOUT`].
fn wait_until_error_output_has_room() -> bool {
    let (output, timeout) = (io::stderr(), Timespec::try_from(FLUSH_TIMEOUT).unwrap_or_default());
    poll(&mut [PollFd::new(&output, PollFlags::OUT)], Some(&timeout)).is_ok_and(|count| count > 0)
}

/// Returns the name under which the program was run.
pub(crate) fn get_program_name() -> String {
    let path = std::env::args_os().next().unwrap_or_default();
    Path::new(&path).file_name().map_or("vsrlog".into(), |name| name.to_string_lossy().into_owned())
}

pub(crate) fn run_async<T>(future: impl Future<Output = anyhow::Result<T>>) -> anyhow::Result<T> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build();
    let runtime = runtime.context("cannot start the async runtime")?;
    let result = runtime.block_on(future);
    // A blocking task may be in a read of standard input that never returns.
    runtime.shutdown_background();
    result
}

/// Returns a future that completes at the first SIGTERM or SIGINT after this call. SIGHUP keeps its
/// disposition, so that `nohup` works. Call it within a tokio runtime.
pub fn watch_stop_signals() -> anyhow::Result<impl Future<Output = ()>> {
    let mut terminate = signal(SignalKind::terminate()).context("cannot handle SIGTERM")?;
    let mut interrupt = signal(SignalKind::interrupt()).context("cannot handle SIGINT")?;
    Ok(async move {
        tokio::select! {
            _ = terminate.recv() => {}
            _ = interrupt.recv() => {}
        }
    })
}

#[cfg(test)]
mod tests {
    use vsrlog::{CallError, Execution};

    #[test]
    fn error_after_an_effect_does_not_deny_it() {
        let error = CallError::Timeout { execution: Execution::NotExecuted, last_rejection: None };
        let message = format!("{:#}", super::convert_later_error(error.into(), "it is trimmed"));
        assert!(
            message.starts_with("it is trimmed: ") && !message.contains("no effect"),
            "{message}"
        );
    }
}
