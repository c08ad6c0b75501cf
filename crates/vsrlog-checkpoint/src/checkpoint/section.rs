//! The `serde` values of a checkpoint, which are stored in parts of one chunk each.
//!
//! The keys of the parts tell their encoding: `postcard` from key 0 in the first format, and the
//! [self-describing encoding](vsrlog_value) from [`FIRST_KEY`].

use std::any::type_name;

use bytes::Bytes;
use serde::Serialize;
use serde::de::DeserializeOwned;
use vsrlog_format::format::{FIRST_FORMAT, SECOND_FORMAT, SIXTH_FORMAT};
use vsrlog_value::{
    SetEncoding, ValueError, check_verifiable, compute_typed_state_digest, decode_fields,
    decode_postcard, decode_second_format_state, decode_state, encode_value, encode_with_sets,
    remove_order_tag, verify_comparable_state, verify_state,
};

use super::MAX_CHUNK_SIZE;
use super::comparison::StateComparison;
use super::manifest::{Section, read_pinned_bytes, store_pinned_bytes};
use super::reader::Checkpoint;
use super::store::CheckpointError;
use super::writer::CheckpointWriter;

const FIRST_KEY: u128 = 1 << 32;

/// Takes a value and its encoding, and returns the bytes to store.
type Verifier<T> = fn(&T, Vec<u8>) -> Result<Vec<u8>, ValueError>;

impl CheckpointWriter<'_> {
    /// Fails if `value` cannot be read back, because the log is trimmed once a checkpoint is saved.
    #[doc(hidden)]
    pub fn write_section<T: Serialize + DeserializeOwned>(
        &mut self,
        section: Section,
        value: &T,
    ) -> Result<(), CheckpointError> {
        self.write_verified(section, value, SetEncoding::Tagged, verify_state)
    }

    /// Writes the whole state of a typed state machine, and selects its comparison.
    #[doc(hidden)]
    pub fn write_typed_state<T: Serialize + DeserializeOwned + PartialEq>(
        &mut self,
        state: &T,
    ) -> Result<(), CheckpointError> {
        self.write_comparable_value(state, SetEncoding::Sorted)?;
        self.set_comparison(StateComparison::Exact);
        if self.get_format() >= SIXTH_FORMAT
            && let Some(digest) = compute_typed_state_digest(state)
        {
            self.set_section_digest(Section::Value, digest);
        }
        Ok(())
    }

    /// Writes the state machine's value. Fails unless the restored value equals `value`.
    pub(super) fn write_comparable_value<T: Serialize + DeserializeOwned + PartialEq>(
        &mut self,
        value: &T,
        set_encoding: SetEncoding,
    ) -> Result<(), CheckpointError> {
        check_verifiable(value)
            .map_err(|error| create_type_error::<T>("cannot be saved", error))?;
        self.write_verified(Section::Value, value, set_encoding, verify_comparable_state)
    }

    fn write_verified<T: Serialize + DeserializeOwned>(
        &mut self,
        section: Section,
        value: &T,
        set_encoding: SetEncoding,
        verifier: Verifier<T>,
    ) -> Result<(), CheckpointError> {
        let bytes = encode_verified(value, self.get_format(), set_encoding, verifier)?;
        let (first_key, bytes) =
            self.encode_in_first_format(value).map_or((FIRST_KEY, bytes), |bytes| (0, bytes));
        self.manifest.entries.retain(|&(other, _), _| other != section);
        self.manifest.section_digests.remove(&section);
        for (key, part) in (first_key..).zip(bytes.chunks(MAX_CHUNK_SIZE)) {
            let id = store_pinned_bytes(&*self.get_previous().store, Bytes::copy_from_slice(part))?;
            self.manifest.entries.insert((section, key), id);
        }
        Ok(())
    }

    /// Makes replicas compare `digest` instead of the bytes of `section`, until that is written again.
    #[doc(hidden)]
    pub fn set_section_digest(&mut self, section: Section, digest: u64) {
        self.manifest.section_digests.insert(section, digest);
    }

    /// Returns `None` also for a value that release 0.1.0 could not have restored.
    fn encode_in_first_format<T: Serialize + DeserializeOwned>(
        &self,
        value: &T,
    ) -> Option<Vec<u8>> {
        let bytes =
            (self.get_format() == FIRST_FORMAT).then(|| postcard::to_stdvec(value))?.ok()?;
        let restored = decode_postcard::<T>(&bytes).ok()?;
        (encode_value(&restored, Vec::new()) == encode_value(value, Vec::new())).then_some(bytes)
    }
}

fn encode_verified<T: Serialize + DeserializeOwned>(
    value: &T,
    format: u32,
    set_encoding: SetEncoding,
    verifier: Verifier<T>,
) -> Result<Vec<u8>, CheckpointError> {
    let type_name = type_name::<T>();
    let set_encoding = if format > SECOND_FORMAT { set_encoding } else { SetEncoding::Sequence };
    let bytes = encode_with_sets(value, Vec::new(), set_encoding).map_err(|error| {
        CheckpointError::Fatal(format!("cannot serialize {type_name} for a checkpoint: {error}"))
    })?;
    let bytes = verifier(value, bytes)
        .map_err(|error| create_type_error::<T>("cannot deserialize what it serializes", error))?;
    Ok(if format > SECOND_FORMAT { bytes } else { remove_order_tag(bytes) })
}

fn create_type_error<T>(problem: &str, cause: ValueError) -> CheckpointError {
    CheckpointError::Fatal(format!(
        "{} {problem}: {cause}; no checkpoint was saved and the log is complete, so correct the type and start again",
        type_name::<T>()
    ))
}

/// The field of the executor's section that holds the format which the log had selected at the checkpoint's op.
#[derive(Default, serde::Deserialize)]
#[serde(default)]
struct ExecutorFormat {
    format: u32,
}

impl Checkpoint {
    /// Returns whether `section` is absent or encoded with `postcard`.
    #[doc(hidden)]
    pub fn has_first_format(&self, section: Section) -> bool {
        self.iter_section(section, FIRST_KEY..=u128::MAX).next().is_none()
    }

    /// A checkpoint that a test has written without an executor names no format.
    fn has_earlier_format(&self) -> Result<bool, CheckpointError> {
        let has_executor = self.iter_section(Section::Executor, 0..=u128::MAX).next().is_some();
        if !has_executor || self.has_first_format(Section::Executor) {
            return Ok(has_executor);
        }
        let bytes = self.read_section_bytes(Section::Executor)?;
        let executor: ExecutorFormat =
            decode_fields(&bytes).map_err(CheckpointError::from_cause)?;
        Ok(executor.format <= SECOND_FORMAT)
    }

    fn read_section_bytes(&self, section: Section) -> Result<Vec<u8>, CheckpointError> {
        let mut bytes = Vec::new();
        for (_, id) in self.iter_section(section, 0..=u128::MAX) {
            bytes.extend_from_slice(&read_pinned_bytes(&*self.store, id)?);
        }
        Ok(bytes)
    }

    /// Decodes the value that `section` holds.
    #[doc(hidden)]
    pub fn read_section<T: Serialize + DeserializeOwned>(
        &self,
        section: Section,
    ) -> Result<T, CheckpointError> {
        self.decode_section(section, false)
    }

    /// `is_type_unchanged` says whether `T` is the type that wrote a value of the second format.
    pub(super) fn decode_section<T: Serialize + DeserializeOwned>(
        &self,
        section: Section,
        is_type_unchanged: bool,
    ) -> Result<T, CheckpointError> {
        let bytes = self.read_section_bytes(section)?;
        let result = if self.has_first_format(section) {
            decode_postcard(&bytes)
        } else {
            match decode_state(&bytes) {
                Err(_) | Ok((_, true))
                    if section == Section::Value && self.has_earlier_format()? =>
                {
                    decode_second_format_state(&bytes, is_type_unchanged)
                }
                result => result.map(|(value, _)| value),
            }
        };
        result.map_err(|cause| {
            let type_name = type_name::<T>();
            CheckpointError::Fatal(format!("the checkpoint's value is not a {type_name}: {cause}"))
        })
    }
}

#[cfg(test)]
mod tests {
    use std::collections::{BTreeMap, BTreeSet, HashSet};
    use std::hash::{BuildHasherDefault, DefaultHasher};
    use std::sync::Arc;

    use serde::Deserialize;
    use vsrlog_format::format::CURRENT_FORMAT;

    use super::*;
    use crate::checkpoint::{ChunkId, MemoryChunkStore};

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    struct Limit {
        #[serde(skip_serializing_if = "Option::is_none")]
        maximum: Option<u8>,
        count: u8,
    }

    #[test]
    fn second_format_is_restored_in_the_order_of_its_type() {
        type Set = HashSet<u64, BuildHasherDefault<DefaultHasher>>;
        #[derive(Debug, PartialEq, Deserialize)]
        struct Accounts(Set);
        impl Serialize for Accounts {
            fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
                Vec::from_iter(&self.0).serialize(serializer)
            }
        }
        let initial = Checkpoint::new(Arc::new(MemoryChunkStore::default()));
        for format in [SECOND_FORMAT, CURRENT_FORMAT] {
            let mut writer = CheckpointWriter::new(&initial);
            writer.set_format(format);
            writer
                .write_value_with_comparison(
                    &Vec::from_iter((0..20_u64).rev()),
                    StateComparison::Exact,
                )
                .unwrap();
            let executor_state = BTreeMap::from([("format".to_owned(), format)]);
            writer.write_section(Section::Executor, &executor_state).unwrap();
            let (checkpoint, _) = writer.finish_checkpoint().unwrap();

            let expected = (format == SECOND_FORMAT).then(|| Accounts((0..20).collect()));
            assert_eq!(checkpoint.read_unchanged_value().ok(), expected);
            assert!(checkpoint.read_unchanged_value::<BTreeSet<u64>>().is_err());
            let message = checkpoint.read_value::<Accounts>().unwrap_err().to_string();
            assert_eq!(message.contains("HAS_UNCHANGED_TYPES"), expected.is_some(), "{message}");
            checkpoint.read_value::<Vec<u64>>().unwrap();
        }
    }

    fn create_checkpoint(value: &(impl Serialize + DeserializeOwned + PartialEq)) -> Checkpoint {
        let initial = Checkpoint::new(Arc::new(MemoryChunkStore::default()));
        let mut writer = CheckpointWriter::new(&initial);
        writer.set_format(CURRENT_FORMAT);
        writer.write_typed_state(value).unwrap();
        writer.finish_checkpoint().unwrap().0
    }

    #[test]
    fn unknown_field_is_refused_even_if_it_is_zero() {
        #[derive(Debug, Serialize, Deserialize)]
        struct Earlier {
            maximum: Option<u8>,
        }
        let checkpoint = create_checkpoint(&Limit { maximum: Some(7), count: 0 });
        let message = checkpoint.read_value::<Earlier>().unwrap_err().to_string();
        assert!(message.contains("the type has no field `count`"), "{message}");
    }

    #[test]
    fn digest_of_a_checkpoint_covers_the_order_of_an_index_map() {
        let [first, second] = [[1, 2], [2, 1]].map(|keys| {
            let checkpoint = create_checkpoint(&indexmap::IndexMap::from(keys.map(|key| (key, 1))));
            checkpoint.manifest.section_digests[&Section::Value]
        });
        assert_ne!(first, second);
    }

    #[test]
    fn first_format_is_written_only_for_a_value_that_it_restores() {
        let initial = Checkpoint::new(Arc::new(MemoryChunkStore::default()));
        for (maximum, expected_bytes) in [(Some(7), Some([1, 7, 3])), (None, None)] {
            let (value, mut writer) =
                (Limit { maximum, count: 3 }, CheckpointWriter::new(&initial));
            writer.set_format(FIRST_FORMAT);
            writer.write_value_with_comparison(&value, StateComparison::Exact).unwrap();
            let (checkpoint, _) = writer.finish_checkpoint().unwrap();

            let first_part = checkpoint.iter_section(Section::Value, 0..=0).next();
            assert_eq!(first_part, expected_bytes.map(|bytes| (0, ChunkId::compute(&bytes))));
            assert_eq!(checkpoint.read_value(), Ok(value));
        }
    }
}
