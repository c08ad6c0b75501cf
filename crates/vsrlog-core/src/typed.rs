//! State machines whose state and messages are `serde` types.
//!
//! A request or a query is the `postcard` encoding of its value. A reply is that of an `Outcome`: the
//! value, or the reason why the replica could not decode or encode a message.

use std::any::type_name;

use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::checkpoint::{Checkpoint, CheckpointError, Snapshot, capture_value};
use crate::client::Execution;
use crate::state_machine::{ApplyContext, StateMachine};

/// A deterministic application whose state fits in memory. Every such type is a [`StateMachine`].
///
/// A checkpoint is a clone of the state, serialized on a background thread. Every replica must
/// serialize the same bytes, so use `BTreeMap` and `BTreeSet`, not their hashed forms.
///
/// The encoding stores no names. Requests stay in the log and states in checkpoints, so a new
/// release may add variants at the end of an enum, but may not reorder variants or change fields.
pub trait TypedStateMachine: Clone + Serialize + DeserializeOwned + Send + 'static {
    /// A change of the state.
    type Request: Serialize + DeserializeOwned;
    /// The result of a request.
    type Reply: Serialize + DeserializeOwned;
    /// A question about the state.
    type Query: Serialize + DeserializeOwned;
    /// The result of a query.
    type Answer: Serialize + DeserializeOwned;

    /// See [`StateMachine::get_version`].
    const VERSION: u32 = crate::quorum::INITIAL_VERSION;

    /// Applies a committed request. The new state and the reply may depend only on the previous
    /// state and the arguments. A panic stops every replica.
    fn apply_request(&mut self, context: &ApplyContext, request: Self::Request) -> Self::Reply;

    /// Answers a query from the current state.
    fn answer_query(&self, query: Self::Query) -> Self::Answer;
}

/// A message is not a value of the expected type, or a value has no encoding.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{message}; {execution}")]
pub struct EncodingError {
    /// The side, the type and the cause.
    pub message: String,
    /// Whether the request took effect.
    pub execution: Execution,
}

#[derive(Serialize, serde::Deserialize)]
enum Outcome<T> {
    Value(T),
    /// The input was not decoded, and the state machine was not called.
    InvalidInput(String),
    /// The state machine was called, and its output was not encoded.
    InvalidOutput(String),
}

/// Encodes a request or a query.
pub fn encode_input<T: Serialize>(value: &T) -> Result<Vec<u8>, EncodingError> {
    postcard::to_stdvec(value).map_err(|error| EncodingError {
        message: format!("the client cannot encode a {}: {error}", type_name::<T>()),
        execution: Execution::NotExecuted,
    })
}

/// Decodes the reply to a request or a query.
pub fn decode_output<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, EncodingError> {
    let (message, execution) = match decode_exactly(bytes) {
        Ok(Outcome::Value(value)) => return Ok(value),
        Ok(Outcome::InvalidInput(message)) => (message, Execution::NotExecuted),
        Ok(Outcome::InvalidOutput(message)) => (message, Execution::Executed),
        Err(cause) => {
            let message = format!("the client cannot decode a {}: {cause}", type_name::<T>());
            (message, Execution::Unknown)
        }
    };
    Err(EncodingError { message, execution })
}

/// Decodes a request or a query, for example one from a subscription.
pub fn decode_input<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, EncodingError> {
    decode_exactly(bytes).map_err(|cause| EncodingError {
        message: format!("the bytes are not a {}: {cause}", type_name::<T>()),
        execution: Execution::NotExecuted,
    })
}

fn decode_exactly<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, String> {
    match postcard::take_from_bytes(bytes) {
        Ok((value, [])) => Ok(value),
        Ok((_, remainder)) => Err(format!("{} bytes remain", remainder.len())),
        Err(error) => Err(error.to_string()),
    }
}

/// The end of the message of `Outcome::InvalidInput`, and therefore of its encoding.
const INVALID_INPUT_SUFFIX: &str = "bytes as its Request or Query type";

/// Returns whether `reply` says that a [`TypedStateMachine`] could not decode its input. It is for
/// diagnostics only, because another state machine may return the same bytes.
pub fn is_invalid_input_reply(reply: &[u8]) -> bool {
    reply.ends_with(INVALID_INPUT_SUFFIX.as_bytes())
}

/// Replies are compared between replicas, so these messages contain nothing that a new compiler or
/// a new version of a library could change, such as the name of a type.
fn process_input<I: DeserializeOwned, O: Serialize>(
    bytes: &[u8],
    process: impl FnOnce(I) -> O,
) -> Vec<u8> {
    let outcome = match decode_exactly(bytes) {
        Ok(input) => Outcome::Value(process(input)),
        Err(_) => Outcome::InvalidInput(format!(
            "the replica cannot decode the call's {} {INVALID_INPUT_SUFFIX}",
            bytes.len()
        )),
    };
    postcard::to_stdvec(&outcome).unwrap_or_else(|_| {
        let message = "the replica cannot encode its Reply or Answer with postcard".to_owned();
        postcard::to_stdvec(&Outcome::<()>::InvalidOutput(message)).expect("a string is encodable")
    })
}

impl<S: TypedStateMachine> StateMachine for S {
    fn get_version(&self) -> u32 {
        S::VERSION
    }

    fn apply(&mut self, context: &ApplyContext, request: &[u8]) -> Vec<u8> {
        process_input(request, |request| self.apply_request(context, request))
    }

    fn read(&self, query: &[u8]) -> Vec<u8> {
        process_input(query, |query| self.answer_query(query))
    }

    fn capture(&mut self) -> Box<dyn Snapshot> {
        capture_value(self.clone())
    }

    fn restore(&mut self, checkpoint: &Checkpoint) -> Result<(), CheckpointError> {
        checkpoint.read_value().map(|state| *self = state)
    }
}
