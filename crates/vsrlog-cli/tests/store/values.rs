//! A table stores a value only if it reads back the same one.

use std::io;
use std::marker::PhantomData;
use std::path::Path;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use vsrlog::store::{KeyValueStore, MemoryStore, Stored, StoredStateMachine, Table, Transaction};
use vsrlog::{ApplyContext, StateMachine, decode_output, encode_input};

use crate::wrapper::{create_empty_checkpoint, write_checkpoint};

trait Sample: PartialEq + Serialize + DeserializeOwned + 'static {
    fn create_sample() -> Self;
}

/// Stores the sample of `V` under the key in the request, and replies with the error.
struct Samples<V>(PhantomData<V>);

impl<V: Sample> StoredStateMachine for Samples<V> {
    const NAME: &'static str = "samples";
    type Request = u32;
    type Reply = Result<(), String>;
    type Query = ();
    type Answer = ();

    fn open_store(_: &Path) -> io::Result<impl KeyValueStore + 'static> {
        Ok(MemoryStore::default())
    }

    fn apply_request(
        transaction: &mut Transaction,
        _: &ApplyContext,
        key: u32,
    ) -> io::Result<Self::Reply> {
        let result = Table::new(0).set_value(transaction, &key, &V::create_sample());
        Ok(result.map_err(|error| error.to_string()))
    }

    fn answer_query(_: &Transaction, (): ()) -> io::Result<()> {
        Ok(())
    }
}

fn store_sample<V: Sample>(samples: &mut Stored<Samples<V>>, key: u32) -> Result<(), String> {
    let context = ApplyContext::new(Default::default(), Default::default());
    decode_output(&samples.apply(&context, &encode_input(&key).unwrap())).unwrap()
}

#[derive(PartialEq, Serialize, Deserialize)]
struct Rated<T> {
    mean: f64,
    content: T,
}

impl<T: Sample> Sample for Rated<T> {
    fn create_sample() -> Self {
        Self { mean: f64::NAN, content: T::create_sample() }
    }
}

macro_rules! define_sample {
    ($type:ty, $value:expr) => {
        impl Sample for $type {
            fn create_sample() -> Self {
                $value
            }
        }
    };
}

#[derive(PartialEq, Serialize, Deserialize)]
struct Account {
    cents: u64,
}
define_sample!(Account, Self { cents: 500 });

#[test]
fn value_with_a_nan_is_stored_only_if_all_of_it_is_serialized() {
    #[derive(PartialEq, Serialize, Deserialize)]
    struct Skipping(u64, #[serde(skip)] u64);
    define_sample!(Skipping, Self(1, 500));
    #[derive(PartialEq, Serialize, Deserialize)]
    #[serde(untagged)]
    enum Amount {
        Cents(u64),
        Dollars(u64),
    }
    define_sample!(Amount, Self::Dollars(5));

    for result in [
        store_sample::<Rated<Skipping>>(&mut Stored::default(), 1),
        store_sample::<Rated<Amount>>(&mut Stored::default(), 1),
    ] {
        assert!(result.as_ref().is_err_and(|message| message.contains("total_cmp")), "{result:?}");
    }
    store_sample::<Rated<Account>>(&mut Stored::default(), 1).unwrap();
}

/// Stores an [`Account`], and then a `V` under another key as a later build.
fn store_after_type_change<V: Sample>() -> Result<(), String> {
    let mut original = Stored::default();
    store_sample::<Account>(&mut original, 1).unwrap();
    let checkpoint = write_checkpoint(&mut original, &create_empty_checkpoint(), [None; 2]);
    let mut changed = Stored::default();
    // The check of an earlier state does not count for a restored one.
    store_sample::<V>(&mut changed, 2).unwrap();
    changed.restore(&checkpoint.unwrap()).unwrap();
    let result = store_sample(&mut changed, 2);
    assert_eq!(store_sample(&mut changed, 3), result);
    result
}

#[test]
fn build_that_cannot_read_a_table_does_not_write_to_it() {
    #[derive(PartialEq, Serialize, Deserialize)]
    struct Renamed {
        #[serde(default)]
        balance: u64,
    }
    define_sample!(Renamed, Self { balance: 1 });
    #[derive(PartialEq, Serialize, Deserialize)]
    struct Retyped {
        cents: String,
    }
    define_sample!(Retyped, Self { cents: String::new() });
    #[derive(PartialEq, Serialize, Deserialize)]
    struct Extended {
        cents: u128,
        limit: Option<u64>,
    }
    define_sample!(Extended, Self { cents: 1, limit: None });

    for result in [store_after_type_change::<Renamed>(), store_after_type_change::<Retyped>()] {
        assert!(result.as_ref().is_err_and(|message| message.contains("`cents`")), "{result:?}");
    }
    store_after_type_change::<Extended>().unwrap();
}
