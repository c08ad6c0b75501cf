//! Exchanges the records of [`ReplicaKeys`] on the hello's stream, after the hello.

use super::hello::get_hello_stream;
use crate::revocation::{KEY_RECORD_SIZE, ReplicaKeys};

#[derive(Default)]
pub(super) struct KeyExchange {
    /// All changes up to this generation are in `unsent_bytes`, or have been written.
    generation: u64,
    unsent_bytes: Vec<u8>,
    /// The start of an incomplete record.
    received_bytes: Vec<u8>,
}

impl KeyExchange {
    pub(super) fn exchange_records(
        &mut self,
        quic: &mut quinn_proto::Connection,
        keys: &ReplicaKeys,
    ) {
        if let Ok(mut chunks) = quic.recv_stream(get_hello_stream()).read(true) {
            while let Ok(Some(chunk)) = chunks.next(usize::MAX) {
                self.received_bytes.extend_from_slice(&chunk.bytes);
            }
            let _ = chunks.finalize();
        }
        if let size @ 1.. = self.received_bytes.len() / KEY_RECORD_SIZE * KEY_RECORD_SIZE {
            keys.merge_records(self.received_bytes.drain(..size).as_slice());
        }
        let generation = keys.get_generation();
        if self.unsent_bytes.is_empty() && generation != self.generation {
            self.unsent_bytes = keys.encode_records(self.generation);
            self.generation = generation;
        }
        if !self.unsent_bytes.is_empty()
            && let Ok(size) = quic.send_stream(get_hello_stream()).write(&self.unsent_bytes)
        {
            self.unsent_bytes.drain(..size);
        }
    }
}
