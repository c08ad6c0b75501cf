//! Replicas write equal bytes for equal typed values, and bound the memory of a request.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use std::hint::black_box;
use std::sync::Arc;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use vsrlog_checkpoint::checkpoint::{Checkpoint, CheckpointWriter, ChunkId, MemoryChunkStore};
use vsrlog_executor::state_machine::{ApplyContext, StateMachine};
use vsrlog_executor::typed::{TypedStateMachine, decode_output, encode_input};
use vsrlog_value::STATE_STACK_BYTES;

trait Value: Clone + PartialEq + Serialize + DeserializeOwned + Send + 'static {}
impl<T: Clone + PartialEq + Serialize + DeserializeOwned + Send + 'static> Value for T {}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct Register<T>(Option<T>);

impl<T: Value> TypedStateMachine for Register<T> {
    const NAME: &'static str = "test";

    type Request = T;
    type Reply = Option<T>;
    type Query = ();
    type Answer = ();

    fn apply_request(&mut self, _: &ApplyContext, value: T) -> Option<T> {
        self.0.replace(value)
    }

    fn answer_query(&self, (): ()) {}
}

fn write_checkpoint(value: impl Value) -> (Checkpoint, ChunkId) {
    let initial = Checkpoint::new(Arc::new(MemoryChunkStore::default()));
    let mut writer = CheckpointWriter::new(&initial);
    Register(Some(value)).capture().write_to(&mut writer).unwrap();
    writer.finish_checkpoint().unwrap()
}

/// Returns the reply and the root of the checkpoint that hold `value`.
fn compute_outputs<T: Value>(value: T) -> (Vec<u8>, ChunkId) {
    let (checkpoint, root) = write_checkpoint(value.clone());
    let context = ApplyContext::new(Default::default(), Default::default());
    let reply = Register(Some(value.clone())).apply(&context, &encode_input(&value).unwrap());
    assert!(decode_output(&reply) == Ok(Some(value.clone())));
    assert!(checkpoint.read_value() == Ok(Some(value)));
    (reply, root)
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
#[serde(tag = "type")]
enum Tagged<T> {
    Store { slots: T },
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
#[serde(untagged)]
enum Untagged<A, B = ()> {
    First(A),
    Second(B),
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct Flattened<T> {
    #[serde(flatten)]
    entries: T,
}

#[test]
fn equal_hashed_collections_have_equal_bytes() {
    let create_value = || -> HashMap<Result<u8, u8>, HashSet<u8>> {
        (0..40).map(|end| (if end < 20 { Ok(end) } else { Err(end) }, (0..end).collect())).collect()
    };
    assert!(compute_outputs(create_value()) == compute_outputs(create_value()));
}

/// An open bug: `flatten` hides whether the order of the entries is part of the value.
#[test]
#[should_panic(expected = "the outputs differ")]
fn equal_flattened_hash_maps_have_equal_bytes() {
    let create_value = || Flattened {
        entries: (0..40).map(|key| (key.to_string(), key)).collect::<HashMap<_, _>>(),
    };
    assert!(
        compute_outputs(create_value()) == compute_outputs(create_value()),
        "the outputs differ"
    );
}

#[test]
fn hash_set_is_restored_as_a_sorted_set() {
    let (checkpoint, _) = write_checkpoint((0..100).collect::<HashSet<u8>>());
    assert_eq!(checkpoint.read_value(), Ok(Some((0..100).collect::<BTreeSet<u8>>())));
}

/// It loses its sign in a decoding, and its `PartialEq` ignores that.
#[derive(Clone, Serialize, Deserialize)]
#[serde(from = "String")]
struct DecimalZero(String);

impl From<String> for DecimalZero {
    fn from(text: String) -> Self {
        Self(text.replace('-', ""))
    }
}

impl PartialEq for DecimalZero {
    fn eq(&self, other: &Self) -> bool {
        self.0.replace('-', "") == other.0.replace('-', "")
    }
}

#[test]
fn decimal_zero_that_would_lose_its_sign_is_refused() {
    let value = DecimalZero("-0.00".into());
    let initial = Checkpoint::new(Arc::new(MemoryChunkStore::default()));
    let mut writer = CheckpointWriter::new(&initial);
    assert!(Register(Some(value.clone())).capture().write_to(&mut writer).is_err());
    assert!(encode_input(&value).is_err());
    compute_outputs(DecimalZero("0.00".into()));
    assert!(compute_outputs("-0.00".to_owned()) != compute_outputs("0.00".to_owned()));
}

/// An open bug: no encoding restores the sign, so the checkpoint is refused.
#[test]
#[should_panic(expected = "cannot deserialize what it serializes")]
fn negative_decimal_zero_is_checkpointed() {
    write_checkpoint(DecimalZero("-0.00".into()));
}

/// Returns whether `request` is within the limit on its size as a `T`.
fn is_within_limit<T: Value>(request: impl Value) -> bool {
    let validate_request = Register::<T>(None).get_request_validator().unwrap();
    validate_request(&encode_input(&request).unwrap(), 1)
        .inspect_err(|message| assert!(message.contains("the decoded value exceeds"), "{message}"))
        .is_ok()
}

#[test]
fn buffered_request_that_expands_in_memory_is_refused() {
    type Slots = Vec<Option<[u64; 32]>>;
    let create_slots = || vec![None::<()>; 300_000];
    assert!(!is_within_limit::<Tagged<Slots>>(Tagged::Store { slots: create_slots() }));
    assert!(!is_within_limit::<Untagged<Slots>>(create_slots()));
    let entries = BTreeMap::from([("slots".to_owned(), create_slots())]);
    assert!(!is_within_limit::<Flattened<BTreeMap<String, Slots>>>(entries));
}

#[test]
fn untagged_elements_count_with_their_size() {
    type Elements = Vec<Untagged<u8, [u128; 32]>>;
    assert!(!is_within_limit::<Elements>(vec![0_u8; 100_000]));
    assert!(!is_within_limit::<Elements>(vec![0_u16; 100_000]));
}

#[test]
fn large_buffered_request_is_accepted() {
    fn is_accepted<T: Value>(element: T) -> bool {
        is_within_limit::<Tagged<Vec<T>>>(Tagged::Store { slots: vec![element; 300_000] })
    }
    assert!(is_accepted(0_u8) && is_accepted(Some(0_u64)) && is_accepted(String::new()));
    assert!(is_accepted(0..1));
}

/// An open bug: `serde` builds the elements from its buffer without revealing their size.
#[test]
#[should_panic(expected = "is_within_limit")]
fn few_large_buffered_elements_are_refused() {
    let request = Tagged::Store { slots: vec![None::<()>; 5000] };
    assert!(!is_within_limit::<Tagged<Vec<Option<[[u64; 32]; 32]>>>>(request));
}

#[test]
fn nested_state_with_large_frames_is_refused_without_a_stack_overflow() {
    const FRAME_BYTES: usize = 128 << 10;
    #[derive(Clone, PartialEq, Serialize, Deserialize)]
    struct Node<const IS_ENCODER_LARGE: bool>(
        #[serde(serialize_with = "serialize_next", deserialize_with = "deserialize_next")]
        Option<Box<Node<IS_ENCODER_LARGE>>>,
    );
    #[inline(never)]
    fn call_in_large_frame<R>(call: impl FnOnce() -> R) -> R {
        let buffer = [0_u8; FRAME_BYTES];
        black_box(&buffer);
        let result = call();
        black_box(&buffer);
        result
    }
    fn serialize_next<S: Serializer, const IS_LARGE: bool>(
        next: &Option<Box<Node<IS_LARGE>>>,
        serializer: S,
    ) -> Result<S::Ok, S::Error> {
        let serialize = || next.serialize(serializer);
        if IS_LARGE { call_in_large_frame(serialize) } else { serialize() }
    }
    fn deserialize_next<'de, D: Deserializer<'de>, T: Deserialize<'de>>(
        deserializer: D,
    ) -> Result<T, D::Error> {
        call_in_large_frame(|| T::deserialize(deserializer))
    }
    fn check_depths<const IS_ENCODER_LARGE: bool>() {
        let create_list = |depth| {
            (0..depth).fold(Node::<IS_ENCODER_LARGE>(None), |next, _| Node(Some(Box::new(next))))
        };
        write_checkpoint(create_list(STATE_STACK_BYTES / FRAME_BYTES / 4));
        let initial = Checkpoint::new(Arc::new(MemoryChunkStore::default()));
        let mut snapshot = Register(Some(create_list(STATE_STACK_BYTES / FRAME_BYTES))).capture();
        let error = snapshot.write_to(&mut CheckpointWriter::new(&initial)).unwrap_err();
        assert!(error.to_string().contains("bytes of stack"), "{error}");
    }
    for check in [check_depths::<false>, check_depths::<true>] {
        let thread = std::thread::Builder::new().stack_size(STATE_STACK_BYTES).spawn(check);
        thread.unwrap().join().unwrap();
    }
}
