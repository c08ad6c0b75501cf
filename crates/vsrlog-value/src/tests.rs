use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use std::fmt::Debug;
use std::net::{IpAddr, Ipv4Addr};
use std::time::Duration;

use proptest::prelude::*;
use serde::Deserialize;

use super::*;

fn encode(value: &impl Serialize) -> Vec<u8> {
    encode_value(value, Vec::new()).unwrap()
}

#[track_caller]
fn assert_round_trip<T: Serialize + DeserializeOwned + PartialEq + Debug>(value: T) {
    let bytes = encode_message(&value, Vec::new()).unwrap();
    assert_eq!(decode_value::<T>(&bytes).as_ref(), Ok(&value));
    for size in 0..bytes.len() {
        assert!(decode_value::<T>(&bytes[..size]).is_err(), "{size} bytes of {value:?}");
    }
}

#[track_caller]
fn assert_refused<T: Serialize + DeserializeOwned + Debug>(
    value: impl Serialize,
    expected_text: &str,
) {
    let message = decode_value::<T>(&encode(&value)).unwrap_err().to_string();
    assert!(message.contains(expected_text), "{message:?} lacks {expected_text:?}");
}

#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct User {
    #[serde(skip_serializing_if = "Option::is_none")]
    email: Option<String>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    tags: Vec<Level>,
    balance: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct Level(u8);

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
enum Tree {
    Leaf,
    Unit(()),
    Wrapped(Option<Option<i128>>),
    Pair(u8, u8),
    Node { children: Vec<Tree>, bytes: Vec<u8> },
}

#[test]
fn primitives_and_collections_round_trip() {
    assert_round_trip((u128::MAX, i128::MIN, i128::MAX, u64::MAX, i64::MIN, -1_i8, 0_u8));
    assert_round_trip((true, false, 'é', "text".to_owned(), (), 1.5_f32, f64::MIN_POSITIVE));
    assert_round_trip([None, Some(None), Some(Some(None)), Some(Some(Some(())))]);
    assert_round_trip(BTreeMap::from([((1, -2), BTreeSet::from([Tree::Leaf, Tree::Pair(3, 3)]))]));
    assert_round_trip(BTreeMap::from([(3_u8, 3_u8)]));
    assert_round_trip((bytes::Bytes::from_static(b"ab"), [3_u8; 32], Vec::<String>::new()));
    assert_round_trip((Duration::MAX, Ok::<u8, String>(1), 1..5));
    assert!(decode_value::<f64>(&encode(&f64::NAN)).unwrap().is_nan());
}

#[test]
fn serde_attributes_round_trip() {
    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    struct Flattened {
        #[serde(flatten)]
        user: User,
        #[serde(flatten)]
        addresses: BTreeMap<String, IpAddr>,
    }
    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    #[serde(tag = "kind")]
    enum Internal {
        Empty,
        User(User),
        Fields { tree: Tree, address: IpAddr, limit: Option<Option<u8>> },
    }
    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    #[serde(tag = "kind", content = "content")]
    enum Adjacent {
        Empty,
        Pair(u8, String),
    }
    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    #[serde(untagged)]
    enum Untagged {
        Number(i64),
        Bytes(Vec<u8>),
        Tree(Tree),
    }

    let address = IpAddr::from(Ipv4Addr::LOCALHOST);
    let user = User { email: Some("a@b".into()), tags: vec![Level(1), Level(2)], balance: 7 };
    let tree = Tree::Node { children: vec![Tree::Leaf, Tree::Pair(1, 2)], bytes: vec![1] };
    assert_round_trip([User::default(), user.clone()]);
    assert_round_trip(Flattened { user: user.clone(), addresses: [("a".into(), address)].into() });
    let fields = Internal::Fields { tree: tree.clone(), address, limit: Some(None) };
    assert_round_trip([Internal::Empty, Internal::User(user), fields]);
    assert_round_trip([Adjacent::Empty, Adjacent::Pair(1, "a".into())]);
    assert_round_trip([Untagged::Number(-1), Untagged::Bytes(vec![1]), Untagged::Tree(tree)]);
}

#[derive(Debug, PartialEq, Serialize, Deserialize)]
#[serde(untagged)]
enum Either<A, B> {
    First(A),
    Second(B),
}

#[test]
fn value_that_decodes_as_an_earlier_variant_is_an_error() {
    #[track_caller]
    fn assert_ambiguous<
        A: PartialEq + Serialize + DeserializeOwned,
        B: PartialEq + Serialize + DeserializeOwned,
    >(
        value: B,
    ) {
        let nested = BTreeMap::from([(1, vec![Some(Either::<A, B>::Second(value))])]);
        let message = encode_message(&nested, Vec::new()).unwrap_err().to_string();
        assert!(message.contains("`untagged`"), "{message}");
    }
    #[derive(PartialEq, Serialize, Deserialize)]
    struct Rank(u8);
    #[derive(PartialEq, Serialize, Deserialize)]
    struct Balance {
        balance: u64,
    }
    #[derive(PartialEq, Serialize, Deserialize)]
    #[serde(tag = "kind")]
    enum Internal {
        Amount { amount: Either<u32, u64> },
    }
    assert_ambiguous::<u32, u64>(1);
    assert_ambiguous::<i64, u64>(1);
    assert_ambiguous::<f64, u64>(1);
    assert_ambiguous::<String, char>('a');
    assert_ambiguous::<Level, Rank>(Rank(1));
    assert_ambiguous::<User, Balance>(Balance { balance: 1 });
    assert_ambiguous::<Balance, User>(User { email: Some("a@b".into()), ..User::default() });
    assert_ambiguous::<Vec<u64>, (u64, u64)>((1, 2));
    assert_ambiguous::<Vec<u64>, Vec<String>>(Vec::new());
    assert_ambiguous::<Vec<u64>, BTreeSet<u64>>([1].into());
    assert_ambiguous::<String, Tree>(Tree::Leaf);
    assert!(encode_message(&Internal::Amount { amount: Either::Second(1) }, Vec::new(),).is_err());
    assert_round_trip([Either::First(1_u32), Either::Second(u64::MAX)]);
}

#[test]
fn value_that_changes_without_buffering_is_an_error() {
    #[track_caller]
    fn assert_changed<T: PartialEq + Serialize + DeserializeOwned>(value: T) {
        let message = encode_message(&value, Vec::new()).unwrap_err().to_string();
        assert!(message.contains("decoded as another value"), "{message}");
    }
    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    struct Order {
        #[serde(default = "get_default_count", skip_serializing_if = "is_zero")]
        count: u8,
    }
    fn get_default_count() -> u8 {
        1
    }
    fn is_zero(count: &u8) -> bool {
        *count == 0
    }
    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    struct Limit {
        limit: Option<u8>,
    }
    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    struct Flattened {
        #[serde(flatten)]
        limit: Option<Limit>,
    }
    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    #[serde(from = "u8")]
    struct Percentage(u8);
    impl From<u8> for Percentage {
        fn from(value: u8) -> Self {
            Self(value.min(100))
        }
    }
    assert_changed(Order { count: 0 });
    assert_changed(Flattened { limit: None });
    assert_changed(Percentage(101));
    assert_round_trip((Order { count: 2 }, Percentage(100)));
    assert_round_trip(Flattened { limit: Some(Limit { limit: None }) });
}

#[test]
fn nested_untagged_variants_of_one_type_are_an_error() {
    assert!(encode_message(&[Either::<u64, u64>::Second(1)], Vec::new()).is_err());
}

#[test]
fn order_of_a_hashed_collection_is_no_difference() {
    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    struct Flattened {
        #[serde(flatten)]
        sets: HashMap<String, HashSet<u32>>,
    }
    let sets: HashMap<_, _> = (0..20).map(|end| (end.to_string(), (0..end).collect())).collect();
    assert_round_trip((sets.clone(), Flattened { sets }));
}

#[test]
fn fields_and_variants_are_matched_by_name() {
    #[derive(Serialize)]
    enum Original {
        Totals { debits: u32, credits: u32 },
    }
    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    enum Reordered {
        Closed,
        Totals {
            credits: u64,
            #[serde(default)]
            holds: u64,
            debits: u64,
        },
    }
    let bytes = encode(&Original::Totals { debits: 1, credits: 2 });
    assert_eq!(decode_value(&bytes), Ok(Reordered::Totals { credits: 2, holds: 0, debits: 1 }));
}

#[test]
fn incompatible_type_is_an_error() {
    #[derive(Serialize)]
    struct Renamed {
        address: Option<String>,
        balance: u64,
    }
    let renamed = Renamed { address: Some("a@b".into()), balance: 1 };
    assert_refused::<User>(renamed, "the type has no field `address`");
    assert_refused::<User>(BTreeMap::<String, u8>::new(), "missing field `balance`");
    assert_refused::<User>((None::<String>, [0_u8; 0], 1), "expected struct User");
    assert_refused::<Tree>(Ok::<u8, u8>(1), "unknown variant `Ok`");
    assert_refused::<(u32, u32)>((1, 2, 3), "more elements");
    assert_refused::<[u8; 2]>([1_u8, 2, 3], "more elements");
    assert_refused::<u8>(256, "expected u8");
    assert_refused::<u64>(-1, "expected u64");
    assert_refused::<f32>(0.1_f64, "expected f32");
    assert_refused::<f64>(u64::MAX, "expected f64");
    assert_refused::<Option<u8>>((), "expected option");
}

#[test]
fn field_that_serde_drops_from_its_buffer_is_an_error() {
    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    struct Flattened {
        #[serde(flatten)]
        user: User,
    }
    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    #[serde(tag = "kind")]
    enum Internal {
        User(User),
    }
    #[derive(Serialize)]
    struct Stored {
        #[serde(skip_serializing_if = "str::is_empty")]
        kind: &'static str,
        balance: u64,
        #[serde(skip_serializing_if = "Option::is_none")]
        address: Option<[u8; 2]>,
    }
    let create_stored = |kind, address| Stored { kind, balance: 1, address };
    assert_refused::<Flattened>(create_stored("", Some([1, 2])), "no field `address`");
    assert_refused::<Internal>(create_stored("User", Some([1, 2])), "no field `address`");
    assert!(decode_value::<Flattened>(&encode(&create_stored("", None))).is_ok());
}

#[test]
fn tuple_that_skipped_a_field_is_an_error() {
    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    struct Pair<T: Default + PartialEq>(
        #[serde(default, skip_serializing_if = "is_default")] T,
        #[serde(default)] T,
    );
    fn is_default<T: Default + PartialEq>(value: &T) -> bool {
        *value == T::default()
    }
    assert_refused::<Pair<u8>>(Pair(0_u8, 1), "a tuple of 2 fields has only 1");
    assert_refused::<Pair<u64>>(Pair(0_u64, 1), "a tuple of 2 fields has only 1");
    assert!(matches!(decode_value(&encode(&Pair(1_u8, 2))), Ok(Pair(1_u8, 2))));
}

#[test]
fn nesting_is_limited_for_input_only() {
    let nest = |child, _| Tree::Node { children: vec![child], bytes: Vec::new() };
    let tree = (0..MAX_INPUT_DEPTH).fold(Tree::Leaf, nest);
    assert_eq!(decode_state(&encode(&tree)), Ok((tree.clone(), false)));
    assert_refused::<Tree>(tree, "nested too deeply");
}

#[test]
fn byte_vector_is_encoded_and_verified_like_its_elements() {
    #[derive(PartialEq, Serialize, Deserialize)]
    #[serde(from = "BTreeSet<u8>")]
    struct Sorted(Vec<u8>);
    impl From<BTreeSet<u8>> for Sorted {
        fn from(set: BTreeSet<u8>) -> Self {
            Self(set.into_iter().collect())
        }
    }
    for size in [0, 1, 127, 128, 1000] {
        let bytes: Vec<_> = (0..=u8::MAX).cycle().take(size).collect();
        assert_eq!(encode(&bytes), encode(&Vec::from_iter(bytes.iter().copied().map(Level))));
        assert_round_trip(bytes);
    }
    // The NaN leaves the comparison to the fingerprints.
    for (bytes, is_valid) in [([1, 2], true), ([2, 1], false), ([1, 1], false)] {
        let result = encode_message(&(f32::NAN, Sorted(bytes.into())), Vec::new());
        assert_eq!(result.is_ok(), is_valid, "{bytes:?}");
    }
}

#[test]
fn encoding_is_stable() {
    let user = User { email: None, tags: vec![Level(7)], balance: 300 };
    let expected = [
        &[12, 15, 19, 4][..],
        b"tags",
        &[13, 1, 7, 19, 7],
        b"balance",
        &[4, 172, 2, 18, 15, 21, 4, 0, 18, 18],
    ];
    assert_eq!(encode(&[user, User::default()]), expected.concat());
}

fn generate_tree() -> impl Strategy<Value = Tree> {
    let leaf = prop_oneof![
        Just(Tree::Leaf),
        Just(Tree::Unit(())),
        any::<Option<Option<i128>>>().prop_map(Tree::Wrapped),
        any::<(u8, u8)>().prop_map(|(first, second)| Tree::Pair(first, second)),
    ];
    leaf.prop_recursive(4, 32, 4, |child| {
        (prop::collection::vec(child, 0..4), prop::collection::vec(0..20_u8, 0..4))
            .prop_map(|(children, bytes)| Tree::Node { children, bytes })
    })
}

proptest! {
    #[test]
    fn any_tree_round_trips(tree in generate_tree()) {
        assert_round_trip(tree);
    }

    #[test]
    fn damaged_bytes_yield_an_error_or_a_valid_value(
        tree in generate_tree(),
        index: prop::sample::Index,
        byte: u8,
    ) {
        let mut bytes = encode(&tree);
        *index.get_mut(&mut bytes) = byte;
        if let Ok(decoded) = decode_value::<Tree>(&bytes) {
            assert_round_trip(decoded);
        }
    }
}
