//! A server for a wrapper of `PlainLog` that changes nothing. The program `vsrlog` is its client.
//!
//! With `VALIDATOR=1` it has a validator that accepts every request, as a typed state machine has one. The query `sleep`
//! then takes 3 s, as a scan of a large state does.

use std::process::ExitCode;
use std::time::Duration;

use vsrlog::state_machine::{RequestValidator, Wrapped, Wrapper};
use vsrlog::{Checkpoint, CheckpointError, PlainLog, ReadJob, StateMachine};

const SLOW_QUERY: &[u8] = b"sleep";

#[derive(Default)]
struct LogWrapper(PlainLog);

impl Wrapper for LogWrapper {
    type Inner = PlainLog;

    fn get_inner(&self) -> &PlainLog {
        &self.0
    }

    fn get_inner_mut(&mut self) -> &mut PlainLog {
        &mut self.0
    }

    fn get_request_validator(&self) -> Option<RequestValidator> {
        std::env::var_os("VALIDATOR").map(|_| (|_, _| Ok(())) as RequestValidator)
    }

    fn read(&self, query: &[u8]) -> Vec<u8> {
        if query == SLOW_QUERY {
            std::thread::sleep(Duration::from_secs(3));
            return Vec::new();
        }
        self.0.read(query)
    }

    fn defer_read(
        &mut self,
        query: &[u8],
        checkpoint: &Checkpoint,
    ) -> Result<Option<ReadJob>, CheckpointError> {
        if query == SLOW_QUERY { Ok(None) } else { self.0.defer_read(query, checkpoint) }
    }
}

fn main() -> ExitCode {
    vsrlog_cli::run_server(|| Wrapped(LogWrapper::default()))
}
