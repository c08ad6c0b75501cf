//! A typed value decodes to the value that was encoded, in bounded memory, or is refused.

use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use std::hash::{BuildHasherDefault, DefaultHasher};
use std::net::{IpAddr, Ipv6Addr, SocketAddr, SocketAddrV6};
use std::num::{NonZeroU8, Wrapping};
use std::sync::Arc;
use std::time::{Duration, UNIX_EPOCH};

use serde::de::DeserializeOwned;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use vsrlog_checkpoint::checkpoint::{
    Checkpoint, CheckpointError, CheckpointWriter, MemoryChunkStore,
};
use vsrlog_executor::state_machine::{ApplyContext, StateMachine};
use vsrlog_executor::typed::{
    TypedStateMachine, decode_input, decode_output, decode_unchanged_input, encode_input,
};
use vsrlog_executor::{Executor, ExecutorCommand, ExecutorEvent, ExecutorOutput};
use vsrlog_format::entry::{Body, Entry, EntryContent, EntryKind, EntryRange};
use vsrlog_format::format::{CURRENT_FORMAT, FIRST_FORMAT, ViewParameters};
use vsrlog_format::types::{ReplicaId, View};
use vsrlog_value::{STATE_STACK_BYTES, encode_value};

trait Value: PartialEq + Serialize + DeserializeOwned {}
impl<T: PartialEq + Serialize + DeserializeOwned> Value for T {}

/// Decodes `stored` as a request and as a reply of type `T`.
fn convert_value<T: Value>(stored: impl Value) -> Result<T, String> {
    let request = decode_input(&encode_input(&stored).unwrap());
    let reply = decode_output::<T>(&encode_value(&stored, vec![3]).unwrap());
    assert_eq!(request.is_ok(), reply.is_ok());
    request.map_err(|error| error.message)
}

#[track_caller]
fn assert_refused<T: Value>(stored: impl Value, expected_text: &str) {
    let message = convert_value::<T>(stored).err().expect("the conversion must fail");
    assert!(message.contains(expected_text), "{message:?} lacks {expected_text:?}");
}

#[derive(Debug, PartialEq, Serialize, Deserialize)]
#[serde(tag = "type")]
enum Tagged<T> {
    Account(T),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(untagged)]
enum Either<A, B> {
    First(A),
    Second(B),
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
struct Terms<T> {
    limit: T,
}

#[test]
fn moved_field_is_refused() {
    #[derive(PartialEq, Serialize, Deserialize)]
    struct Moved {
        #[serde(default)]
        terms: Terms<u64>,
    }
    #[derive(PartialEq, Serialize, Deserialize)]
    struct Flattened {
        #[serde(flatten)]
        content: Moved,
    }
    assert_refused::<Tagged<Moved>>(Tagged::Account(Terms { limit: 5 }), "no field `limit`");
    assert_refused::<Either<Moved, ()>>(Terms { limit: 5 }, "no field `limit`");
    assert_refused::<Flattened>(Terms { limit: 5 }, "no field `limit`");
}

#[test]
fn field_that_becomes_an_entry_of_a_flattened_map_is_refused() {
    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    struct Renamed {
        #[serde(default)]
        hop_count: u64,
        #[serde(flatten)]
        labels: BTreeMap<String, u64>,
    }
    let labels: BTreeMap<_, _> = create_entries("ab");
    let order = Order { hops: 500_u64, labels: labels.clone() };
    assert_refused::<Renamed>(order.clone(), "no field `hops`");

    // Earlier releases stored the fields as entries.
    let mut entries = labels;
    entries.insert("hops".to_owned(), 500);
    assert_eq!(convert_value(order.clone()), Ok(entries.clone()));
    assert_eq!(convert_value(entries), Ok(order));
}

#[test]
fn reply_may_contain_the_deepest_request() {
    let negate_filter = |filter, _| Filter::Not(Box::new(filter));
    let filter = (0..127).fold(Filter::OneOf(Vec::new()), negate_filter);
    assert!(is_accepted(&encode_input(&filter).unwrap()));
    decode_output::<Vec<Option<Filter>>>(&encode_value(&[Some(filter)], vec![3]).unwrap()).unwrap();
}

#[test]
fn added_tuple_field_is_refused() {
    // `serde` requires a default for each field after one with a default, so this may be an insertion.
    #[derive(PartialEq, Serialize, Deserialize)]
    struct Extended(u32, #[serde(default)] u64, #[serde(default)] u64);
    #[derive(PartialEq, Serialize, Deserialize)]
    enum Variant {
        Ok(u8, u8, #[serde(default)] u8),
    }
    assert_refused::<Extended>((1, 5), "a tuple of 3 fields has only 2");
    assert_refused::<Variant>(Ok::<_, ()>((1_u8, 5_u8)), "a tuple of 3 fields has only 2");
    let stored = Tagged::Account(Terms { limit: (1, 5) });
    assert_refused::<Tagged<Terms<Extended>>>(stored, "2 stored elements as 3");
}

#[test]
fn omitted_tuple_field_is_refused_beside_a_nan() {
    #[derive(Clone, PartialEq, Serialize, Deserialize)]
    struct Bounds(
        #[serde(default, skip_serializing_if = "Option::is_none")] Option<u64>,
        #[serde(default, skip_serializing_if = "Option::is_none")] Option<u64>,
    );
    assert!(!is_storable((f64::NAN, Bounds(None, Some(5)))));
    assert!(is_storable((f64::NAN, Bounds(Some(1), Some(5)))));
}

#[test]
fn client_ignores_a_new_field_unless_it_may_replace_an_own_one() {
    #[derive(PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
    struct Extended {
        currency: Route,
        limit: u64,
    }
    #[derive(PartialEq, Serialize, Deserialize)]
    struct WithDefault {
        limit: u64,
        unit: Option<Route>,
    }
    #[derive(PartialEq, Serialize, Deserialize)]
    struct WithOmitted {
        limit: u64,
        #[serde(skip_serializing_if = "Option::is_none")]
        unit: Option<Route>,
    }
    let create_extended = |limit| Extended { currency: Route::Card, limit };
    let stored = BTreeSet::from([1, 2].map(create_extended));
    let expected = HashSet::from([1_u64, 2].map(|limit| Terms { limit }));
    assert_eq!(decode_output(&encode_value(&stored, vec![3]).unwrap()), Ok(expected));
    assert!(decode_input::<HashSet<Terms<u64>>>(&encode_input(&stored).unwrap()).is_err());
    assert_refused::<WithDefault>(create_extended(1), "no field `currency`");
    assert_refused::<WithOmitted>(create_extended(1), "no field `currency`");
    assert_refused::<Either<Terms<u64>, ()>>(create_extended(1), "no field `currency`");
    let moved_field = (create_extended(1), Terms { limit: 1 });
    assert_refused::<(Terms<u64>, WithOmitted)>(moved_field, "no field `currency`");
}

#[test]
fn converted_number_is_refused() {
    let stored = Tagged::Account(Terms { limit: 123_456_789 });
    assert_refused::<Tagged<Terms<f32>>>(stored, "in `limit`");
    assert_refused::<Either<f64, i64>>((1_i64 << 53) + 1, "changes a stored value");
}

#[test]
fn collection_that_drops_or_reorders_elements_is_refused() {
    assert_refused::<BTreeSet<u64>>(vec![50, 20, 50, 50], "4 stored elements as 2");
    assert_refused::<HashSet<u8>>(vec![1_u8, 1], "2 stored elements as 1");
    assert_refused::<BTreeSet<u64>>(vec![50, 20], "order");
    assert_refused::<BTreeSet<u8>>(vec![50_u8, 20], "order");
    assert_eq!(convert_value(vec![20, 50]), Ok(BTreeSet::from([20, 50])));
}

#[test]
fn compatible_changes_are_accepted() {
    #[derive(Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
    struct Extended {
        #[serde(default)]
        terms: Terms<u8>,
        limit: u64,
    }
    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    enum Renamed {
        #[serde(alias = "Ok")]
        Accepted {
            #[serde(alias = "limit")]
            maximum: Vec<u32>,
        },
    }
    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    struct Omitted {
        #[serde(skip_serializing_if = "Option::is_none")]
        limit: Option<u8>,
    }
    let stored: HashSet<_> = (0..100_u8).map(|limit| Terms { limit }).collect();
    let expected = (0..100).map(|limit| Extended { terms: Terms::default(), limit });
    assert_eq!(convert_value(stored), Ok(expected.collect::<HashSet<_>>()));
    let stored: HashMap<_, _> = (0..100).map(|key| (key, 0.5_f32)).collect();
    assert_eq!(convert_value(stored), Ok(BTreeMap::from_iter((0..100).map(|key| (key, 0.5_f64)))));
    let stored = Ok::<_, ()>(Terms { limit: vec![1_u8] });
    assert_eq!(convert_value(stored), Ok(Renamed::Accepted { maximum: vec![1] }));
    assert_eq!(convert_value(Terms { limit: None::<u8> }), Ok(Omitted { limit: None }));
}

#[test]
fn value_that_decodes_in_another_order_is_not_encoded() {
    #[derive(PartialEq)]
    struct Queue(Vec<(u8, u8)>);
    impl Serialize for Queue {
        fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
            serializer.collect_map(self.0.iter().copied())
        }
    }
    impl<'de> Deserialize<'de> for Queue {
        fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
            Ok(Self(BTreeMap::deserialize(deserializer)?.into_iter().collect()))
        }
    }
    #[derive(PartialEq, Serialize, Deserialize)]
    #[serde(from = "BTreeSet<u64>")]
    struct Sorted(Vec<u64>);
    impl From<BTreeSet<u64>> for Sorted {
        fn from(set: BTreeSet<u64>) -> Self {
            Self(set.into_iter().collect())
        }
    }
    assert!(encode_input(&Queue(vec![(2, 0), (1, 0)])).is_err());
    assert!(encode_input(&(Sorted(vec![2, 1]), (0..100).collect::<HashSet<u8>>())).is_err());
    encode_input(&(Queue(vec![(1, 0), (2, 0)]), Sorted(vec![1, 2]))).unwrap();
}

#[test]
fn variant_whose_omitted_field_selects_another_is_not_encoded() {
    #[derive(PartialEq, Serialize, Deserialize)]
    #[serde(untagged, deny_unknown_fields)]
    enum Request {
        Delete {
            key: u8,
        },
        Put {
            key: u8,
            #[serde(default, skip_serializing_if = "Vec::is_empty")]
            items: Vec<u64>,
        },
    }
    assert!(encode_input(&[Request::Put { key: 1, items: Vec::new() }]).is_err());
    encode_input(&[Request::Put { key: 1, items: vec![1] }, Request::Delete { key: 1 }]).unwrap();
}

#[test]
fn outermost_variant_with_the_content_of_an_earlier_one_is_not_encoded() {
    assert!(encode_input(&Either::<u64, u64>::Second(1)).is_err());
    encode_input(&Either::<u64, u64>::First(1)).unwrap();
}

#[test]
fn field_that_is_only_serialized_is_accepted_with_its_default() {
    #[derive(Debug, Default, PartialEq, Serialize, Deserialize)]
    struct Profile {
        #[serde(skip_deserializing)]
        is_online: bool,
        #[serde(skip_deserializing, skip_serializing_if = "String::is_empty")]
        limit: String,
    }
    let checkpoint = write_checkpoint(&Profile::default(), CURRENT_FORMAT).unwrap();
    assert_eq!(checkpoint.read_value(), Ok(Profile::default()));
    let profile = Profile { is_online: true, ..Profile::default() };
    assert!(write_checkpoint(&profile, CURRENT_FORMAT).is_err());
    assert_refused::<Profile>(Terms { limit: "none".to_owned() }, "no field `limit`");
    assert_refused::<Profile>(Terms { limit: [5] }, "no field `limit`");
}

#[test]
fn struct_with_a_tag_round_trips() {
    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    #[serde(tag = "type")]
    struct Counter {
        limit: u64,
    }
    assert_eq!(convert_value(Counter { limit: 5 }), Ok(Counter { limit: 5 }));
    let error = decode_input::<Terms<u64>>(&encode_input(&Counter { limit: 5 }).unwrap());
    assert!(error.unwrap_err().message.contains("no field `type`"));
    assert_refused::<Counter>(Tagged::Account(Terms { limit: 5 }), "in `type`");
}

#[derive(PartialEq, Serialize, Deserialize)]
enum Filter {
    Not(Box<Filter>),
    OneOf(Vec<String>),
    Blocks(Vec<Option<[[u128; 32]; 32]>>),
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct FilterService;

impl TypedStateMachine for FilterService {
    const NAME: &'static str = "test";

    type Request = Filter;
    type Reply = ();
    type Query = Filter;
    type Answer = ();

    fn apply_request(&mut self, _: &ApplyContext, _: Filter) {}

    fn answer_query(&self, _: Filter) {}
}

/// Returns whether `input` is valid as a request and as a query.
fn is_accepted(input: &[u8]) -> bool {
    let is_valid = FilterService.get_request_validator().unwrap()(input, 1).is_ok();
    assert_eq!(decode_output::<()>(&FilterService.read(input)).is_ok(), is_valid);
    is_valid
}

#[test]
fn deeply_nested_input_is_refused_in_both_encodings() {
    let encode_nested = |depth| {
        let negate_filter = |filter, _| Filter::Not(Box::new(filter));
        encode_input(&(0..depth).fold(Filter::OneOf(Vec::new()), negate_filter)).unwrap()
    };
    assert!(is_accepted(&encode_nested(100)));
    assert!(!is_accepted(&encode_nested(200)));
    assert!(!is_accepted(&vec![0; 1_000_000]));
}

#[test]
fn input_that_expands_in_memory_is_refused() {
    /// Only its first occurrence has the text of the name.
    #[derive(Clone, PartialEq, Deserialize)]
    struct LongName;
    impl Serialize for LongName {
        fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
            static NAME: [u8; 100_000] = [b'x'; 100_000];
            serializer.serialize_unit_variant("LongName", 0, str::from_utf8(&NAME).unwrap())
        }
    }
    #[derive(PartialEq, Serialize, Deserialize)]
    enum Input {
        OneOf(Vec<LongName>),
        Blocks(Vec<Option<()>>),
    }
    for input in [Input::OneOf(vec![LongName; 1000]), Input::Blocks(vec![None; 5000])] {
        let input = encode_input(&input).unwrap();
        assert!(!is_accepted(&input));
        let message = FilterService.get_request_validator().unwrap()(&input, 1).unwrap_err();
        assert!(message.contains("the decoded value exceeds"), "{message}");
    }
    assert!(is_accepted(&encode_input(&Filter::OneOf(vec![String::new(); 1_000_000])).unwrap()));
}

#[test]
fn data_of_the_first_format_is_reported_until_a_checkpoint_replaces_it() {
    let mut executor =
        Executor::new(ReplicaId(0), FilterService, Arc::new(MemoryChunkStore::default()));
    for (format, is_captured, expected) in [
        (FIRST_FORMAT, false, true),
        (FIRST_FORMAT, true, true),
        (CURRENT_FORMAT, false, true),
        (CURRENT_FORMAT, true, false),
    ] {
        let body = Body::new(ViewParameters { format, ..Default::default() }.encode());
        let (head, content) =
            (executor.get_applied_head(), EntryContent::new(EntryKind::ViewStart, body));
        let entry = Entry::new(&head, head.epoch, head.view, head.timestamp, content);
        let commands = [
            Some(ExecutorCommand::Apply(EntryRange::new(vec![entry]).unwrap())),
            is_captured.then_some(ExecutorCommand::Capture { job_id: 0 }),
            Some(ExecutorCommand::LoadSessions { view: View(1) }),
        ];
        let mut is_reported = false;
        for command in commands.into_iter().flatten() {
            executor.handle_command(command, &mut |output| {
                is_reported |=
                    matches!(output, ExecutorOutput::Event(ExecutorEvent::FirstFormatFound));
            });
        }
        assert_eq!(is_reported, expected, "format {format}, captured: {is_captured}");
    }
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
enum Route {
    Card,
    Wire,
}

#[test]
fn aliases_in_a_hashed_collection_are_accepted_in_every_order() {
    #[derive(Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
    enum Renamed {
        #[serde(alias = "Card")]
        Debit,
        Wire,
    }
    #[derive(Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
    struct RenamedTerms {
        #[serde(alias = "limit")]
        maximum: u64,
    }
    for _ in 0..100 {
        let expected = HashSet::from([Renamed::Debit, Renamed::Wire]);
        assert_eq!(convert_value(HashSet::from([Route::Card, Route::Wire])), Ok(expected));
    }
    let stored: HashSet<_> = (0..100).map(|limit| (Route::Card, Terms { limit })).collect();
    let expected = (0..100).map(|maximum| (Renamed::Debit, RenamedTerms { maximum }));
    assert_eq!(convert_value(stored), Ok(expected.collect::<HashSet<_>>()));
}

#[test]
fn nested_hash_map_that_is_written_as_pairs_is_accepted_in_every_order() {
    #[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
    #[serde(from = "Vec<(u64, u64)>", into = "Vec<(u64, u64)>")]
    struct Posting(HashMap<u64, u64>);
    impl From<Vec<(u64, u64)>> for Posting {
        fn from(pairs: Vec<(u64, u64)>) -> Self {
            Self(pairs.into_iter().collect())
        }
    }
    impl From<Posting> for Vec<(u64, u64)> {
        fn from(posting: Posting) -> Self {
            posting.0.into_iter().collect()
        }
    }
    let create_posting = |count| Posting((0..count).map(|key| (key, count - key)).collect());
    let postings: Vec<_> = (0..20).map(create_posting).collect();
    assert_eq!(convert_value(postings.clone()), Ok(postings));
}

#[test]
fn variant_that_is_decoded_as_another_is_refused() {
    #[derive(PartialEq, Serialize, Deserialize)]
    enum Reduced {
        Card,
        #[serde(other)]
        Unknown,
    }
    assert_refused::<BTreeSet<Route>>(vec![Route::Wire, Route::Card], "order");
    assert_refused::<Reduced>(Route::Wire, "changes a stored value");
}

#[test]
fn set_accepts_reordered_fields_and_variants() {
    #[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
    struct Grant {
        user: u64,
        account: u64,
    }
    #[derive(Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
    struct ReorderedGrant {
        account: u64,
        user: u64,
    }
    #[derive(Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
    enum ReorderedRoute {
        Wire,
        Card,
    }
    let pairs = [(1, 9), (2, 8)];
    let grants = pairs.map(|(user, account)| Grant { user, account });
    assert_refused::<BTreeSet<ReorderedGrant>>(grants.to_vec(), "order");
    let expected = BTreeSet::from(pairs.map(|(user, account)| ReorderedGrant { account, user }));
    let stored = BTreeSet::from([BTreeSet::from(grants)]);
    assert_eq!(convert_value(stored), Ok(BTreeSet::from([expected])));
    let expected = BTreeSet::from([ReorderedRoute::Card, ReorderedRoute::Wire]);
    assert_eq!(convert_value(BTreeSet::from([Route::Card, Route::Wire])), Ok(expected));
}

#[test]
fn borrowed_cow_is_encoded() {
    assert_eq!(convert_value(Cow::Borrowed("ok")), Ok("ok".to_owned()));
}

#[test]
fn buffered_hash_map_with_a_fixed_hasher_is_encoded() {
    type Labels = HashMap<String, u64, BuildHasherDefault<DefaultHasher>>;
    #[derive(PartialEq, Serialize, Deserialize)]
    struct Flattened {
        #[serde(flatten)]
        labels: Labels,
    }
    let mut labels = Labels::with_capacity_and_hasher(1000, Default::default());
    labels.extend((0..20).map(|index| (format!("label-{index}"), index)));
    convert_value::<Tagged<Labels>>(Tagged::Account(labels.clone())).unwrap();
    convert_value::<Flattened>(Flattened { labels }).unwrap();
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct RouteService;

impl TypedStateMachine for RouteService {
    const NAME: &'static str = "test";
    const HAS_UNCHANGED_TYPES: bool = true;

    type Request = BTreeSet<Route>;
    type Reply = BTreeSet<Route>;
    type Query = ();
    type Answer = ();

    fn apply_request(&mut self, _: &ApplyContext, routes: Self::Request) -> Self::Reply {
        routes
    }

    fn answer_query(&self, (): ()) {}
}

fn encode_old_input(value: impl Value) -> Vec<u8> {
    [&encode_value(&value, Vec::new()).unwrap()[..], b"\xffvsr2\xc0\x9e\xfe"].concat()
}

#[test]
fn converted_request_of_the_second_format_replays_with_its_old_reply() {
    let routes = vec![Route::Wire, Route::Card, Route::Wire];
    let validate_replay = RouteService.get_replay_validator().unwrap();
    assert!(validate_replay(&encode_input(&routes).unwrap(), 1).is_err());

    let request = encode_old_input(routes);
    assert!(RouteService.get_request_validator().unwrap()(&request, 1).is_err());
    assert_eq!(validate_replay(&request, 1), Ok(()));
    let context = ApplyContext::new(Default::default(), Default::default());
    let expected = encode_value(&[Route::Card, Route::Wire], vec![3]).unwrap();
    assert_eq!(RouteService.apply(&context, &request), expected);

    #[derive(PartialEq, Serialize, Deserialize)]
    struct Empty {}
    let create_terms = || Terms { limit: "none".to_owned() };
    assert!(decode_unchanged_input::<Empty>(&encode_old_input(create_terms())).is_err());
    let request = encode_old_input(Tagged::Account(create_terms()));
    assert!(decode_unchanged_input::<Tagged<Empty>>(&request).is_err());
}

#[test]
fn alias_of_an_omitted_field_is_accepted() {
    #[derive(Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
    struct Renamed {
        #[serde(alias = "limit", skip_serializing_if = "Option::is_none")]
        maximum: Option<BTreeSet<u8>>,
        #[serde(skip_serializing_if = "Option::is_none")]
        comment: Option<String>,
    }
    let create_expected = || Renamed { maximum: None, comment: None };
    assert_eq!(convert_value(Terms { limit: None::<u8> }), Ok(create_expected()));
    let stored: HashSet<_> = (0..20).map(|key| (key, Terms { limit: None::<u8> })).collect();
    let expected: HashSet<_> = (0..20).map(|key| (key, create_expected())).collect();
    assert_eq!(convert_value(stored), Ok(expected));
    assert!(convert_value::<Renamed>(Terms { limit: Some([1, 1]) }).is_err());
}

fn write_checkpoint(state: &impl Value, format: u32) -> Result<Checkpoint, CheckpointError> {
    let initial = Checkpoint::new(Arc::new(MemoryChunkStore::default()));
    let mut writer = CheckpointWriter::new(&initial);
    writer.set_format(format);
    writer.write_value_with_comparison(
        state,
        vsrlog_checkpoint::checkpoint::StateComparison::UnorderedValue,
    )?;
    Ok(writer.finish_checkpoint()?.0)
}

#[test]
fn flattened_map_in_a_state_may_be_rehashed_but_not_sorted() {
    type Balances = HashMap<String, u64, BuildHasherDefault<DefaultHasher>>;
    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    struct Flattened<T> {
        total: u64,
        #[serde(flatten)]
        entries: T,
    }
    let mut entries = Balances::with_capacity_and_hasher(1000, Default::default());
    entries.extend((0..20).map(|index| (format!("account-{index}"), index)));
    let queue = Flattened { total: 0, entries: SortedQueue(entries.clone().into_iter().collect()) };
    assert!(write_checkpoint(&queue, CURRENT_FORMAT).is_err());
    let state = Flattened { total: 0, entries };
    assert_eq!(write_checkpoint(&state, CURRENT_FORMAT).unwrap().read_value(), Ok(state));
}

#[test]
fn set_is_checkpointed_in_the_format_of_the_log() {
    let parameters = ViewParameters { format: 2, ..Default::default() };
    assert_eq!(ViewParameters::decode(&parameters.encode()).unwrap(), parameters);
    let routes = [Route::Card, Route::Wire];
    for (format, is_sequence) in [(parameters.format, true), (CURRENT_FORMAT, false)] {
        let sequence = write_checkpoint(&routes, format).unwrap();
        let set = write_checkpoint(&BTreeSet::from(routes.clone()), format).unwrap();
        assert_eq!(set.get_manifest() == sequence.get_manifest(), is_sequence, "format {format}");
    }
}

/// A map that is written as pairs, which hides its type.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(from = "Vec<(u64, u64)>", into = "Vec<(u64, u64)>")]
struct Pairs<M: Clone + FromIterator<(u64, u64)> + IntoIterator<Item = (u64, u64)>>(M);

impl<M: Clone + FromIterator<(u64, u64)> + IntoIterator<Item = (u64, u64)>> From<Vec<(u64, u64)>>
    for Pairs<M>
{
    fn from(pairs: Vec<(u64, u64)>) -> Self {
        Self(pairs.into_iter().collect())
    }
}

impl<M: Clone + FromIterator<(u64, u64)> + IntoIterator<Item = (u64, u64)>> From<Pairs<M>>
    for Vec<(u64, u64)>
{
    fn from(pairs: Pairs<M>) -> Self {
        pairs.0.into_iter().collect()
    }
}

/// Returns a map whose order changes in a decoding, because its capacity does.
fn create_fixed_hasher_pairs() -> Pairs<HashMap<u64, u64, BuildHasherDefault<DefaultHasher>>> {
    let mut map = HashMap::with_capacity_and_hasher(1000, Default::default());
    map.extend((0..20).map(|key| (key, key)));
    Pairs(map)
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct Register<T>(T);

impl<T: Value + Clone + Send + 'static> TypedStateMachine for Register<T> {
    const NAME: &'static str = "test";

    type Request = T;
    type Reply = T;
    type Query = ();
    type Answer = T;

    fn apply_request(&mut self, _: &ApplyContext, value: T) -> T {
        std::mem::replace(&mut self.0, value)
    }

    fn answer_query(&self, (): ()) -> T {
        self.0.clone()
    }
}

/// Returns whether `value` is accepted as a state, a request and a reply, which must agree.
fn is_transferable<T: Value + Clone + Send + 'static>(value: T) -> bool {
    let mut state = Register(value.clone());
    let initial = Checkpoint::new(Arc::new(MemoryChunkStore::default()));
    let mut writer = CheckpointWriter::new(&initial);
    let is_saved = state.capture().write_to(&mut writer).is_ok();
    let request = encode_input(&value);
    assert_eq!(request.is_ok(), is_saved);
    if let Ok(request) = request {
        state.get_request_validator().unwrap()(&request, 1).unwrap();
        let context = ApplyContext::new(Default::default(), Default::default());
        decode_output::<T>(&state.apply(&context, &request)).unwrap();
        state.restore(&writer.finish_checkpoint().unwrap().0).unwrap();
        assert_eq!(state.0 == value, value.clone() == value);
    }
    is_saved
}

#[test]
fn pairs_of_a_hash_map_with_a_fixed_hasher_are_checkpointed() {
    assert!(is_transferable(create_fixed_hasher_pairs()));
}

#[test]
fn unordered_request_with_the_old_suffix_replays() {
    let mut request = encode_input(&create_fixed_hasher_pairs()).unwrap();
    *request.iter_mut().rfind(|byte| **byte == b'3').unwrap() = b'2';
    assert_eq!(decode_input(&request), Ok(create_fixed_hasher_pairs()));
}

#[test]
fn small_flattened_map_with_a_fixed_hasher_is_accepted() {
    for key_count in 0..8 {
        let mut labels =
            HashMap::with_capacity_and_hasher(1000, BuildHasherDefault::<DefaultHasher>::new());
        labels.extend(create_entries::<Vec<_>>(&"abcdefgh"[..key_count]));
        assert!(is_transferable(Order { hops: (), labels }));
    }
}

#[test]
fn difference_that_no_serializer_observes_is_refused() {
    #[derive(Clone, PartialEq, Serialize, Deserialize)]
    struct Account {
        #[serde(skip)]
        balance: u64,
    }
    assert!(!is_transferable(Account { balance: 1 }));
    assert!(is_transferable(Account { balance: 0 }));
    for format in [FIRST_FORMAT, CURRENT_FORMAT] {
        assert!(write_checkpoint(&Account { balance: 1 }, format).is_err());
        assert!(write_checkpoint(&[Either::<u64, u64>::Second(1)], format).is_err());
        write_checkpoint(&Account { balance: 0 }, format).unwrap();
    }
    assert!(!is_transferable([Either::<u64, u64>::Second(1)]));
    assert!(is_transferable([Either::<u64, u64>::First(1)]));
}

#[test]
fn input_with_a_nan_is_refused() {
    let error = encode_input(&(f64::NAN, Either::<u64, u64>::Second(5))).unwrap_err();
    assert!(error.message.contains("NaN"), "{error}");
    assert!(is_transferable((f64::INFINITY, -0.0_f32, Either::<u64, u64>::First(5))));
}

/// Returns what a client decodes if a replica answers with `value`.
fn transfer_answer<T: Value + Clone + Send + 'static>(value: T) -> Option<T> {
    decode_output(&Register(value).read(&encode_input(&()).unwrap())).ok()
}

/// Returns whether `value` is accepted as a state and as a reply, which must agree.
fn is_storable<T: Value + Clone + Send + 'static>(value: T) -> bool {
    let checkpoint = write_checkpoint(&value, CURRENT_FORMAT);
    let expected = encode_value(&value, Vec::new()).unwrap();
    let logged_request = [&expected[..], b"\xffvsr3\xc0\x9e\xfe"].concat();
    let context = ApplyContext::new(Default::default(), Default::default());
    let reply = decode_output::<T>(&Register(value).apply(&context, &logged_request));
    assert_eq!(reply.is_ok(), checkpoint.is_ok());
    let Ok(checkpoint) = checkpoint else { return false };
    for restored in [checkpoint.read_value().unwrap(), reply.unwrap()] {
        assert_eq!(encode_value(&restored, Vec::new()).unwrap(), expected);
    }
    true
}

#[test]
fn stored_value_with_a_nan_is_compared_by_its_serialization() {
    #[track_caller]
    fn assert_is_only_an_answer<T: Value + Clone + Send + 'static>(value: T) {
        let answer = transfer_answer(value.clone()).unwrap();
        assert_eq!(
            encode_value(&answer, Vec::new()).unwrap(),
            encode_value(&value, Vec::new()).unwrap()
        );
        assert!(write_checkpoint(&value, CURRENT_FORMAT).is_err());
    }
    assert_is_only_an_answer((f64::NAN, SortedQueue(create_entries("ab"))));
    let order = Order { hops: f32::NAN, labels: create_entries::<BTreeMap<_, _>>("ab") };
    assert_is_only_an_answer(order);
    assert!(!is_storable((f64::NAN, SortedQueue(create_entries("ba")))));
    assert!(!is_storable((f64::NAN, Either::<u32, u64>::Second(1))));
    let result = write_checkpoint(&(f64::NAN, SortedQueue(create_entries("ba"))), CURRENT_FORMAT);
    assert!(result.is_err_and(|error| error.to_string().contains("total_cmp")));
}

#[test]
fn state_with_a_nan_is_refused_if_it_may_have_data_that_is_not_serialized() {
    #[derive(Clone, PartialEq, Serialize, Deserialize)]
    struct Skipping(u64, #[serde(skip)] u64);
    /// It has the same size without its skipped field.
    #[derive(Clone, PartialEq, Serialize, Deserialize)]
    struct Padded {
        total: u64,
        count: u8,
        #[serde(skip)]
        is_closed: bool,
    }
    #[derive(Clone, PartialEq, Serialize, Deserialize)]
    #[serde(transparent)]
    struct Transparent(Vec<Terms<u64>>, #[serde(skip)] u64);
    #[derive(Clone, PartialEq, Serialize, Deserialize)]
    enum Variant {
        Unit(#[serde(skip)] u64),
        Tuple(u64, #[serde(skip)] u64),
    }
    #[derive(Clone, PartialEq, Serialize, Deserialize)]
    struct Rounded(#[serde(serialize_with = "serialize_rounded")] u64);
    fn serialize_rounded<S: Serializer>(cents: &u64, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_u64(cents / 100 * 100)
    }
    #[derive(Clone, PartialEq, Deserialize)]
    struct Computed(u64);
    impl Serialize for Computed {
        fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
            serializer.serialize_newtype_struct("Computed", &(self.0 / 100 * 100))
        }
    }
    #[track_caller]
    fn assert_all_refused<T: Value + Clone>(lossy: T) {
        for format in [FIRST_FORMAT, CURRENT_FORMAT] {
            for result in [
                write_checkpoint(&(f64::NAN, lossy.clone()), format),
                write_checkpoint(&Terms { limit: (vec![Some(lossy.clone())], f32::NAN) }, format),
                write_checkpoint(
                    &BTreeMap::from([(1, (f64::NAN, Box::new(lossy.clone())))]),
                    format,
                ),
                write_checkpoint(&Ok::<_, ()>((f64::NAN, [lossy.clone()])), format),
            ] {
                let message = result.err().expect("the checkpoint loses data").to_string();
                assert!(message.contains("may have data that it does not serialize"), "{message}");
            }
        }
    }
    assert_all_refused(Skipping(1, 500));
    assert_all_refused(Padded { total: 1, count: 2, is_closed: true });
    assert_all_refused(Either::<u64, u64>::Second(5));
    assert_all_refused(Transparent(Vec::new(), 500));
    assert_all_refused(Variant::Unit(500));
    assert_all_refused(Variant::Tuple(1, 500));
    assert_all_refused(Rounded(150));
    assert_all_refused(Computed(150));

    let mut exhausted_range = 1..=1_u64;
    exhausted_range.next();
    assert_all_refused(exhausted_range);
    let address = SocketAddrV6::new(Ipv6Addr::LOCALHOST, 1, 7, 0);
    assert_all_refused(address);
    assert_all_refused(SocketAddr::V6(address));
}

#[test]
fn state_with_a_nan_is_stored_if_all_of_it_is_serialized() {
    #[derive(Clone, PartialEq, Serialize, Deserialize)]
    struct Statistics {
        mean: f64,
        counts: (u32, bool),
        name: Option<String>,
    }
    #[derive(Clone, PartialEq, Serialize, Deserialize)]
    struct Pair(Box<Statistics>, Result<Statistics, u8>);
    let statistics = Statistics { mean: f64::NAN, counts: (1, true), name: None };
    let pair = Pair(Box::new(statistics.clone()), Ok(statistics.clone()));
    assert!(is_storable(BTreeMap::from([(1_u8, vec![f32::NAN])])));
    assert!(is_storable(statistics));
    assert!(is_storable(Terms { limit: BTreeMap::from([(1_u8, vec![Some(pair), None])]) }));
    assert!(is_storable((f64::NAN, Duration::MAX, UNIX_EPOCH, 0..1, IpAddr::from([1; 4]))));
    assert!(is_storable((
        f64::NAN,
        NonZeroU8::MAX,
        Wrapping(1),
        Cow::from("a"),
        HashSet::from([1])
    )));
}

#[test]
fn restore_refuses_a_state_that_the_next_checkpoint_would_refuse() {
    #[derive(Clone, PartialEq, Serialize, Deserialize)]
    struct Padded(f64, u32);
    // Release 0.2.0 wrote these bytes for a `Padded`.
    let checkpoint = write_checkpoint(&(f64::NAN, 1_u32), CURRENT_FORMAT).unwrap();
    let error = Register(Padded(0.0, 0)).restore(&checkpoint).unwrap_err();
    assert!(error.to_string().contains("total_cmp"), "{error}");
    Register((0.0, 0_u32)).restore(&checkpoint).unwrap();
    let checkpoint = write_checkpoint(&(1.0, 1_u32), CURRENT_FORMAT).unwrap();
    Register(Padded(0.0, 0)).restore(&checkpoint).unwrap();
}

#[test]
fn answer_may_have_a_nan_beside_the_iterator_of_a_map_with_a_fixed_hasher() {
    #[derive(Clone, Debug, PartialEq, Deserialize)]
    #[serde(from = "Vec<(u64, u64)>")]
    struct Pairs<const HAS_ADAPTER: bool>(HashMap<u64, u64, BuildHasherDefault<DefaultHasher>>);
    impl<const HAS_ADAPTER: bool> From<Vec<(u64, u64)>> for Pairs<HAS_ADAPTER> {
        fn from(pairs: Vec<(u64, u64)>) -> Self {
            Self(pairs.into_iter().collect())
        }
    }
    impl<const HAS_ADAPTER: bool> Serialize for Pairs<HAS_ADAPTER> {
        fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
            match HAS_ADAPTER {
                true => serializer.collect_seq(self.0.iter().map(|(&key, &value)| (key, value))),
                false => serializer.collect_seq(self.0.iter()),
            }
        }
    }
    fn check_pairs<const HAS_ADAPTER: bool>() {
        // The decoded map has a lower capacity, and so another order.
        let mut pairs = Pairs::<HAS_ADAPTER>((0..300).map(|key| (key, key)).collect());
        pairs.0.retain(|&key, _| key < 50);
        let (_, restored) = transfer_answer((f64::NAN, pairs.clone())).unwrap();
        assert_eq!(restored, pairs);
        assert!(restored.0.keys().ne(pairs.0.keys()));
        assert!(write_checkpoint(&(f64::NAN, pairs.clone()), CURRENT_FORMAT).is_err());

        assert!(transfer_answer((f64::NAN, pairs, SortedQueue(create_entries("ba")))).is_none());
    }
    check_pairs::<false>();
    check_pairs::<true>();
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct Order<H, L> {
    hops: H,
    #[serde(flatten)]
    labels: L,
}

/// A list that is written as a map, and sorted by its `Deserialize`.
#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(from = "BTreeMap<String, u64>")]
struct SortedQueue(Vec<(String, u64)>);

impl From<BTreeMap<String, u64>> for SortedQueue {
    fn from(entries: BTreeMap<String, u64>) -> Self {
        Self(entries.into_iter().collect())
    }
}

impl Serialize for SortedQueue {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_map(self.0.iter().cloned())
    }
}

fn create_entries<T: FromIterator<(String, u64)>>(keys: &str) -> T {
    keys.chars().map(|key| (key.to_string(), 0)).collect()
}

#[test]
fn hidden_hash_map_does_not_exempt_a_stored_list_from_the_order_check() {
    type Labels = HashMap<String, u64>;
    type Hashed = Pairs<HashMap<u64, u64>>;
    type Sorted = Pairs<BTreeMap<u64, u64>>;
    let labels: Labels = create_entries("abcdefgh");
    let hashed: Hashed = Pairs((0..20).map(|key| (key, key)).collect());
    let list = vec![(3, 0), (1, 0), (2, 0)];

    let stored = Order { hops: list.clone(), labels };
    assert_refused::<Order<BTreeSet<(u64, u64)>, Labels>>(stored.clone(), "order");
    assert_refused::<Order<Sorted, Labels>>(stored, "order");
    assert_refused::<(Hashed, Sorted)>((hashed.clone(), list.clone()), "order");
    assert_eq!(convert_value((hashed.clone(), list.clone())), Ok((hashed, list)));
}

#[test]
fn hidden_hash_map_does_not_exempt_a_sent_list_from_the_order_check() {
    for label_keys in ["ab", "abc", "abcd", "abcdefgh"].repeat(50) {
        for (hop_keys, is_valid) in [("cab", false), ("abc", true)] {
            let labels: HashMap<_, _> = create_entries(label_keys);
            let order = Order { hops: SortedQueue(create_entries(hop_keys)), labels };
            assert_eq!(encode_input(&order).is_ok(), is_valid, "{order:?}");
            assert_eq!(write_checkpoint(&order, CURRENT_FORMAT).is_ok(), is_valid, "{order:?}");
        }
    }
}

#[test]
fn flattened_list_that_is_decoded_in_sorted_order_is_not_encoded() {
    for (keys, is_valid) in [("ba", false), ("cab", false), ("abc", true)] {
        let labels = SortedQueue(create_entries(keys));
        assert_eq!(encode_input(&Tagged::Account(labels.clone())).is_ok(), is_valid, "{keys}");
        assert_eq!(encode_input(&Order { hops: (), labels }).is_ok(), is_valid, "{keys}");
    }
}

#[test]
fn reordered_reply_of_the_second_format_replays_without_an_error() {
    #[derive(Clone, PartialEq, Serialize, Deserialize)]
    struct QueueService;
    impl TypedStateMachine for QueueService {
        const NAME: &'static str = "test";

        type Request = ();
        type Reply = SortedQueue;
        type Query = ();
        type Answer = ();

        fn apply_request(&mut self, _: &ApplyContext, (): ()) -> SortedQueue {
            SortedQueue(create_entries("ba"))
        }

        fn answer_query(&self, (): ()) {}
    }
    let context = ApplyContext::new(Default::default(), Default::default());
    let expected = encode_value(&SortedQueue(create_entries("ba")), vec![3]).unwrap();
    assert_eq!(QueueService.apply(&context, &encode_old_input(())), expected);
    assert_ne!(QueueService.apply(&context, &encode_input(&()).unwrap()), expected);
}

#[test]
fn request_of_the_second_format_is_not_converted_after_a_change_of_its_type() {
    let request = encode_old_input(vec![2_u64, 1, 2]);
    assert_eq!(decode_input(&request), Ok(vec![2_u64, 1, 2]));
    assert!(decode_input::<BTreeSet<u64>>(&request).is_err());
    let validate_replay = Register(BTreeSet::<u64>::new()).get_replay_validator().unwrap();
    assert!(validate_replay(&request, 1).unwrap_err().contains("HAS_UNCHANGED_TYPES"));
    assert_eq!(decode_unchanged_input(&request), Ok(BTreeSet::from([1_u64, 2])));
}

#[test]
fn flattened_map_of_the_second_format_requires_an_unchanged_type() {
    type Request = Vec<Terms<Order<u64, BTreeMap<String, u64>>>>;
    for label_keys in ["", "ab"] {
        // The second format wrote the fields of such a struct as entries.
        let mut limit: BTreeMap<_, _> = create_entries(label_keys);
        limit.insert("hops".to_owned(), 5);
        let request = encode_old_input(vec![Terms { limit }]);
        assert_eq!(decode_input::<Request>(&request).is_ok(), label_keys.is_empty());
        let expected = Order { hops: 5, labels: create_entries(label_keys) };
        assert_eq!(
            decode_unchanged_input::<Request>(&request),
            Ok(vec![Terms { limit: expected }])
        );
    }
}

#[test]
fn new_input_of_the_second_format_is_refused() {
    assert!(!is_accepted(&encode_old_input(Filter::OneOf(Vec::new()))));
}

#[test]
fn deep_state_with_a_hidden_hash_map_is_compared_without_a_stack_overflow() {
    #[derive(PartialEq, Serialize, Deserialize)]
    struct Revision {
        parent: Option<Box<Self>>,
    }
    let thread = std::thread::Builder::new().stack_size(STATE_STACK_BYTES).spawn(|| {
        let add_revision = |parent, _| Revision { parent: Some(Box::new(parent)) };
        let hops = (0..120_000).fold(Revision { parent: None }, add_revision);
        let state = Order { hops, labels: create_entries::<HashMap<_, _>>("abcdefgh") };
        write_checkpoint(&state, CURRENT_FORMAT).unwrap();
    });
    thread.unwrap().join().unwrap();
}
