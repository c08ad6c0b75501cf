//! Small typed services on the public API, each in two releases. `SERVICE` selects one.
//!
//! `PROGRAM submit JSON..`, `PROGRAM read JSON [REPLICA]` and `PROGRAM checkpoint` are clients of the
//! cluster in `VSRLOG_CONFIG`; a request may be `@FILE`. Every other command line goes to `vsrlog_cli::run_server`.

use std::collections::{BTreeMap, BTreeSet};
use std::process::ExitCode;

use serde::{Deserialize, Serialize};
use vsrlog::{ApplyContext, Client, Config, ReplicaId, TypedClient, TypedStateMachine, Wait};

/// Defines a service whose query returns the whole state as JSON.
macro_rules! define_service {
    ($state:ty, $name:literal, |$this:ident, $request:ident: $request_type:ty| -> $reply:ty $body:block) => {
        impl TypedStateMachine for $state {
            const NAME: &'static str = $name;
            type Request = $request_type;
            type Reply = $reply;
            type Query = ();
            type Answer = String;

            fn apply_request(&mut self, _: &ApplyContext, $request: $request_type) -> $reply {
                let $this = self;
                $body
            }

            fn answer_query(&self, (): ()) -> String {
                serde_json::to_string(self).unwrap()
            }
        }
    };
}

/// Release 2 moves `credit_limit` into a nested struct that has a default.
macro_rules! define_moved_field {
    ($module:ident $(, $attribute:meta)?) => {
        mod $module {
            use super::*;

            #[derive(Clone, PartialEq, Serialize, Deserialize)]
            $(#[$attribute])?
            enum OldAccount {
                Customer { name: String, credit_limit: u64 },
            }

            #[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
            struct Terms {
                credit_limit: u64,
            }

            #[derive(Clone, PartialEq, Serialize, Deserialize)]
            $(#[$attribute])?
            enum NewAccount {
                Customer {
                    name: String,
                    #[serde(default)]
                    terms: Terms,
                },
            }

            #[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
            pub(crate) struct Old(Vec<OldAccount>);
            #[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
            pub(crate) struct New(Vec<NewAccount>);

            define_service!(Old, "accounts", |state, request: (String, u64)| -> () {
                state.0.push(OldAccount::Customer { name: request.0, credit_limit: request.1 })
            });
            define_service!(New, "accounts", |state, request: (String, u64)| -> () {
                let terms = Terms { credit_limit: request.1 };
                state.0.push(NewAccount::Customer { name: request.0, terms })
            });
        }
    };
}
define_moved_field!(moved_field, serde(tag = "type"));
define_moved_field!(moved_field_control);

/// Release 2 changes the type of `amount` from `u64` to `f32`.
macro_rules! define_retyped_number {
    ($module:ident $(, $attribute:meta)?) => {
        mod $module {
            use super::*;

            #[derive(Clone, PartialEq, Serialize, Deserialize)]
            $(#[$attribute])?
            enum Entry<T> {
                Payment { amount: T },
            }

            #[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
            pub(crate) struct Old(Vec<Entry<u64>>);
            #[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
            pub(crate) struct New(Vec<Entry<f32>>);

            define_service!(Old, "amounts", |state, amount: u64| -> () {
                state.0.push(Entry::Payment { amount })
            });
            define_service!(New, "amounts", |state, amount: u64| -> () {
                state.0.push(Entry::Payment { amount: amount as f32 })
            });
        }
    };
}
define_retyped_number!(retyped_number, serde(tag = "type"));
define_retyped_number!(retyped_number_control);

/// Release 2 changes the type of `amounts` from `Vec` to `BTreeSet`.
mod retyped_list {
    use super::*;

    #[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
    pub(crate) struct Old {
        amounts: Vec<u64>,
    }
    #[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
    pub(crate) struct New {
        amounts: BTreeSet<u64>,
    }

    define_service!(Old, "list", |state, amount: u64| -> () { state.amounts.push(amount) });
    define_service!(New, "list", |state, amount: u64| -> () {
        state.amounts.insert(amount);
    });
}

/// Release 2 reorders the variants of an untagged enum.
macro_rules! define_reordered_variants {
    ($module:ident $(, $attribute:meta)?) => {
        mod $module {
            use super::*;

            #[derive(Clone, PartialEq, Serialize, Deserialize)]
            $(#[$attribute])?
            pub(crate) enum OldValue {
                Integer(i64),
                Float(f64),
            }
            #[derive(Clone, PartialEq, Serialize, Deserialize)]
            $(#[$attribute])?
            pub(crate) enum NewValue {
                Float(f64),
                Integer(i64),
            }

            #[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
            pub(crate) struct Old(Vec<OldValue>);
            #[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
            pub(crate) struct New(Vec<NewValue>);

            define_service!(Old, "values", |state, value: i64| -> () {
                state.0.push(OldValue::Integer(value))
            });
            define_service!(New, "values", |state, value: i64| -> () {
                state.0.push(NewValue::Integer(value))
            });
        }
    };
}
define_reordered_variants!(reordered_variants, serde(untagged));
define_reordered_variants!(reordered_variants_control);

/// A queue of named jobs that is stored as a map, and read back through a `BTreeMap`.
mod queue {
    use super::*;

    mod as_map {
        use super::*;

        pub(super) fn serialize<S: serde::Serializer>(
            jobs: &[(String, u64)],
            serializer: S,
        ) -> Result<S::Ok, S::Error> {
            serializer.collect_map(jobs.iter().map(|(name, cost)| (name, cost)))
        }

        pub(super) fn deserialize<'de, D: serde::Deserializer<'de>>(
            deserializer: D,
        ) -> Result<Vec<(String, u64)>, D::Error> {
            Ok(BTreeMap::<String, u64>::deserialize(deserializer)?.into_iter().collect())
        }
    }

    #[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
    pub(crate) struct Queue {
        #[serde(with = "as_map")]
        jobs: Vec<(String, u64)>,
    }

    define_service!(Queue, "queue", |state, job: (String, u64)| -> () { state.jobs.push(job) });
}

/// Release 2 adds a field with a default to the state and to the reply.
mod added_field {
    use super::*;

    #[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
    pub(crate) struct Old {
        total: u64,
    }
    #[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
    pub(crate) struct New {
        total: u64,
        #[serde(default)]
        note: String,
    }

    define_service!(Old, "total", |state, amount: u64| -> Old {
        state.total += amount;
        state.clone()
    });
    define_service!(New, "total", |state, amount: u64| -> New {
        state.total += amount;
        state.clone()
    });
}

/// A key-value store whose untagged request has a field that is omitted if it is empty.
mod omitted_field {
    use super::*;

    #[derive(PartialEq, Serialize, Deserialize)]
    #[serde(untagged, deny_unknown_fields)]
    pub(crate) enum Request {
        Delete {
            key: String,
        },
        Put {
            key: String,
            #[serde(default, skip_serializing_if = "Vec::is_empty")]
            added_items: Vec<u64>,
        },
    }

    #[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
    pub(crate) struct Store(BTreeMap<String, Vec<u64>>);

    define_service!(Store, "store", |state, request: Request| -> String {
        match request {
            Request::Delete { key } => format!("deleted {:?}", state.0.remove(&key)),
            Request::Put { key, added_items } => {
                state.0.entry(key).or_default().extend(added_items);
                "stored".to_owned()
            }
        }
    });
}

/// The state is a struct with an internal tag.
mod tagged_struct {
    use super::*;

    #[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
    #[serde(tag = "type")]
    pub(crate) struct Counter {
        total: u64,
    }

    define_service!(Counter, "counter", |state, amount: u64| -> () { state.total += amount });
}

/// A table whose request is a list of cells, and whose state counts them.
mod table {
    use super::*;

    #[derive(PartialEq, Serialize, Deserialize)]
    #[serde(untagged)]
    pub(crate) enum Cell {
        Null,
        Boolean(bool),
        Text(String),
        List(Vec<Cell>),
        Object(BTreeMap<String, Cell>),
        Integer(i64),
    }

    #[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
    pub(crate) struct Table {
        cell_count: usize,
    }

    define_service!(Table, "table", |state, cells: Vec<Cell>| -> () {
        state.cell_count += cells.len()
    });
}

/// A set of names. A query counts those that match a recursive filter, and a request removes them.
mod filter {
    use super::*;

    #[derive(PartialEq, Serialize, Deserialize)]
    pub(crate) enum Filter {
        Not(Box<Filter>),
        OneOf(Vec<String>),
    }

    impl Filter {
        fn matches_name(&self, name: &String) -> bool {
            match self {
                Self::Not(filter) => !filter.matches_name(name),
                Self::OneOf(names) => names.contains(name),
            }
        }
    }

    #[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
    pub(crate) struct Names(BTreeSet<String>);

    impl TypedStateMachine for Names {
        const NAME: &'static str = "names";
        type Request = Filter;
        type Reply = ();
        type Query = Filter;
        type Answer = String;

        fn apply_request(&mut self, _: &ApplyContext, filter: Filter) {
            self.0.retain(|name| !filter.matches_name(name));
        }

        fn answer_query(&self, filter: Filter) -> String {
            self.0.iter().filter(|name| filter.matches_name(name)).count().to_string()
        }
    }
}

fn run_client<S: TypedStateMachine>(arguments: &[String]) -> anyhow::Result<()> {
    let config = Config::load(format!("{}/cluster.toml", std::env::var("VSRLOG_CONFIG")?))?;
    let client = Client::connect(&config.to_operator_config()).wait()?;
    let typed_client = TypedClient::<S>::new(client.clone());
    match arguments[0].as_str() {
        "checkpoint" => client.request_checkpoint().wait()?,
        "submit" => {
            for text in &arguments[1..] {
                let text =
                    text.strip_prefix('@').map_or(Ok(text.clone()), std::fs::read_to_string)?;
                let reply = typed_client.submit(&serde_json::from_str(&text)?).wait()?;
                println!("{}", serde_json::to_string(&reply.value)?);
            }
        }
        _ => {
            let query = serde_json::from_str(&arguments[1])?;
            let reply = match arguments.get(2) {
                Some(id) => typed_client.read_from(ReplicaId(id.parse()?), &query).wait()?,
                None => typed_client.read(&query).wait()?,
            };
            println!("{}", serde_json::to_value(&reply.value)?.as_str().unwrap_or_default());
        }
    }
    client.close().wait();
    Ok(())
}

fn run_service<S: TypedStateMachine + Default>() -> ExitCode {
    let arguments: Vec<_> = std::env::args().skip(1).collect();
    if !matches!(arguments.first().map(String::as_str), Some("submit" | "read" | "checkpoint")) {
        return vsrlog_cli::run_server(S::default);
    }
    run_client::<S>(&arguments)
        .map_or_else(|error| vsrlog_cli::report_error(&error), |()| ExitCode::SUCCESS)
}

fn main() -> ExitCode {
    macro_rules! select_service {
        ($($module:ident),*) => {
            match std::env::var("SERVICE").unwrap_or_default().as_str() {
                $(concat!(stringify!($module), "-1") => run_service::<$module::Old>(),
                  concat!(stringify!($module), "-2") => run_service::<$module::New>(),)*
                "omitted_field" => run_service::<omitted_field::Store>(),
                "tagged_struct" => run_service::<tagged_struct::Counter>(),
                "table" => run_service::<table::Table>(),
                "filter" => run_service::<filter::Names>(),
                "queue" => run_service::<queue::Queue>(),
                name => panic!("SERVICE is {name:?}, expected the name of a service"),
            }
        };
    }
    select_service!(
        moved_field,
        moved_field_control,
        retyped_number,
        retyped_number_control,
        retyped_list,
        reordered_variants,
        reordered_variants_control,
        added_field
    )
}
