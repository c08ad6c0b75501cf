//! The application that the simulator replicates: a counter and a hash of all requests.
//!
//! Every reply names the exact state that produced it, so linearizability is checked in constant
//! time per call instead of by a search.

use std::cell::RefCell;
use std::rc::Rc;

use bytes::{BufMut, Bytes};
use vsrlog_core::state_machine::{ApplyContext, StateMachine};
use vsrlog_core::types::{Checksum, OpNumber, Timestamp};

/// The size of the smallest request, query and reply, in bytes.
pub const MIN_PAYLOAD_SIZE: usize = 24;

/// A request or read of a client. Calls are numbered from 0 in the order of their invocation.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct CallId(pub usize);

/// The state after a prefix of the log.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct State {
    /// The number of executed requests.
    pub version: u64,
    /// A hash of the executed requests, with their op numbers and timestamps.
    pub digest: u64,
}

/// One call of [`StateMachine::apply`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Execution {
    pub(crate) call: CallId,
    pub(crate) op: OpNumber,
    pub(crate) timestamp: Timestamp,
    pub(crate) state: State,
}

/// The state machine of one boot. It records its executions for the checker.
#[derive(Default)]
pub(crate) struct HashChain {
    state: State,
    pub(crate) executions: Rc<RefCell<Vec<Execution>>>,
}

impl HashChain {
    fn encode_reply(&self, request: &[u8]) -> Vec<u8> {
        let words = [get_word(request, 0), self.state.version, self.state.digest];
        encode_words(words, get_word(request, 1) as usize)
    }
}

impl StateMachine for HashChain {
    fn apply(&mut self, context: &ApplyContext, request: &[u8]) -> Vec<u8> {
        let salt = self.state.digest ^ context.op.0.rotate_left(32) ^ context.timestamp.0;
        let digest = get_word(&Checksum::compute_salted(salt, request).0, 0);
        self.state = State { version: self.state.version + 1, digest };
        self.executions.borrow_mut().push(Execution {
            call: CallId(get_word(request, 0) as usize),
            op: context.op,
            timestamp: context.timestamp,
            state: self.state,
        });
        self.encode_reply(request)
    }

    fn read(&self, query: &[u8]) -> Vec<u8> {
        self.encode_reply(query)
    }
}

/// Encodes a request or query of `request_size` bytes whose reply has `reply_size` bytes.
pub(crate) fn encode_call(call: CallId, request_size: usize, reply_size: usize) -> Bytes {
    encode_words([call.0 as u64, reply_size as u64, 0], request_size).into()
}

/// Returns the call that `reply` answers and the state that it reports.
pub(crate) fn decode_reply(reply: &[u8]) -> (CallId, State) {
    let state = State { version: get_word(reply, 1), digest: get_word(reply, 2) };
    (CallId(get_word(reply, 0) as usize), state)
}

/// The padding is nonzero, so that a zeroed disk block always damages the body.
fn encode_words(words: [u64; 3], size: usize) -> Vec<u8> {
    let mut bytes = Vec::with_capacity(size.max(MIN_PAYLOAD_SIZE));
    words.into_iter().for_each(|word| bytes.put_u64_le(word));
    bytes.resize(size.max(MIN_PAYLOAD_SIZE), words[0] as u8 | 0x80);
    bytes
}

fn get_word(bytes: &[u8], index: usize) -> u64 {
    u64::from_le_bytes(bytes.as_chunks().0[index])
}
