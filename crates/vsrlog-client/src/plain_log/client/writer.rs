//! The exclusive writer of a plain log.
//!
//! The log enforces both of its rules: each batch carries the writer's token and a consecutive number. So a batch
//! that is lost anywhere, also before it is sent, stops the later ones that are already in flight.

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, PoisonError};

use super::reads::decode_last_position;
use super::{Append, LogClient, encode_records};
use crate::client::{ClientError, CoalescedCall, Position};
use crate::plain_log::format::{Request, WriterToken, encode_message, encode_size};
use crate::random::generate_unique_number;

/// The token, and the number and the size of a batch.
const OVERHEAD_BYTES: usize = size_of::<WriterToken>() + size_of::<u64>() + size_of::<u32>();

/// The only client that may append to a log, from [`LogClient::acquire_writer`]. Clones are the same writer.
///
/// The log holds a prefix of its appends, in the order of the calls and with no other record between them. So a
/// successful append confirms all earlier ones. Once a call has returned an error, new ones fail with
/// [`ClientError::WriterStopped`]: acquire another writer, and read the log to see where the prefix ends.
#[derive(Clone, Debug)]
pub struct LogWriter(Arc<WriterState>);

#[derive(Debug)]
struct WriterState {
    log: LogClient,
    token: WriterToken,
    append_header: Vec<u8>,
    previous_position: Option<Position>,
    /// It is held while a batch is submitted, which keeps the numbers in order.
    batch_count: Mutex<u64>,
    has_failed: Arc<AtomicBool>,
}

impl LogClient {
    /// Returns the log's only writer. From then on, every other append fails with [`ClientError::Fenced`], also one that
    /// is already in flight. That lasts until [`LogWriter::release_log`] or the next call of this method, by any client.
    pub fn acquire_writer(
        &self,
    ) -> impl Future<Output = Result<LogWriter, ClientError>> + Send + use<> {
        let (log, token) = (self.clone(), generate_unique_number().to_le_bytes());
        let call = self.submit_with_last_index(Vec::new(), move || Request::AcquireWriter(token));
        async move {
            let last = decode_last_position(&call.await?.body)?;
            let previous_position = log.last_index.convert_position(last);
            Ok(LogWriter(Arc::new(WriterState {
                log,
                token,
                append_header: encode_message(&Request::WriterAppend(token), &[]),
                previous_position,
                batch_count: Mutex::new(0),
                has_failed: Arc::default(),
            })))
        }
    }
}

impl LogWriter {
    /// Returns the [last position](LogClient::find_last_position) before this writer. A recovery replays up to there.
    pub fn get_previous_position(&self) -> Option<Position> {
        self.0.previous_position
    }

    /// Returns the size limit of a record. See [`LogClient::get_max_record_bytes`].
    pub fn get_max_record_bytes(&self) -> usize {
        self.0.log.get_max_record_bytes().saturating_sub(OVERHEAD_BYTES)
    }

    /// Like [`LogClient::append`].
    pub fn append(&self, record: impl AsRef<[u8]>) -> Append {
        self.append_batch([record])
    }

    /// Like [`LogClient::append_batch`].
    pub fn append_batch(&self, records: impl IntoIterator<Item: AsRef<[u8]>>) -> Append {
        let WriterState { log, append_header, batch_count, has_failed, .. } = &*self.0;
        if has_failed.load(Ordering::Relaxed) {
            return Append::new(CoalescedCall::from_error(ClientError::WriterStopped));
        }
        let (bytes, record_count) = encode_records(records);
        let mut batch_count = batch_count.lock().unwrap_or_else(PoisonError::into_inner);
        let parts = [&batch_count.to_le_bytes()[..], &encode_size(&bytes), &bytes];
        *batch_count += 1;
        let call = log.coalescer.submit_parts(append_header, record_count, &parts);
        Append { call, has_writer_failed: Some(Arc::clone(has_failed)), last_index: None }
    }

    /// Stops this writer after an append has failed in a binding, before it started or while it was awaited.
    #[doc(hidden)]
    pub fn record_failure(&self) {
        self.0.has_failed.store(true, Ordering::Relaxed);
    }

    /// Ends this writer after its earlier appends, and lets clients append without a writer again. Earlier writers
    /// stay fenced. It has no effect if another writer has acquired the log. Dropping a writer does not release the log.
    pub fn release_log(&self) -> impl Future<Output = Result<(), ClientError>> + Send + use<> {
        self.0.log.submit_request(Request::ReleaseWriter(self.0.token))
    }
}
