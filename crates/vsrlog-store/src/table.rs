//! Typed access to a range of the store's keys.

use std::any::type_name;
use std::fmt::Display;
use std::io;
use std::marker::PhantomData;
use std::ops::{Bound, RangeBounds};

use bytes::Bytes;
use serde::Serialize;
use serde::de::DeserializeOwned;
use vsrlog_value::{SetEncoding, check_verifiable, decode_value, encode_message, encode_with_sets};

use super::{Key, Transaction};

/// The ids from this one on are those of the library.
pub(super) const FIRST_LIBRARY_ID: u8 = 250;
/// The limits of [`Table::check_stored_types`]. A whole table can take hours to read.
const MAX_CHECKED_ENTRY_COUNT: usize = 1024;
const MAX_CHECKED_BYTES: usize = 1 << 20;

/// An ordered map in the store. Declare it as a constant.
///
/// A value is stored with the names of its fields, and every replica must encode the same bytes. So use `BTreeMap` and
/// `BTreeSet` in it, and write a new field only in a higher version of the state machine.
pub struct Table<K, V> {
    id: u8,
    types: PhantomData<fn() -> (K, V)>,
}

impl<K: Key, V: PartialEq + Serialize + DeserializeOwned> Table<K, V> {
    /// Creates the table with `id`, which is below 250, differs from that of every other table, and never changes.
    pub const fn new(id: u8) -> Self {
        assert!(id < FIRST_LIBRARY_ID, "the id of a table must be below 250");
        Self::with_any_id(id)
    }

    pub(super) const fn with_any_id(id: u8) -> Self {
        Self { id, types: PhantomData }
    }

    /// Returns the value of `key`.
    pub fn find_value(&self, transaction: &Transaction, key: &K) -> io::Result<Option<V>> {
        let value = transaction.find_value(&self.encode_key(key))?;
        value.map(|bytes| self.decode_value(&bytes)).transpose()
    }

    /// Adds or replaces the value of `key`. Fails if its encoding does not decode to an equal value, or if `K` and `V`
    /// cannot represent the first entries of the table.
    ///
    /// Compare floats with `total_cmp`: a value with a NaN is refused unless its layout proves that all of it is serialized.
    pub fn set_value(&self, transaction: &mut Transaction, key: &K, value: &V) -> io::Result<()> {
        if !transaction.checked_table_ids.contains(&self.id) {
            self.check_stored_types(transaction)?;
            transaction.checked_table_ids.insert(self.id);
        }
        let value = check_verifiable(value)
            .and_then(|()| encode_message(value, Vec::new()))
            .map_err(|error| self.create_error::<V>("encode", error))?;
        transaction.set_value(self.encode_key(key).into(), value);
        Ok(())
    }

    /// Decodes the first entries. A build with an incompatible type must stop before it writes, because no binary could
    /// read a table with the entries of both builds.
    fn check_stored_types(&self, transaction: &Transaction) -> io::Result<()> {
        let entries = transaction.iter_entries(vec![self.id].into(), vec![self.id + 1].into());
        let mut checked_bytes = 0;
        for entry in entries.take(MAX_CHECKED_ENTRY_COUNT) {
            let (key, value) = entry?;
            self.decode_key(&key)?;
            self.decode_value(&value)?;
            checked_bytes += key.len() + value.len();
            if checked_bytes >= MAX_CHECKED_BYTES {
                break;
            }
        }
        Ok(())
    }

    /// Like [`Self::set_value`] without its check, for the library's own types, which are known to pass it.
    pub(super) fn set_unchecked_value(
        &self,
        transaction: &mut Transaction,
        key: &K,
        value: &V,
    ) -> io::Result<()> {
        let value = encode_with_sets(value, Vec::new(), SetEncoding::Sorted)
            .map_err(|error| self.create_error::<V>("encode", error))?;
        transaction.set_value(self.encode_key(key).into(), value);
        Ok(())
    }

    /// Removes `key`, if it is present.
    pub fn remove_key(&self, transaction: &mut Transaction, key: &K) {
        transaction.remove_key(self.encode_key(key).into());
    }

    /// Returns the entry with the lowest key.
    pub fn find_first(&self, transaction: &Transaction) -> io::Result<Option<(K, V)>> {
        self.iter_entries(transaction, ..).next().transpose()
    }

    /// Iterates over the entries in `keys`, in ascending order.
    pub fn iter_entries<'a>(
        &'a self,
        transaction: &'a Transaction,
        keys: impl RangeBounds<K>,
    ) -> impl Iterator<Item = io::Result<(K, V)>> {
        let encode_successor = |key| [self.encode_key(key), vec![0]].concat();
        let start = match keys.start_bound() {
            Bound::Included(key) => self.encode_key(key),
            Bound::Excluded(key) => encode_successor(key),
            Bound::Unbounded => vec![self.id],
        };
        let end = match keys.end_bound() {
            Bound::Included(key) => encode_successor(key),
            Bound::Excluded(key) => self.encode_key(key),
            Bound::Unbounded => vec![self.id + 1],
        };
        transaction.iter_entries(start.into(), end.into()).map(|entry| {
            let (key, value) = entry?;
            Ok((self.decode_key(&key)?, self.decode_value(&value)?))
        })
    }

    fn encode_key(&self, key: &K) -> Vec<u8> {
        let mut bytes = vec![self.id];
        key.encode_key(&mut bytes);
        bytes
    }

    fn decode_key(&self, bytes: &Bytes) -> io::Result<K> {
        let mut remainder = &bytes[1..];
        (K::take_key(&mut remainder).filter(|_| remainder.is_empty()))
            .ok_or_else(|| self.create_error::<K>("decode", format_args!("the key is {bytes:?}")))
    }

    fn decode_value(&self, bytes: &[u8]) -> io::Result<V> {
        decode_value(bytes).map_err(|error| self.create_error::<V>("decode", error))
    }

    fn create_error<T>(&self, verb: &str, cause: impl Display) -> io::Error {
        let message = format!("cannot {verb} a {} of table {}: {cause}", type_name::<T>(), self.id);
        io::Error::new(io::ErrorKind::InvalidData, message)
    }
}
