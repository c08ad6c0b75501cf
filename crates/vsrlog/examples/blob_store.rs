//! A state machine that keeps its state in the chunks of a checkpoint, and only recent changes in memory.

use std::collections::BTreeMap;
use std::sync::Arc;

use vsrlog::{ApplyContext, Bytes, Checkpoint, CheckpointError, CheckpointWriter};
use vsrlog::{MAX_CHUNK_SIZE, Snapshot, StateMachine, testing};

/// A request is a 16-byte key and a blob; an empty blob deletes the key. A query is a key.
#[derive(Default)]
struct BlobStore {
    /// The changes since the last capture.
    changed: BTreeMap<u128, Bytes>,
    /// The changes that are being written.
    captured: Arc<BTreeMap<u128, Bytes>>,
    /// The checkpoint's blob for the next query.
    prefetched: Bytes,
}

fn split_key(bytes: &[u8]) -> Option<(u128, &[u8])> {
    bytes.split_first_chunk().map(|(key, blob)| (u128::from_le_bytes(*key), blob))
}

impl StateMachine for BlobStore {
    fn get_name() -> &'static str {
        "blob-store"
    }

    fn apply(&mut self, _context: &ApplyContext, request: &[u8]) -> Vec<u8> {
        match split_key(request) {
            Some((key, blob)) if blob.len() <= MAX_CHUNK_SIZE => {
                self.changed.insert(key, Bytes::copy_from_slice(blob));
                b"ok".to_vec()
            }
            _ => b"invalid request".to_vec(),
        }
    }

    fn prefetch_query(
        &mut self,
        query: &[u8],
        checkpoint: &Checkpoint,
    ) -> Result<(), CheckpointError> {
        let chunk = split_key(query).and_then(|(key, _)| checkpoint.iter_chunks(key..=key).next());
        self.prefetched = match chunk {
            Some((key, _size)) => checkpoint.read_chunk(key)?,
            None => Bytes::new(),
        };
        Ok(())
    }

    fn read(&self, query: &[u8]) -> Vec<u8> {
        let Some((key, _)) = split_key(query) else { return Vec::new() };
        self.changed.get(&key).or(self.captured.get(&key)).unwrap_or(&self.prefetched).to_vec()
    }

    fn capture(&mut self) -> Box<dyn Snapshot> {
        self.captured = Arc::new(std::mem::take(&mut self.changed));
        let changes = Arc::clone(&self.captured);
        // Runs on a background thread, while later requests are applied.
        Box::new(move |writer: &mut CheckpointWriter<'_>| {
            for (&key, blob) in changes.iter() {
                if blob.is_empty() {
                    writer.remove_chunk(key);
                } else {
                    writer.write_chunk(key, blob)?;
                }
            }
            Ok(())
        })
    }

    fn finish_checkpoint(&mut self) {
        self.captured = Arc::default();
    }

    fn restore(&mut self, _checkpoint: &Checkpoint) -> Result<(), CheckpointError> {
        *self = Self::default();
        Ok(())
    }
}

struct BlobWorkload;

impl testing::Workload<BlobStore> for BlobWorkload {
    fn create_request(&mut self, rng: &mut testing::Rng) -> Vec<u8> {
        [self.create_query(rng), vec![rng.u8(..); rng.usize(..10)]].concat()
    }

    fn create_query(&mut self, rng: &mut testing::Rng) -> Vec<u8> {
        rng.u128(..20).to_le_bytes().to_vec()
    }
}

fn main() -> Result<(), testing::ConformanceError> {
    testing::check_conformance(1, BlobStore::default, BlobWorkload)
}
