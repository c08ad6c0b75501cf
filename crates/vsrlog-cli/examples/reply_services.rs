//! Services for the reproductions that compare replies. `SERVICE` selects the service.
//!
//! Client commands: `submit JSON...`, `read JSON REPLICA`, `checkpoint`, `pipeline SIZE...` and `load COUNT`.
//! Every other command line goes to `vsrlog_cli::run_server`.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::hash::{BuildHasher, DefaultHasher, Hasher, RandomState};
use std::process::ExitCode;

use serde::{Deserialize, Serialize};
use vsrlog::{ApplyContext, Client, Config, ReplicaId, TypedClient, TypedStateMachine, Wait};
use vsrlog::{Checkpoint, CheckpointError, CheckpointWriter, Snapshot, StateMachine};

/// Counts requests, and replies with as many bytes as each asks for. Its snapshot writes a value only with `VALUE`.
#[derive(Default)]
struct ChunkCounter(u64);

impl StateMachine for ChunkCounter {
    fn get_name() -> &'static str {
        "chunk-counter"
    }

    fn apply(&mut self, _: &ApplyContext, request: &[u8]) -> Vec<u8> {
        self.0 += 1;
        vec![b'x'; String::from_utf8_lossy(request).parse().unwrap_or(0)]
    }

    fn read(&self, _: &[u8]) -> Vec<u8> {
        self.0.to_string().into_bytes()
    }

    fn capture(&mut self) -> Box<dyn Snapshot> {
        let count = self.0;
        Box::new(move |writer: &mut CheckpointWriter<'_>| {
            if std::env::var("VALUE").is_ok() {
                writer.write_value(&count)?;
            }
            writer.write_chunk(0, &count.to_le_bytes())
        })
    }

    fn restore(&mut self, checkpoint: &Checkpoint) -> Result<(), CheckpointError> {
        let bytes = checkpoint.read_chunk(0)?;
        self.0 = u64::from_le_bytes(bytes[..].try_into().expect("chunk 0 has 8 bytes"));
        Ok(())
    }
}

/// Defines a wrapper of `$inner` that is serialized as a list in its iteration order.
macro_rules! define_listed {
    ($name:ident, $inner:ty, $element:ty, $list:literal) => {
        #[derive(Clone, PartialEq, Serialize, Deserialize)]
        #[serde(from = $list, into = $list)]
        struct $name($inner);

        impl From<Vec<$element>> for $name {
            fn from(list: Vec<$element>) -> Self {
                Self(list.into_iter().collect())
            }
        }

        impl From<$name> for Vec<$element> {
            fn from(listed: $name) -> Self {
                listed.0.into_iter().collect()
            }
        }
    };
}

define_listed!(ListedSet, HashSet<u64>, u64, "Vec<u64>");
define_listed!(ListedMap, HashMap<u64, u64>, (u64, u64), "Vec<(u64, u64)>");
define_listed!(ListedTree, BTreeMap<u64, u64>, (u64, u64), "Vec<(u64, u64)>");
define_listed!(ListedRoles, HashSet<Role>, Role, "Vec<Role>");

#[derive(Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
enum Role {
    Reader,
    Writer,
    Owner { id: u64 },
}

/// A multiset that is serialized as a list with repeated elements.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
#[serde(from = "Vec<u64>", into = "Vec<u64>")]
struct Multiset(HashMap<u64, usize>);

impl From<Vec<u64>> for Multiset {
    fn from(list: Vec<u64>) -> Self {
        let mut counts = HashMap::new();
        list.into_iter().for_each(|item| *counts.entry(item).or_default() += 1);
        Self(counts)
    }
}

impl From<Multiset> for Vec<u64> {
    fn from(set: Multiset) -> Self {
        set.0.into_iter().flat_map(|(item, count)| std::iter::repeat_n(item, count)).collect()
    }
}

mod as_list {
    use super::*;

    pub(crate) fn serialize<S: serde::Serializer>(
        map: &HashMap<u64, u64>,
        serializer: S,
    ) -> Result<S::Ok, S::Error> {
        serializer.collect_seq(map)
    }

    pub(crate) fn deserialize<'a, D: serde::Deserializer<'a>>(
        deserializer: D,
    ) -> Result<HashMap<u64, u64>, D::Error> {
        Ok(Vec::<(u64, u64)>::deserialize(deserializer)?.into_iter().collect())
    }
}

/// Its constructor requires ascending bounds.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
#[serde(from = "(u64, u64)")]
struct Interval(u64, u64);

impl From<(u64, u64)> for Interval {
    fn from((start, end): (u64, u64)) -> Self {
        assert!(start <= end, "start={start} is above end={end}");
        Self(start, end)
    }
}

/// Like the `RandomState` of `ahash`, it has a random seed unless it is given one.
#[derive(Clone)]
struct SeededState(u64);

impl Default for SeededState {
    fn default() -> Self {
        Self(RandomState::new().hash_one(0))
    }
}

impl BuildHasher for SeededState {
    type Hasher = DefaultHasher;

    fn build_hasher(&self) -> DefaultHasher {
        let mut hasher = DefaultHasher::new();
        hasher.write_u64(self.0);
        hasher
    }
}

define_listed!(SeededSet, HashSet<u64, SeededState>, u64, "Vec<u64>");

/// Scores that are serialized in descending order. Equal ones have the order of the map.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
#[serde(from = "Vec<(u64, u64)>", into = "Vec<(u64, u64)>")]
struct Ranking(HashMap<u64, u64>);

impl From<Vec<(u64, u64)>> for Ranking {
    fn from(list: Vec<(u64, u64)>) -> Self {
        Self(list.into_iter().collect())
    }
}

impl From<Ranking> for Vec<(u64, u64)> {
    fn from(ranking: Ranking) -> Self {
        let mut list = Vec::from_iter(ranking.0);
        list.sort_by_key(|&(_, score)| std::cmp::Reverse(score));
        list
    }
}

/// Its constructor requires ascending ids.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
#[serde(from = "Vec<u64>")]
struct SortedIds(Vec<u64>);

impl From<Vec<u64>> for SortedIds {
    fn from(ids: Vec<u64>) -> Self {
        assert!(ids.is_sorted(), "ids={ids:?} is not sorted");
        Self(ids)
    }
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct Row {
    name: String,
    values: Vec<u64>,
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct Flattened {
    #[serde(flatten)]
    entries: HashMap<String, ListedTree>,
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
enum Shape {
    Set(ListedSet),
    SetAndQueue { set: ListedSet, queue: Vec<u64> },
    SetAndNan { set: ListedSet, mean: f64 },
    MapAndTree { map: ListedMap, tree: ListedTree },
    Roles(ListedRoles),
    Multiset(Multiset),
    With(#[serde(with = "as_list")] HashMap<u64, u64>),
    Interval(Interval),
    RowsAndTree { rows: Vec<Row>, tree: ListedTree },
    Rows(Vec<Row>),
    TreeAndHashed { tree: ListedTree, set: HashSet<(u64, u64)>, map: HashMap<u64, ListedTree> },
    Flattened(Flattened),
    Sets(Vec<ListedSet>),
    Seeded(SeededSet),
    Ranking(Ranking),
    Sorted(SortedIds),
}

/// Counts requests, and replies with the [`Shape`] that each names.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
struct Shapes(u64);

impl TypedStateMachine for Shapes {
    const NAME: &'static str = "shapes";
    /// The name of a shape, and its size.
    type Request = (String, u64);
    type Reply = Shape;
    type Query = ();
    type Answer = u64;

    fn apply_request(&mut self, _: &ApplyContext, (name, size): (String, u64)) -> Shape {
        self.0 += 1;
        let create_set = |size| ListedSet((0..size).collect());
        let iter_pairs = |size| (0..size).map(|key| (key, key + 100));
        let create_tree = |size| ListedTree(iter_pairs(size).collect());
        let create_rows =
            || (0..size).map(|id| Row { name: id.to_string(), values: vec![id, 1] }).collect();
        match name.as_str() {
            "set" => Shape::Set(create_set(size)),
            "set_and_queue" => Shape::SetAndQueue { set: create_set(size), queue: vec![1, 2, 3] },
            "set_and_nan" => Shape::SetAndNan { set: create_set(size), mean: f64::NAN },
            "map_and_tree" => Shape::MapAndTree {
                map: ListedMap(iter_pairs(2).collect()),
                tree: create_tree(size),
            },
            "roles" => Shape::Roles(ListedRoles(
                [Role::Reader, Role::Writer, Role::Owner { id: size }].into(),
            )),
            "multiset" => Shape::Multiset(Vec::from_iter((0..size).map(|index| index % 2)).into()),
            "with" => Shape::With(iter_pairs(size).collect()),
            "interval" => Shape::Interval(Interval(0, size)),
            "rows_and_tree" => Shape::RowsAndTree { rows: create_rows(), tree: create_tree(2) },
            "tree_and_hashed" => Shape::TreeAndHashed {
                tree: create_tree(size),
                set: iter_pairs(size).collect(),
                map: (0..size).map(|key| (key, create_tree(3))).collect(),
            },
            "flattened" => Shape::Flattened(Flattened {
                entries: (0..size).map(|key| (key.to_string(), create_tree(3))).collect(),
            }),
            "sets" => Shape::Sets((0..size).map(create_set).collect()),
            "seeded" => {
                let mut set = HashSet::with_hasher(SeededState(1));
                set.extend(0..size);
                Shape::Seeded(SeededSet(set))
            }
            "ranking" => Shape::Ranking(Ranking((0..size).map(|id| (id, id.max(1))).collect())),
            "sorted" => Shape::Sorted(SortedIds((0..size).collect())),
            _ => Shape::Rows(create_rows()),
        }
    }

    fn answer_query(&self, (): ()) -> u64 {
        self.0
    }
}

fn run_client(is_typed: bool, arguments: &[String]) -> anyhow::Result<()> {
    let config = Config::load(format!("{}/cluster.toml", std::env::var("VSRLOG_CONFIG")?))?;
    let timeout_ms = std::env::var("VSRLOG_TIMEOUT_MS").map_or(Ok(5000), |text| text.parse())?;
    let client = (Client::connect(&config.to_operator_config()).wait()?)
        .with_timeout(std::time::Duration::from_millis(timeout_ms));
    let typed_client = TypedClient::<Shapes>::new(client.clone());
    match arguments[0].as_str() {
        "checkpoint" => client.request_checkpoint().wait()?,
        "read" if is_typed => {
            println!(
                "{}",
                typed_client.read_from(ReplicaId(arguments[2].parse()?), &()).wait()?.value
            );
        }
        "read" => {
            let reply = client.read_from(ReplicaId(arguments[2].parse()?), Vec::new()).wait()?;
            println!("{}", String::from_utf8_lossy(&reply.body));
        }
        "submit" => {
            for text in &arguments[1..] {
                typed_client.submit(&serde_json::from_str(text)?).wait()?;
            }
        }
        "load" => {
            let request = serde_json::from_str(&arguments[1])?;
            let mut calls = std::collections::VecDeque::new();
            for _ in 0..arguments[2].parse::<u64>()? {
                calls.push_back(typed_client.submit(&request));
                if calls.len() > 500 {
                    calls.pop_front().expect("calls has over 500 elements").wait()?;
                }
            }
        }
        _ => {
            // The session stays open, and acknowledges none of these replies.
            let calls = Vec::from_iter(
                arguments[1..].iter().map(|size| client.submit(size.clone().into_bytes())),
            );
            let sizes = Vec::from_iter(
                calls.into_iter().map(|call| call.wait().map(|reply| reply.body.len())),
            );
            println!("{sizes:?}");
            std::io::stdin().read_line(&mut String::new())?;
        }
    }
    client.close().wait();
    Ok(())
}

fn main() -> ExitCode {
    let is_typed = std::env::var("SERVICE").is_ok_and(|name| name == "shapes");
    let arguments: Vec<_> = std::env::args().skip(1).collect();
    match arguments.first().map(String::as_str) {
        Some("submit" | "read" | "checkpoint" | "pipeline" | "load") => {
            run_client(is_typed, &arguments)
                .map_or_else(|error| vsrlog_cli::report_error(&error), |()| ExitCode::SUCCESS)
        }
        _ if is_typed => vsrlog_cli::run_server(Shapes::default),
        _ => vsrlog_cli::run_server(ChunkCounter::default),
    }
}
