//! Cut-through forwarding: the primary passes a large request on while it is still receiving it.
//!
//! The primary's client thread cuts the arriving body into [`RequestPart`]s, which the protocol
//! sends to the backups. When the request's `Prepare` follows on the same stream, the sender replaces
//! the entry by its header, and the receiver joins that to the parts and verifies the whole entry.
//! Both ends keep the same short list of bodies. If the lists ever differ, the `Prepare` is lost, and
//! repaired like any other. See `journal/large-request-latency.md`.

use std::collections::VecDeque;
use std::ops::RangeInclusive;
use std::sync::atomic::{AtomicU64, Ordering};

use bytes::Bytes;
use vsrlog_core::entry::{Body, ENTRY_HEADER_SIZE, Entry, EntryRange};
use vsrlog_core::message::{
    CLIENT, DecodeError, ForwardedPrepare, Header, Message, Payload, Prepare, RequestPart,
};
use zerocopy::IntoBytes;

use super::Context;

/// A smaller body arrives in one turn. A larger one would make the lists hold too much memory.
const FORWARDED_SIZES: RangeInclusive<usize> = 96 << 10..=2 << 20;
const MIN_PART_BYTES: usize = 32 << 10;
const MAX_BODY_COUNT: usize = 16;

/// Cuts the body of one arriving request into parts.
pub(super) struct RequestSplitter(RequestPart);

impl RequestSplitter {
    /// Returns `None` unless the message with `header` is worth forwarding.
    pub(super) fn new(header: &Header) -> Option<Self> {
        static NEXT_ID: AtomicU64 = AtomicU64::new(0);
        let size = header.get_body_size();
        let checksum =
            header.find_request_checksum().filter(|_| FORWARDED_SIZES.contains(&size))?;
        let id = NEXT_ID.fetch_add(1, Ordering::Relaxed);
        Some(Self(RequestPart { id, checksum, size: size as u32, offset: 0 }))
    }

    /// Returns the next part of the incomplete `body`, if enough has arrived.
    pub(super) fn split_part(&mut self, body: &[u8]) -> Option<Message> {
        let bytes = &body[self.0.offset as usize..];
        (bytes.len() >= MIN_PART_BYTES).then(|| self.create_part(Bytes::copy_from_slice(bytes)))
    }

    /// Returns the last part of the verified `body`, so a damaged request is never completed.
    pub(super) fn finish(mut self, body: &Bytes) -> Option<Message> {
        (self.0.offset > 0).then(|| self.create_part(body.slice(self.0.offset as usize..)))
    }

    fn create_part(&mut self, bytes: Bytes) -> Message {
        let (part, (epoch, view)) = (self.0, Default::default());
        self.0.offset += bytes.len() as u32;
        let payload = Payload::RequestPart(part, Body::new(bytes));
        Message { epoch, view, sender: CLIENT, receiver: CLIENT, payload }
    }
}

/// The latest bodies of one stream, each with the description of the part that is expected next.
#[derive(Default)]
pub(super) struct BodyList<T>(VecDeque<(RequestPart, T)>);

impl<T> BodyList<T> {
    /// Returns the value of the body that `part` starts or continues.
    fn record_part(
        &mut self,
        part: RequestPart,
        part_size: usize,
        create_value: impl FnOnce() -> T,
    ) -> Option<&mut T> {
        let size = part.size as usize;
        if !FORWARDED_SIZES.contains(&size) || part.offset as usize + part_size > size {
            return None;
        }
        if part.offset == 0 {
            self.0.truncate(MAX_BODY_COUNT - 1);
            self.0.push_front((part, create_value()));
        }
        let (expected, value) = self.0.iter_mut().find(|(expected, _)| *expected == part)?;
        expected.offset += part_size as u32;
        Some(value)
    }

    fn take_complete(&mut self, is_match: impl Fn(&RequestPart) -> bool) -> Option<(u64, T)> {
        let index = self.0.iter().position(|(it, _)| it.offset == it.size && is_match(it))?;
        self.0.remove(index).map(|(part, value)| (part.id, value))
    }

    /// Returns whether the latest body lacks a part.
    pub(super) fn is_awaiting_part(&self) -> bool {
        self.0.front().is_some_and(|(expected, _)| expected.offset < expected.size)
    }
}

/// The sender's list.
pub(super) type SentBodies = BodyList<()>;

impl SentBodies {
    /// Passes to `emit` the messages that stand for `message` on this stream.
    pub(super) fn elide_bodies(&mut self, message: &Message, mut emit: impl FnMut(&Message)) {
        match &message.payload {
            Payload::RequestPart(part, body) => {
                if self.record_part(*part, body.get_bytes().len(), || ()).is_some() {
                    emit(message);
                }
            }
            Payload::Prepare(prepare, entries)
                if prepare.transfer_id == 0 && !self.0.is_empty() =>
            {
                self.split_prepare(*prepare, entries, |payload| {
                    emit(&Message { payload, ..*message })
                });
            }
            _ => emit(message),
        }
    }

    fn split_prepare(
        &mut self,
        prepare: Prepare,
        entries: &EntryRange,
        mut emit: impl FnMut(Payload),
    ) {
        let mut next_op = entries.get_first_op();
        for entry in entries.iter().filter(|it| FORWARDED_SIZES.contains(&it.get_body().len())) {
            let header = entry.get_header();
            if let Some((id, ())) = self.take_complete(|it| it.checksum == header.body_checksum) {
                if let Some(preceding) = entries.slice_ops(next_op, header.op - 1) {
                    emit(Payload::Prepare(prepare, preceding));
                }
                let fields = ForwardedPrepare { commit: prepare.commit, id };
                emit(Payload::ForwardedPrepare(fields, Body::new(header.as_bytes().to_vec())));
                next_op = header.op + 1;
            }
        }
        if let Some(remaining) = entries.slice_ops(next_op, entries.get_last_op()) {
            emit(Payload::Prepare(prepare, remaining));
        }
    }
}

/// The receiver's list. Each buffer starts with room for the entry's header.
pub(super) type ReceivedBodies = BodyList<Vec<u8>>;

impl ReceivedBodies {
    /// Reverses [`SentBodies::elide_bodies`], and returns the message for the protocol if there is one.
    pub(super) fn restore_bodies(
        &mut self,
        message: Message,
        context: &Context,
    ) -> Result<Option<Message>, DecodeError> {
        match &message.payload {
            Payload::RequestPart(part, body) => {
                let allocate_buffer = || {
                    let mut buffer = context.allocate_body(ENTRY_HEADER_SIZE + part.size as usize);
                    buffer.resize(ENTRY_HEADER_SIZE, 0);
                    buffer
                };
                let bytes = body.get_bytes();
                if let Some(buffer) = self.record_part(*part, bytes.len(), allocate_buffer) {
                    buffer.extend_from_slice(bytes);
                }
                Ok(None)
            }
            &Payload::ForwardedPrepare(ForwardedPrepare { commit, id }, ref header) => {
                if header.get_bytes().len() != ENTRY_HEADER_SIZE {
                    return Err(DecodeError::InvalidField("body size"));
                }
                let Some((_, mut buffer)) = self.take_complete(|it| it.id == id) else {
                    context.counters.dropped_message_count.add(1);
                    return Ok(None);
                };
                buffer[..ENTRY_HEADER_SIZE].copy_from_slice(header.get_bytes());
                let entries = EntryRange::decode(buffer.into())?;
                entries.iter().try_for_each(Entry::validate_body)?;
                let payload = Payload::Prepare(Prepare { commit, transfer_id: 0 }, entries);
                Ok(Some(Message { payload, ..message }))
            }
            _ => Ok(Some(message)),
        }
    }
}
