//! Combines the intact entries of several logs.
//!
//! An entry's checksum covers that of its parent, so entries that form a chain are one log, whichever
//! directories hold them. Logs that diverge after a view change give several chains.

use std::ops::RangeInclusive;
use std::path::Path;

use vsrlog_checkpoint::checkpoint::CheckpointDescriptor;
use vsrlog_format::entry::{Entry, EntryHeader, EntryRange, LogHead};
use vsrlog_format::types::OpNumber;
use vsrlog_storage::{LogIterator, StorageError};

use super::{BackupError, create_storage_error};

pub(super) const APPEND_BYTES: usize = 4 << 20;

/// The log of one data directory.
pub(super) struct SourceLog<'a> {
    pub(super) path: &'a Path,
    pub(super) entries: &'a mut LogIterator,
}

impl SourceLog<'_> {
    fn read_intact_entry(&mut self) -> Result<Option<Entry>, BackupError> {
        let entry =
            self.entries.find(|result| !matches!(result, Err(StorageError::DamagedEntries(_))));
        entry.transpose().map_err(create_storage_error(self.path))
    }

    /// Reads the first entries of `ops`, up to about [`APPEND_BYTES`].
    fn read_range(&mut self, ops: RangeInclusive<OpNumber>) -> Result<EntryRange, BackupError> {
        let (mut range, mut size) = (Vec::new(), 0);
        self.entries.seek_to_op(*ops.start());
        let mut entries = self.entries.take(ops.end().count_since(*ops.start()) as usize + 1);
        while size < APPEND_BYTES
            && let Some(entry) = entries.next()
        {
            let entry = entry.map_err(create_storage_error(self.path))?;
            size += entry.get_encoded_size();
            range.push(entry);
        }
        EntryRange::new(range).map_err(|_| BackupError::BrokenChain(*ops.start()))
    }
}

/// One chain of entries.
#[derive(Clone, Default)]
pub(super) struct MergedLog {
    pub(super) head: LogHead,
    /// The index of a source that has `head`, as an entry or as its checkpoint.
    pub(super) head_source_index: usize,
    /// The last op at which a source has this chain's entry and records it as committed.
    pub(super) commit: OpNumber,
    /// The checkpoints on this chain, in ascending order.
    pub(super) checkpoints: Vec<CheckpointDescriptor>,
    /// Consecutive ops, and the index of the source that has them.
    extents: Vec<(RangeInclusive<OpNumber>, usize)>,
}

impl MergedLog {
    /// Returns the chain with the highest viewstamp among those that have a checkpoint.
    /// `checkpoints` has that of each source, unless it is unusable. Each of `initial_checkpoints` counts if an entry
    /// continues it. `visit_entry` gets every intact entry, and whether its source records it as committed.
    pub(super) fn find_latest(
        sources: &mut [SourceLog],
        checkpoints: &[Option<CheckpointDescriptor>],
        initial_checkpoints: &[CheckpointDescriptor],
        mut visit_entry: impl FnMut(&Entry, bool),
    ) -> Result<Option<Self>, BackupError> {
        let mut next_entries = Vec::new();
        for source in sources.iter_mut() {
            source.entries.seek_to_op(OpNumber(1));
            next_entries.push(source.read_intact_entry()?);
        }
        let mut checkpoints = checkpoints.to_vec();
        let (mut parents, mut latest) = (Vec::<Self>::new(), None::<Self>);
        loop {
            let entry_ops = next_entries.iter().flatten().map(|entry| entry.get_header().op);
            let op = entry_ops
                .chain(checkpoints.iter().flatten().map(|checkpoint| checkpoint.head.op))
                .min();
            let mut chains = Vec::new();
            for (index, source) in sources.iter_mut().enumerate() {
                let Some(entry) =
                    next_entries[index].take_if(|entry| Some(entry.get_header().op) == op)
                else {
                    continue;
                };
                let header = entry.get_header();
                let is_committed = header.op <= source.entries.get_stored_state().commit;
                visit_entry(&entry, is_committed);
                let chain = find_or_insert_chain(&mut chains, header.to_head(), index, || {
                    Self::extend_parent(&parents, initial_checkpoints, header, index)
                });
                if is_committed {
                    chain.commit = header.op;
                }
                next_entries[index] = source.read_intact_entry()?;
            }
            for (index, checkpoint) in checkpoints.iter_mut().enumerate() {
                if let Some(checkpoint) =
                    checkpoint.take_if(|checkpoint| Some(checkpoint.head.op) == op)
                {
                    let chain =
                        find_or_insert_chain(&mut chains, checkpoint.head, index, Self::default);
                    chain.commit = checkpoint.head.op;
                    chain.checkpoints.push(checkpoint);
                    chain.checkpoints.dedup();
                }
            }
            let restorable = parents.into_iter().filter(|chain| !chain.checkpoints.is_empty());
            latest = restorable.chain(latest).max_by_key(|chain| chain.head.get_viewstamp());
            if op.is_none() {
                return Ok(latest);
            }
            parents = chains;
        }
    }

    /// Returns the op before the first entry.
    pub(super) fn get_trimmed_op(&self) -> OpNumber {
        self.extents.first().map_or(self.head.op, |(ops, _)| *ops.start() - 1)
    }

    /// Reads the chain after `trimmed_op` from the `sources` in which it was found.
    pub(super) fn read_entries(
        &self,
        sources: &mut [SourceLog],
        trimmed_op: OpNumber,
    ) -> impl Iterator<Item = Result<EntryRange, BackupError>> {
        let mut extents: Vec<_> = self.extents.iter().rev().cloned().collect();
        extents.retain(|(ops, _)| *ops.end() > trimmed_op);
        std::iter::from_fn(move || {
            let (ops, index) = extents.pop()?;
            let ops = (trimmed_op + 1).max(*ops.start())..=*ops.end();
            Some(sources[index].read_range(ops.clone()).inspect(|entries| {
                if entries.get_last_op() < *ops.end() {
                    extents.push((entries.get_last_op() + 1..=*ops.end(), index));
                }
            }))
        })
    }

    /// Adds the op of `header` to the chain of `parents` that it continues, or else to an empty one.
    fn extend_parent(
        parents: &[Self],
        initial_checkpoints: &[CheckpointDescriptor],
        header: &EntryHeader,
        source_index: usize,
    ) -> Self {
        // The first entry of a restored log has the checksum of its original parent, at another op.
        let is_parent =
            |head: LogHead| head.op + 1 == header.op && head.checksum == header.parent_checksum;
        let parent = parents.iter().find(|chain| is_parent(chain.head));
        let mut chain = parent.cloned().unwrap_or_else(|| {
            let initial = initial_checkpoints.iter().find(|checkpoint| is_parent(checkpoint.head));
            let commit = initial.map(|checkpoint| checkpoint.head.op).unwrap_or_default();
            Self { commit, checkpoints: Vec::from_iter(initial.copied()), ..Self::default() }
        });
        match chain.extents.last_mut() {
            Some((ops, index)) if *index == source_index => *ops = *ops.start()..=header.op,
            _ => chain.extents.push((header.op..=header.op, source_index)),
        }
        chain
    }
}

fn find_or_insert_chain(
    chains: &mut Vec<MergedLog>,
    head: LogHead,
    head_source_index: usize,
    create_chain: impl FnOnce() -> MergedLog,
) -> &mut MergedLog {
    let index =
        chains.iter().position(|log| log.head.checksum == head.checksum).unwrap_or_else(|| {
            chains.push(MergedLog { head, head_source_index, ..create_chain() });
            chains.len() - 1
        });
    &mut chains[index]
}
