//! A state machine whose requests split, join and empty pages.

use std::collections::BTreeMap;
use std::io;
use std::path::Path;

use serde::{Deserialize, Serialize};
use vsrlog::store::{KeyValueStore, RedbStore, Stored, StoredStateMachine, Table, Transaction};
use vsrlog::testing::{Rng, Workload};
use vsrlog::{ApplyContext, CallError, Reply, decode_input, decode_output, encode_input};

const VALUES: Table<u32, String> = Table::new(0);

/// Appends `text`, `repeat_count` times, to the values of `key_count` keys from `first_key` on, or removes those.
#[derive(PartialEq, Serialize, Deserialize)]
pub(crate) struct Change {
    pub(crate) first_key: u32,
    pub(crate) key_count: u8,
    pub(crate) suffix: Option<(String, u32)>,
}

/// With an `EXTRA_KEY` above 0, it also writes that key, which no reply shows.
pub(crate) struct Map<const EXTRA_KEY: u32 = 0>;

impl<const EXTRA_KEY: u32> StoredStateMachine for Map<EXTRA_KEY> {
    const NAME: &'static str = "map";
    type Request = Change;
    type Reply = ();
    /// An inclusive range of keys.
    type Query = (u32, u32);
    /// Their keys, and the sizes of their values.
    type Answer = Vec<(u32, usize)>;

    fn open_store(directory: &Path) -> io::Result<impl KeyValueStore + 'static> {
        RedbStore::open(directory)
    }

    fn apply_request(
        transaction: &mut Transaction,
        _: &ApplyContext,
        change: Change,
    ) -> io::Result<()> {
        for key in change.first_key..change.first_key.saturating_add(change.key_count.into()) {
            if let Some((text, repeat_count)) = &change.suffix {
                let value = VALUES.find_value(transaction, &key)?.unwrap_or_default();
                let repeat_count = (*repeat_count)
                    .min((4 << 20) / (u32::from(change.key_count) * text.len() as u32).max(1));
                VALUES.set_value(
                    transaction,
                    &key,
                    &(value + &text.repeat(repeat_count as usize)),
                )?;
            } else {
                VALUES.remove_key(transaction, &key);
            }
        }
        if EXTRA_KEY > 0 {
            VALUES.set_value(transaction, &EXTRA_KEY, &String::new())?;
        }
        Ok(())
    }

    fn answer_query(
        transaction: &Transaction,
        (first, last): (u32, u32),
    ) -> io::Result<Self::Answer> {
        let entries = VALUES.iter_entries(transaction, first..=last);
        entries.map(|entry| entry.map(|(key, value)| (key, value.len()))).collect()
    }
}

/// The sizes of the values, if the results arrive in the order of the log.
#[derive(Default)]
pub(crate) struct MapWorkload(Option<BTreeMap<u32, usize>>);

impl MapWorkload {
    pub(crate) fn with_model() -> Self {
        Self(Some(BTreeMap::new()))
    }
}

impl Workload<Stored<Map>> for MapWorkload {
    fn create_request(&mut self, rng: &mut Rng) -> Vec<u8> {
        let (key_count, suffix) = match rng.u32(..300) {
            0 => (1, Some(("large".to_owned(), 250_000))),
            1..80 => (rng.u8(..), None),
            _ => (rng.u8(..30), Some((rng.alphabetic().to_string(), rng.u32(..2000)))),
        };
        encode_input(&Change { first_key: rng.u32(..1000).saturating_sub(50), key_count, suffix })
            .unwrap()
    }

    fn create_query(&mut self, rng: &mut Rng) -> Vec<u8> {
        let first = rng.u32(..1000);
        encode_input(&(first, first.saturating_add_signed(rng.i32(-5..100)))).unwrap()
    }

    fn record_reply(&mut self, request: &[u8], _: Result<Reply, CallError>) {
        let (Some(model), Ok(change)) = (&mut self.0, decode_input::<Change>(request)) else {
            return;
        };
        for key in change.first_key..change.first_key + u32::from(change.key_count) {
            match &change.suffix {
                Some((text, count)) => {
                    *model.entry(key).or_default() += text.len() * *count as usize
                }
                None => drop(model.remove(&key)),
            }
        }
    }

    fn record_answer(&mut self, query: &[u8], result: Result<Reply, CallError>) {
        let (Some(model), Ok((first, last))) = (&self.0, decode_input::<(u32, u32)>(query)) else {
            return;
        };
        let expected = model
            .range(first..)
            .take_while(|entry| *entry.0 <= last)
            .map(|(&key, &size)| (key, size));
        assert_eq!(decode_output(&result.unwrap().body), Ok(Vec::from_iter(expected)));
    }
}
