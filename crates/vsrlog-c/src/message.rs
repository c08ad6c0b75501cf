//! The input and the output of a call.

use std::pin::Pin;

use zerocopy::{FromBytes, Immutable, IntoBytes};

use crate::types::call::{Arguments, Completion, ErrorKind, Execution};
use crate::types::log::Position;

/// A call as the caller has passed it.
#[derive(Clone, Copy)]
pub(crate) struct Request<'a> {
    pub(crate) call_id: u64,
    pub(crate) arguments: Arguments,
    pub(crate) items: &'a [u8],
}

impl<'a> Request<'a> {
    /// Copies the items, because the caller need not align them.
    pub(crate) fn read_items<T: FromBytes>(&self) -> Result<Vec<T>, Output> {
        let (size, item_size) = (self.items.len(), size_of::<T>());
        if !size.is_multiple_of(item_size) {
            return Err(Output::from_invalid_request(format!(
                "the items have {size} bytes, expected a multiple of {item_size}"
            )));
        }
        let read_item = |bytes| T::read_from_bytes(bytes).expect("the chunk has the size of T");
        Ok(self.items.chunks_exact(item_size).map(read_item).collect())
    }

    pub(crate) fn read_item<T: FromBytes>(&self, name: &str) -> Result<T, Output> {
        let (size, expected_size) = (self.items.len(), size_of::<T>());
        T::read_from_bytes(self.items).map_err(|_| {
            Output::from_invalid_request(format!(
                "{name} has {size} bytes, expected {expected_size}"
            ))
        })
    }

    pub(crate) fn read_text(&self, name: &str) -> Result<&'a str, Output> {
        str::from_utf8(self.items)
            .map_err(|error| Output::from_invalid_request(format!("{name} is not UTF-8: {error}")))
    }

    /// Returns the start of a stream. A caller that passes a timestamp expects the item there to be skipped.
    pub(crate) fn get_start_position(&self) -> Result<vsrlog_client::Position, Output> {
        let message =
            "timestamp_ns is not 0; to resume after an item, pass its position with the next index";
        (self.arguments.timestamp_ns == 0)
            .then(|| self.get_position())
            .ok_or_else(|| Output::from_invalid_request(message.into()))
    }

    pub(crate) fn get_position(&self) -> vsrlog_client::Position {
        self.arguments.position.into()
    }
}

/// The result or the error of a call.
#[derive(Debug, Default)]
pub(crate) struct Output {
    pub(crate) header: Completion,
    pub(crate) data: Vec<u8>,
}

impl Output {
    pub(crate) fn from_items<T: IntoBytes + Immutable>(items: &[T]) -> Self {
        Self { data: items.as_bytes().to_vec(), ..Self::default() }
    }

    pub(crate) fn from_position(position: impl Into<Position>) -> Self {
        Self::default().with_position(position)
    }

    pub(crate) fn from_error(error_kind: ErrorKind, execution: Execution, message: String) -> Self {
        let header = Completion { error_kind, execution, ..Completion::default() };
        Self { header, data: message.into_bytes() }
    }

    /// Returns the error of a call that was not started.
    pub(crate) fn from_refusal(error_kind: ErrorKind, cause: &str) -> Self {
        let message = format!("{cause}; the call had no effect");
        Self::from_error(error_kind, Execution::NotExecuted, message)
    }

    pub(crate) fn from_invalid_request(cause: String) -> Self {
        Self::from_refusal(ErrorKind::InvalidRequest, &cause)
    }

    pub(crate) fn with_position(mut self, position: impl Into<Position>) -> Self {
        self.header.position = position.into();
        self
    }

    /// Returns the header and the data in one allocation, which has the alignment of every item type.
    pub(crate) fn into_words(self, call_id: u64) -> Box<[u64]> {
        let header = Completion { call_id, size_bytes: self.data.len() as u64, ..self.header };
        let mut words = vec![0; count_words(&header)].into_boxed_slice();
        let (header_bytes, data) = words.as_mut_bytes().split_at_mut(size_of::<Completion>());
        header_bytes.copy_from_slice(header.as_bytes());
        data[..self.data.len()].copy_from_slice(&self.data);
        words
    }
}

/// Returns the length of the result of [`Output::into_words`].
pub(crate) fn count_words(header: &Completion) -> usize {
    (size_of::<Completion>() + header.size_bytes as usize).div_ceil(size_of::<u64>())
}

/// The remainder of a call that has started.
pub(crate) type PendingCall = Pin<Box<dyn Future<Output = Output> + Send>>;

pub(crate) fn convert_call<T, E: Into<Output>>(
    call: impl Future<Output = Result<T, E>> + Send + 'static,
    convert_result: impl FnOnce(T) -> Output + Send + 'static,
) -> PendingCall {
    Box::pin(async { call.await.map_or_else(Into::into, convert_result) })
}

/// Returns a call that has succeeded without a result.
pub(crate) fn complete_call() -> PendingCall {
    Box::pin(async { Output::default() })
}
