//! State machines whose state and messages are `serde` types.
//!
//! A request or a query is the [self-describing encoding](vsrlog_value) of its value and then
//! `INPUT_SUFFIX`, so it is never empty. A reply is an `Outcome` in `postcard`, and after
//! `Outcome::Encoded` the encoding of its value. A log may also hold requests of earlier formats.

mod first_format;
mod shape;

use std::any::type_name;

use serde::Serialize;
use serde::de::DeserializeOwned;
use vsrlog_checkpoint::checkpoint::{Checkpoint, CheckpointError, CheckpointWriter, Snapshot};
use vsrlog_format::entry::MAX_PAYLOAD_SIZE;
use vsrlog_format::execution::Execution;
use vsrlog_value::{
    INEQUALITY_REMEDIES, check_verifiable, compute_message_digest, decode_reply,
    decode_second_format, decode_untrusted, decode_value, encode_comparable_message,
    encode_message, encode_second_format_reply,
};

use crate::events::Events;
use crate::state_machine::{ApplyContext, RequestValidator, StateMachine};
use crate::timer::Deadline;

/// Tells an input from one of release 0.1.0, which ends with a checksum.
const INPUT_SUFFIX: &[u8] = b"\xffvsr3\xc0\x9e\xfe";
/// A committed request with this suffix may have been admitted although its type converts it.
const SECOND_FORMAT_SUFFIX: &[u8] = b"\xffvsr2\xc0\x9e\xfe";

/// A deterministic application whose state fits in memory. Every such type is a [`StateMachine`].
///
/// A checkpoint is a clone of the state, serialized on a background thread. Every replica must
/// serialize the same bytes, so use `BTreeMap` and `BTreeSet`, not their hashed forms.
///
/// Fields and variants are stored by name. Requests stay in the log and states in checkpoints, so a
/// new release may add variants and fields with a default, but may not remove or rename any. A replica
/// stops before a committed request or a checkpoint that is not a value of its type.
///
/// A state or a message is refused unless it equals its own decoding. So the `PartialEq` of a type must
/// ignore a cache that has `#[serde(skip)]`. A clone must not share mutable data, as `Arc<Mutex<_>>` does.
///
/// The `serde` attributes `default`, `skip_serializing_if`, `flatten`, `tag`, `content` and `untagged` work. A request or a
/// query is refused if it nests deeper than 128 levels, or if it decodes to more than 16 MiB plus 64 times its size.
///
/// A state that a NaN makes unequal to itself is saved only if its layout proves that all of it is serialized: it consists
/// of standard types other than `RangeInclusive` and socket addresses, newtype variants, and structs without padding or
/// attributes that change their fields. Otherwise the replicas stop before the checkpoint, and keep their logs. A
/// `#[serde(transparent)]` wrapper of the float can compare with `total_cmp`, and has the same encoding.
pub trait TypedStateMachine:
    Clone + PartialEq + Serialize + DeserializeOwned + Send + 'static
{
    /// A name that never changes. See [`StateMachine::get_name`].
    const NAME: &'static str;

    /// A change of the state.
    type Request: PartialEq + Serialize + DeserializeOwned;
    /// The result of a request.
    type Reply: PartialEq + Serialize + DeserializeOwned;
    /// A question about the state.
    type Query: PartialEq + Serialize + DeserializeOwned;
    /// The result of a query.
    type Answer: PartialEq + Serialize + DeserializeOwned;

    /// See [`StateMachine::get_version`].
    const VERSION: u32 = vsrlog_format::quorum::INITIAL_VERSION;

    /// Declares that the state and `Request` are the types with which release `a31b98e` ran.
    ///
    /// Its encoding cannot show a change of a type that converts or reorders values, or has a flattened map.
    /// A replica stops at such data unless this is true. It is off because a changed type would misread that data.
    /// Turn it on if the error names it, and remove it after the next checkpoint
    /// (`journal/bugs/type-change-over-second-format.md`).
    const HAS_UNCHANGED_TYPES: bool = false;

    /// Returns the version that introduced the variant of `request`. Clients get an error for it until
    /// that version is active, so that it cannot reach a replica with an older binary.
    fn get_request_version(request: &Self::Request) -> u32 {
        let _ = request;
        vsrlog_format::quorum::INITIAL_VERSION
    }

    /// Applies a committed request. The new state and the reply may depend only on the previous
    /// state and the arguments. A panic stops every replica.
    fn apply_request(&mut self, context: &ApplyContext, request: Self::Request) -> Self::Reply;

    /// Answers a query from the current state.
    fn answer_query(&self, query: Self::Query) -> Self::Answer;

    /// Returns the earliest deadline in the state. See [`StateMachine::find_next_deadline`].
    fn find_earliest_deadline(&self) -> Option<Deadline> {
        None
    }

    /// Handles and removes the deadlines that `context` has reached. See [`StateMachine::apply_timer`].
    fn handle_deadline(&mut self, context: &ApplyContext) {
        let _ = context;
    }

    /// Returns the field of the state through which it emits events, if clients may watch any.
    fn find_events(&self) -> Option<&Events> {
        None
    }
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
    /// The reply to a request of release 0.1.0.
    FirstFormatValue(T),
    /// The input was not decoded, and the state machine was not called.
    InvalidInput(String),
    /// The state machine was called, and its output was not encoded.
    InvalidOutput(String),
    /// The value follows.
    Encoded,
}

impl Outcome<()> {
    fn encode(&self) -> Vec<u8> {
        postcard::to_stdvec(self).expect("a string is encodable")
    }
}

/// Encodes a request or a query. Fails if a replica would decode another value than `value`, or if
/// `value` does not equal itself, as with a NaN.
pub fn encode_input<T: PartialEq + Serialize + DeserializeOwned>(
    value: &T,
) -> Result<Vec<u8>, EncodingError> {
    let mut bytes = encode_comparable_message(value).map_err(|error| EncodingError {
        message: format!("the client cannot encode a {}: {error}", type_name::<T>()),
        execution: Execution::NotExecuted,
    })?;
    bytes.extend_from_slice(INPUT_SUFFIX);
    Ok(bytes)
}

/// Decodes the reply to a request or a query.
pub fn decode_output<T: Serialize + DeserializeOwned>(bytes: &[u8]) -> Result<T, EncodingError> {
    let describe_cause =
        |cause| format!("the client cannot decode a {}: {cause}", type_name::<T>());
    let (message, execution) = match postcard::take_from_bytes::<Outcome<()>>(bytes) {
        Ok((Outcome::Encoded, bytes)) => match decode_reply(bytes) {
            Ok(value) => return Ok(value),
            Err(error) => (describe_cause(error.to_string()), Execution::Executed),
        },
        Ok((Outcome::InvalidInput(message), [])) => (message, Execution::NotExecuted),
        Ok((Outcome::InvalidOutput(message), [])) => (message, Execution::Executed),
        _ => (describe_cause("it is not a typed reply".to_owned()), Execution::Unknown),
    };
    Err(EncodingError { message, execution })
}

/// Returns the message of `reply` if it reports a `Reply` or an `Answer` that was not encoded.
/// `reply` may come from any state machine.
pub fn find_output_error(reply: &[u8]) -> Option<String> {
    match postcard::take_from_bytes::<Outcome<()>>(reply) {
        Ok((Outcome::InvalidOutput(message), [])) if message.ends_with(INEQUALITY_REMEDIES) => {
            Some(message)
        }
        _ => None,
    }
}

/// Returns the reply that reports a `Reply` above [`MAX_PAYLOAD_SIZE`].
pub(crate) fn encode_oversized_reply_error() -> Vec<u8> {
    Outcome::InvalidOutput(format!("the reply exceeds the limit of {MAX_PAYLOAD_SIZE} bytes"))
        .encode()
}

/// Returns the encoded value in `reply`, if that is the `Reply` to a typed `request`.
pub fn find_reply_value<'a>(request: &[u8], reply: &'a [u8]) -> Option<&'a [u8]> {
    match request.ends_with(INPUT_SUFFIX).then(|| postcard::take_from_bytes(reply))? {
        Ok((Outcome::<()>::Encoded, bytes)) => Some(bytes),
        _ => None,
    }
}

/// Decodes a committed request, for example one from a subscription. It accepts what any release has
/// admitted, without limits on memory, so do not pass it bytes from an untrusted source.
pub fn decode_input<T: Serialize + DeserializeOwned>(bytes: &[u8]) -> Result<T, EncodingError> {
    decode_logged_input(bytes, false)
}

/// Like [`decode_input`], and declares that `T` is the type with which release `a31b98e` ran. See
/// [`TypedStateMachine::HAS_UNCHANGED_TYPES`].
pub fn decode_unchanged_input<T: Serialize + DeserializeOwned>(
    bytes: &[u8],
) -> Result<T, EncodingError> {
    decode_logged_input(bytes, true)
}

fn decode_logged_input<T: Serialize + DeserializeOwned>(
    bytes: &[u8],
    is_type_unchanged: bool,
) -> Result<T, EncodingError> {
    let result = if let Some(bytes) = bytes.strip_suffix(INPUT_SUFFIX) {
        decode_value(bytes).map_err(|error| error.to_string())
    } else if let Some(bytes) = bytes.strip_suffix(SECOND_FORMAT_SUFFIX) {
        decode_second_format(bytes, is_type_unchanged).map_err(|error| error.to_string())
    } else {
        first_format::decode_input(bytes)
    };
    result.map_err(create_input_error::<T>)
}

/// Decodes a request or a query as a client has sent it. Only the log may have an earlier format.
pub fn decode_new_input<T: Serialize + DeserializeOwned>(bytes: &[u8]) -> Result<T, EncodingError> {
    let result = match bytes.strip_suffix(INPUT_SUFFIX) {
        Some(bytes) => decode_untrusted(bytes).map_err(|error| error.to_string()),
        None => Err("they lack the suffix that `encode_input` appends".to_owned()),
    };
    result.map_err(create_input_error::<T>)
}

fn create_input_error<T>(cause: String) -> EncodingError {
    EncodingError {
        message: format!("the bytes are not a {}: {cause}", type_name::<T>()),
        execution: Execution::NotExecuted,
    }
}

/// Returns why `request` is invalid in the `active` version.
pub fn check_request_version<R>(
    request: Result<R, EncodingError>,
    get_version: fn(&R) -> u32,
    active: u32,
) -> Result<(), String> {
    match get_version(&request.map_err(|error| error.message)?) {
        required if required <= active => Ok(()),
        required => Err(format!("it requires version {required}, and version {active} is active")),
    }
}

/// Replies are compared between replicas, so these messages contain nothing that a new compiler or
/// a new version of a library could change, such as the name of a type.
pub fn process_input<I, O: PartialEq + Serialize + DeserializeOwned>(
    bytes: &[u8],
    input: Result<I, EncodingError>,
    process: impl FnOnce(I) -> O,
) -> Vec<u8> {
    let Ok(input) = input else {
        let message =
            "the replica cannot decode the call as its Request or Query type in the active version";
        return Outcome::InvalidInput(message.to_owned()).encode();
    };
    let output = process(input);
    let encode_output = if bytes.ends_with(INPUT_SUFFIX) {
        encode_message
    } else if bytes.ends_with(SECOND_FORMAT_SUFFIX) {
        encode_second_format_reply
    } else {
        return first_format::encode_output(output);
    };
    encode_output(&output, Outcome::Encoded.encode()).unwrap_or_else(|_| {
        let mut message =
            "the replica cannot encode its Reply or Answer so that it decodes to the same value"
                .to_owned();
        if bytes.ends_with(INPUT_SUFFIX) {
            message = format!("{message}: {INEQUALITY_REMEDIES}");
        }
        Outcome::InvalidOutput(message).encode()
    })
}

/// Like [`process_input`], for a committed request of a state machine with the replay `validator`.
pub fn process_request<I, O: PartialEq + Serialize + DeserializeOwned>(
    context: &ApplyContext,
    validator: Option<RequestValidator>,
    request: &[u8],
    input: Result<I, EncodingError>,
    process: impl FnOnce(I) -> O,
) -> Vec<u8> {
    // Other replicas may apply a request that this type's validator has accepted, so it must not be
    // skipped. A wrapper with another validator may pass malformed bytes, which get an error reply.
    if let Err(error) = &input
        && !request.is_empty()
        && context.validator_address == validator.map(|function| function as usize)
    {
        panic!(
            "the request of op {} passed validation, and then failed to decode: {}",
            context.op, error.message
        );
    }
    process_input(request, input, process)
}

/// The types of a state machine's calls, for its client. The library implements it for every [`TypedStateMachine`] and
/// `Stored`.
pub trait TypedInterface: StateMachine + Sized {
    /// See [`TypedStateMachine::Request`].
    type Request: PartialEq + Serialize + DeserializeOwned;
    /// See [`TypedStateMachine::Reply`].
    type Reply: PartialEq + Serialize + DeserializeOwned;
    /// See [`TypedStateMachine::Query`].
    type Query: PartialEq + Serialize + DeserializeOwned;
    /// See [`TypedStateMachine::Answer`].
    type Answer: PartialEq + Serialize + DeserializeOwned;
}

impl<S: TypedStateMachine> TypedInterface for S {
    type Request = S::Request;
    type Reply = S::Reply;
    type Query = S::Query;
    type Answer = S::Answer;
}

impl<S: TypedStateMachine> StateMachine for S {
    fn get_name() -> &'static str {
        S::NAME
    }

    fn get_version(&self) -> u32 {
        S::VERSION
    }

    fn get_request_validator(&self) -> Option<RequestValidator> {
        Some(|request, version| {
            check_request_version(decode_new_input(request), S::get_request_version, version)
        })
    }

    // `process_request` compares the address of the result, which inlining could duplicate.
    #[inline(never)]
    fn get_replay_validator(&self) -> Option<RequestValidator> {
        Some(|request, version| {
            let request = decode_logged_input(request, S::HAS_UNCHANGED_TYPES);
            check_request_version(request, S::get_request_version, version)
        })
    }

    fn apply(&mut self, context: &ApplyContext, request: &[u8]) -> Vec<u8> {
        let input = decode_logged_input(request, S::HAS_UNCHANGED_TYPES);
        let validator = self.get_replay_validator();
        process_request(context, validator, request, input, |request| {
            self.apply_request(context, request)
        })
    }

    fn compute_reply_digest(&self, request: &[u8], reply: &[u8]) -> Option<u64> {
        compute_message_digest::<S::Reply>(find_reply_value(request, reply)?)
    }

    fn read(&self, query: &[u8]) -> Vec<u8> {
        if let Some(answer) = self.find_events().and_then(|events| events.answer_query(query)) {
            return answer;
        }
        process_input(query, decode_new_input(query), |query| self.answer_query(query))
    }

    fn find_next_deadline(&self) -> Option<Deadline> {
        self.find_earliest_deadline()
    }

    fn apply_timer(&mut self, context: &ApplyContext) {
        self.handle_deadline(context);
    }

    fn capture(&mut self) -> Box<dyn Snapshot> {
        let state = self.clone();
        Box::new(move |writer: &mut CheckpointWriter<'_>| writer.write_typed_state(&state))
    }

    fn restore(&mut self, checkpoint: &Checkpoint) -> Result<(), CheckpointError> {
        *self = match S::HAS_UNCHANGED_TYPES {
            true => checkpoint.read_unchanged_value()?,
            false => checkpoint.read_value()?,
        };
        // Release 0.2.0 saved such a state. Every replica would stop at the same later checkpoint, whereas this error
        // stops it before it has confirmed a request.
        check_verifiable(self).map_err(|error| {
            CheckpointError::Fatal(format!(
                "this binary could not save the restored {}: {error}",
                type_name::<S>()
            ))
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[derive(Clone, PartialEq, Serialize, serde::Deserialize)]
    struct EmptyState;

    impl TypedStateMachine for EmptyState {
        const NAME: &'static str = "test";

        type Request = ();
        type Reply = ();
        type Query = ();
        type Answer = ();

        fn apply_request(&mut self, _: &ApplyContext, (): ()) {}

        fn answer_query(&self, (): ()) {}
    }

    #[test]
    fn validated_request_that_fails_to_decode_is_not_skipped() {
        let mut context = ApplyContext::new(Default::default(), Default::default());
        assert!(decode_output::<()>(&EmptyState.apply(&context, b"malformed")).is_err());
        context.validator_address =
            EmptyState.get_replay_validator().map(|function| function as usize);
        assert!(decode_output::<()>(&EmptyState.apply(&context, b"")).is_err());
        assert!(std::panic::catch_unwind(|| EmptyState.apply(&context, b"malformed")).is_err());
    }
}
