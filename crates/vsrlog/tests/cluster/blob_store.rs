//! A state machine that keeps its state in chunks and reads them on demand, and a model of it.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use vsrlog::{
    ApplyContext, Bytes, Checkpoint, CheckpointError, CheckpointWriter, Client, OpNumber,
    ReplicaId, Snapshot, StateMachine,
};

pub(crate) const BLOB_SIZE: usize = 64 << 10;

#[derive(Debug, Default)]
pub(crate) struct CallCounts {
    pub(crate) apply_count: AtomicU64,
    pub(crate) restore_count: AtomicU64,
}

/// A request is a key of one byte and a blob. Its reply, like that to a query for the key, is the
/// previous blob.
#[derive(Default)]
pub(crate) struct BlobStore {
    changed: BTreeMap<u8, Bytes>,
    captured: BTreeMap<u8, Bytes>,
    prefetched: Bytes,
    call_counts: Arc<CallCounts>,
}

impl BlobStore {
    pub(crate) fn new(call_counts: &Arc<CallCounts>) -> Self {
        Self { call_counts: Arc::clone(call_counts), ..Self::default() }
    }

    fn find_in_memory(&self, key: u8) -> Option<&Bytes> {
        self.changed.get(&key).or(self.captured.get(&key))
    }
}

impl StateMachine for BlobStore {
    fn get_name() -> &'static str {
        "test"
    }

    fn apply(&mut self, _context: &ApplyContext, request: &[u8]) -> Vec<u8> {
        self.call_counts.apply_count.fetch_add(1, Ordering::Relaxed);
        let previous = self.read(request);
        self.changed.insert(request[0], Bytes::copy_from_slice(&request[1..]));
        previous
    }

    fn read(&self, query: &[u8]) -> Vec<u8> {
        self.find_in_memory(query[0]).unwrap_or(&self.prefetched).to_vec()
    }

    fn capture(&mut self) -> Box<dyn Snapshot> {
        assert!(self.captured.is_empty(), "capture was called before finish_checkpoint");
        self.captured = std::mem::take(&mut self.changed);
        let blobs = self.captured.clone();
        Box::new(move |writer: &mut CheckpointWriter<'_>| {
            blobs.iter().try_for_each(|(&key, blob)| writer.write_chunk(key.into(), blob))
        })
    }

    /// Reads every blob, as a state machine with an index in memory would.
    fn restore(&mut self, checkpoint: &Checkpoint) -> Result<(), CheckpointError> {
        self.call_counts.restore_count.fetch_add(1, Ordering::Relaxed);
        *self = Self::new(&self.call_counts);
        let chunks = checkpoint.iter_chunks(0..=u128::MAX);
        checkpoint.read_ranges(&chunks.map(|(key, size)| (key, 0..size)).collect::<Vec<_>>())?;
        Ok(())
    }

    fn finish_checkpoint(&mut self) {
        self.captured.clear();
    }

    fn prefetch_request(
        &mut self,
        _context: &ApplyContext,
        request: &[u8],
        checkpoint: &Checkpoint,
    ) -> Result<(), CheckpointError> {
        self.prefetch_query(request, checkpoint)
    }

    fn prefetch_query(
        &mut self,
        query: &[u8],
        checkpoint: &Checkpoint,
    ) -> Result<(), CheckpointError> {
        let key = query[0].into();
        let is_stored = self.find_in_memory(query[0]).is_none()
            && checkpoint.iter_chunks(key..=key).next().is_some();
        self.prefetched = if is_stored { checkpoint.read_chunk(key)? } else { Bytes::new() };
        Ok(())
    }
}

/// Submits requests, and checks every reply against its own copy of the blobs.
pub(crate) struct BlobClient {
    client: Client,
    pub(crate) blobs: BTreeMap<u8, Vec<u8>>,
    pub(crate) request_count: u64,
    pub(crate) last_op: OpNumber,
}

impl BlobClient {
    pub(crate) fn new(client: Client) -> Self {
        Self { client, blobs: BTreeMap::new(), request_count: 0, last_op: OpNumber(0) }
    }

    /// Stores a blob that differs from all earlier ones under each of `keys`.
    pub(crate) async fn put_blobs(&mut self, keys: impl IntoIterator<Item = u8>) {
        for key in keys {
            self.request_count += 1;
            let blob =
                format!("blob {:>11}", self.request_count).repeat(BLOB_SIZE / 16).into_bytes();
            let reply = self.client.submit([&[key], &blob[..]].concat()).await.unwrap();
            self.last_op = reply.op;
            let expected = self.blobs.insert(key, blob).unwrap_or_default();
            assert!(reply.body == expected, "wrong previous blob of key {key} at op {}", reply.op);
        }
    }

    pub(crate) async fn assert_blobs(&self, replica: ReplicaId) {
        for (&key, expected) in &self.blobs {
            let reply = self.client.read_from(replica, vec![key]).await.unwrap();
            assert!(reply.body == expected, "wrong blob of key {key} on replica {replica}");
        }
    }
}
