//! The changes between two checkpoints.
//!
//! The size of a request's changes is unknown until it has committed, so admission cannot keep them within the memory
//! limit. A set that outgrows its share therefore spills to temporary files. That is local to a replica, and affects no
//! result and no checkpoint.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use bytes::Bytes;

use vsrlog_checkpoint::checkpoint::SpillFileFactory;

use super::page::{Change, ChangeIterator, MergedEntries, compute_successor};
use super::shared::MARKER_KEY;
use super::spill::SpilledRun;

/// The memory of a change in a map, apart from its key and value.
const CHANGE_OVERHEAD_BYTES: usize = 128;
/// This many runs of one level are merged into one of the next, which keeps their count logarithmic.
const MERGED_RUN_COUNT: usize = 4;

pub(super) fn estimate_change_memory(key: &[u8], value: Option<&[u8]>) -> usize {
    CHANGE_OVERHEAD_BYTES + key.len() + value.map_or(0, <[u8]>::len)
}

/// When and where a set of changes spills.
#[derive(Clone)]
pub(super) struct SpillPolicy {
    pub(super) max_memory_bytes: usize,
    pub(super) create_file: SpillFileFactory,
}

impl Default for SpillPolicy {
    fn default() -> Self {
        Self { max_memory_bytes: usize::MAX, create_file: Arc::new(|| Ok(Box::new(Vec::new()))) }
    }
}

/// New values, and `None` for removed keys.
#[derive(Default)]
pub(super) struct Changes {
    /// They are newer than those of `runs`.
    resident: BTreeMap<Bytes, Option<Bytes>>,
    resident_bytes: usize,
    /// The level and the content of each run. The newest is last.
    runs: Vec<(u32, SpilledRun)>,
    spilled_bytes: usize,
    /// After a failed spill, the value of `resident_bytes` at which it is tried again.
    retry_bytes: usize,
}

impl Changes {
    /// Returns the memory that the changes would take. A key counts again if it is changed after a spill.
    pub(super) fn get_total_bytes(&self) -> usize {
        self.resident_bytes + self.spilled_bytes
    }

    pub(super) fn has_spilled(&self) -> bool {
        !self.runs.is_empty()
    }

    pub(super) fn insert_change(&mut self, (key, value): Change) {
        let key_size = key.len();
        self.resident_bytes += estimate_change_memory(&key, value.as_deref());
        if let Some(previous) = self.resident.insert(key, value) {
            self.resident_bytes -= key_size + estimate_change_memory(&[], previous.as_deref());
        }
    }

    /// After an error, as on a full disk, the changes stay in memory.
    pub(super) fn spill_excess(&mut self, policy: &SpillPolicy) {
        if self.resident_bytes > policy.max_memory_bytes.max(self.retry_bytes) {
            self.retry_bytes = self.write_run(policy).map_or(2 * self.resident_bytes, |()| 0);
        }
    }

    fn write_run(&mut self, policy: &SpillPolicy) -> io::Result<()> {
        let (mut level, mut kept_count) = (0, self.runs.len());
        while let Some(index) = kept_count.checked_sub(MERGED_RUN_COUNT - 1)
            && self.runs[index].0 == level
        {
            (level, kept_count) = (level + 1, index);
        }
        let (start, end) = (Bytes::new(), Bytes::from_static(MARKER_KEY));
        let sources = self.iter_sources(&start, &end).take(1 + self.runs.len() - kept_count);
        let changes = MergedEntries::from_sources(sources)?;
        let run = SpilledRun::write_changes((policy.create_file)()?, changes)?;
        self.runs.truncate(kept_count);
        self.runs.push((level, run));
        self.resident.clear();
        self.spilled_bytes += std::mem::take(&mut self.resident_bytes);
        Ok(())
    }

    /// Returns `None` if `key` is unchanged.
    pub(super) fn find_change(&self, key: &[u8]) -> io::Result<Option<Option<Bytes>>> {
        if let Some(value) = self.resident.get(key) {
            return Ok(Some(value.clone()));
        }
        let change = self.runs.iter().rev().find_map(|(_, run)| {
            run.iter_changes(Bytes::copy_from_slice(key), compute_successor(key)).next()
        });
        Ok(change.transpose()?.map(|(_, value)| value))
    }

    /// Returns the changes from `start` on and before `end` as sorted sequences, of which the newest is first.
    pub(super) fn iter_sources<'a>(
        &'a self,
        start: &Bytes,
        end: &Bytes,
    ) -> impl Iterator<Item = ChangeIterator<'a>> {
        let resident = (self.resident.range::<Bytes, _>(start..end))
            .map(|(key, value)| Ok((key.clone(), value.clone())));
        let runs = self.runs.iter().rev().map(|(_, run)| -> ChangeIterator<'a> {
            Box::new(run.iter_changes(start.clone(), end.clone()))
        });
        std::iter::once(Box::new(resident) as ChangeIterator<'a>).chain(runs)
    }

    /// Iterates over the changes from `start` on and before `end`.
    pub(super) fn iter_range(&self, start: &Bytes, end: &Bytes) -> io::Result<MergedEntries<'_>> {
        MergedEntries::from_sources(self.iter_sources(start, end))
    }

    pub(super) fn iter_all(&self) -> io::Result<MergedEntries<'_>> {
        self.iter_range(&Bytes::new(), &Bytes::from_static(MARKER_KEY))
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicBool, Ordering};

    use super::*;
    use crate::SpillFile;

    /// While its flag is set, it fails each write and corrupts each read.
    struct FaultyFile(Vec<u8>, Arc<AtomicBool>);

    impl SpillFile for FaultyFile {
        fn append_bytes(&mut self, bytes: &[u8]) -> io::Result<()> {
            match self.1.load(Ordering::Relaxed) {
                true => Err(io::ErrorKind::StorageFull.into()),
                false => self.0.append_bytes(bytes),
            }
        }

        fn read_bytes(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
            self.0.read_bytes(offset, buffer)?;
            buffer[buffer.len() - 1] ^= u8::from(self.1.load(Ordering::Relaxed));
            Ok(())
        }
    }

    fn create_policy(max_memory_bytes: usize) -> (SpillPolicy, Arc<AtomicBool>) {
        let is_faulty = Arc::new(AtomicBool::new(false));
        let flag = Arc::clone(&is_faulty);
        let create_file: SpillFileFactory =
            Arc::new(move || Ok(Box::new(FaultyFile(Vec::new(), Arc::clone(&flag)))));
        (SpillPolicy { max_memory_bytes, create_file }, is_faulty)
    }

    #[test]
    fn spilled_changes_equal_a_map_and_respect_the_limit() {
        let (policy, mut rng) = (create_policy(30_000).0, fastrand::Rng::with_seed(1));
        let (mut changes, mut expected) = (Changes::default(), BTreeMap::new());
        let encode_key = |number: u16| Bytes::from(number.to_string());
        for step in 0..10_000 {
            let size = if step % 200 == 0 { 40_000 } else { rng.usize(..300) };
            let value = rng.bool().then(|| Bytes::from(vec![rng.u8(..); size]));
            let [key, start, end] = [(); 3].map(|()| encode_key(rng.u16(..2000)));
            expected.insert(key.clone(), value.clone());
            changes.insert_change((key, value));
            changes.spill_excess(&policy);
            assert!(changes.resident_bytes <= 30_000 && changes.runs.len() <= 12);
            assert_eq!(changes.find_change(&start).unwrap().as_ref(), expected.get(&start));
            if start < end && step % 20 == 0 {
                let actual = changes.iter_range(&start, &end).unwrap().map(Result::unwrap);
                let range = expected.range(start..end);
                assert!(actual.eq(range.map(|(key, value)| (key.clone(), value.clone()))));
            }
        }
    }

    #[test]
    fn failed_spill_loses_no_change_and_a_corrupt_block_is_an_error() {
        let ((policy, is_faulty), mut changes) = (create_policy(0), Changes::default());
        let value = Some(Bytes::from_static(b"value"));
        is_faulty.store(true, Ordering::Relaxed);
        for key in [b"a", b"b", b"c"] {
            assert!(!changes.has_spilled());
            changes.insert_change((Bytes::from_static(key), value.clone()));
            changes.spill_excess(&policy);
            assert_eq!(changes.find_change(b"a").unwrap().as_ref(), Some(&value));
            is_faulty.store(false, Ordering::Relaxed);
        }
        is_faulty.store(true, Ordering::Relaxed);
        assert_eq!(changes.find_change(b"c").unwrap_err().kind(), io::ErrorKind::InvalidData);
        assert!(changes.iter_all().is_err());
    }
}
