//! A `Wrapper` of `Ledger` that stores a setting in the chunk under the hexadecimal key `CHUNK_KEY`, after each change.
//!
//! The clients are `set-limit VALUE` and `get-limit`.

use std::process::ExitCode;

use fernhollow::Ledger;
use vsrlog::state_machine::{Prepared, RequestValidator, Wrapped, Wrapper, apply_request};
use vsrlog::{
    ApplyContext, Checkpoint, CheckpointError, CheckpointWriter, Client, Config, ReadJob, Snapshot,
};
use vsrlog::{StateMachine, Wait};

const LIMIT_PREFIX: &[u8] = b"limit:";

fn get_chunk_key() -> u128 {
    u128::from_str_radix(&std::env::var("CHUNK_KEY").unwrap(), 16).unwrap()
}

struct LimitWrapper {
    inner: Ledger,
    limit: Vec<u8>,
    has_changed: bool,
}

impl Wrapper for LimitWrapper {
    type Inner = Ledger;

    fn get_inner(&self) -> &Ledger {
        &self.inner
    }

    fn get_inner_mut(&mut self) -> &mut Ledger {
        &mut self.inner
    }

    fn read(&self, query: &[u8]) -> Vec<u8> {
        if query == LIMIT_PREFIX { self.limit.clone() } else { self.inner.read(query) }
    }

    fn defer_read(
        &mut self,
        query: &[u8],
        checkpoint: &Checkpoint,
    ) -> Result<Option<ReadJob>, CheckpointError> {
        if query == LIMIT_PREFIX { Ok(None) } else { self.inner.defer_read(query, checkpoint) }
    }

    fn apply_request(
        &mut self,
        context: &ApplyContext,
        request: &[u8],
        prepared: Option<Prepared>,
    ) -> Vec<u8> {
        let Some(limit) = request.strip_prefix(LIMIT_PREFIX) else {
            return apply_request(&mut self.inner, context, request, prepared);
        };
        (self.limit, self.has_changed) = (limit.to_vec(), true);
        b"stored".to_vec()
    }

    fn get_request_validator(&self) -> Option<RequestValidator> {
        None
    }

    fn get_replay_validator(&self) -> Option<RequestValidator> {
        None
    }

    fn capture(&mut self) -> Box<dyn Snapshot> {
        let (mut inner, limit) = (self.inner.capture(), self.limit.clone());
        let has_changed = std::mem::take(&mut self.has_changed);
        Box::new(move |writer: &mut CheckpointWriter<'_>| {
            inner.write_to(writer)?;
            if has_changed { writer.write_chunk(get_chunk_key(), &limit) } else { Ok(()) }
        })
    }

    fn restore(&mut self, checkpoint: &Checkpoint) -> Result<(), CheckpointError> {
        let key = get_chunk_key();
        let has_limit = checkpoint.iter_chunks(key..=key).next().is_some();
        self.limit = if has_limit { checkpoint.read_chunk(key)?.to_vec() } else { Vec::new() };
        self.has_changed = false;
        self.inner.restore(checkpoint)
    }
}

fn main() -> ExitCode {
    let arguments: Vec<_> = std::env::args().skip(1).collect();
    if !matches!(arguments.first().map(String::as_str), Some("set-limit" | "get-limit")) {
        return vsrlog_cli::run_server(|| {
            Wrapped(LimitWrapper {
                inner: Ledger::new().unwrap(),
                limit: Vec::new(),
                has_changed: false,
            })
        });
    }
    let path = format!("{}/cluster.toml", std::env::var("VSRLOG_CONFIG").unwrap());
    let client = Client::connect(&Config::load(path).unwrap().to_operator_config()).wait().unwrap();
    let reply = match arguments.get(1) {
        Some(limit) => client.submit([LIMIT_PREFIX, limit.as_bytes()].concat()).wait(),
        None => client.read(LIMIT_PREFIX.to_vec()).wait(),
    };
    println!("{}", String::from_utf8_lossy(&reply.unwrap().body));
    ExitCode::SUCCESS
}
