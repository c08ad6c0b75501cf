//! A service on the byte API, for `vsrlog.Client`. Integers are little-endian.
//!
//! | Request | Effect | Reply |
//! |---|---|---|
//! | `N`, size (4), delay in µs (4) | Counts the request after the delay | The count (8), padded to `size` |
//! | `B`, key (16), blob | Stores an ordinary chunk | The count |
//! | `X`, key (16) | Removes an ordinary chunk | The count |
//! | `H`, then any number of: key (16), stamp (8), size (4), blob | Stores history chunks | The count |
//! | `R` or `D`, stamp (8) | Releases or deletes history | The count |
//!
//! | Query | Answer |
//! |---|---|
//! | `N` or `J`, size (4), delay in ms (4) | The count, padded to `size`; `J` runs in `defer_read` |
//! | `B`, key (16) | 1 and the blob, or 0 |
//! | `C`, key (16), delay in ms (4) | The same, from `defer_read` |
//! | `H`, first key (16), last key (16), is_backward (1), delay in ms (4) | The history chunks, as in the request |

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use vsrlog::{ApplyContext, Bytes, Checkpoint, CheckpointError, CheckpointWriter};
use vsrlog::{ReadJob, Snapshot, StateMachine};

#[derive(Default)]
struct Changes {
    blobs: BTreeMap<u128, Option<Bytes>>,
    history: BTreeMap<u128, (u64, Bytes)>,
}

#[derive(Default)]
struct Service {
    request_count: u64,
    released_stamp: u64,
    deleted_stamp: u64,
    changed: Changes,
    captured: Arc<Changes>,
    prefetched: Option<Bytes>,
}

fn take_array<const N: usize>(bytes: &mut &[u8]) -> [u8; N] {
    bytes.split_off(..N).map_or([0; N], |array| array.try_into().unwrap())
}

fn pad_count(count: u64, size: u32) -> Vec<u8> {
    let mut reply = count.to_le_bytes().to_vec();
    reply.resize((size as usize).max(8), count as u8);
    reply
}

fn answer_count(count: u64, mut query: &[u8]) -> Vec<u8> {
    let size = u32::from_le_bytes(take_array(&mut query));
    std::thread::sleep(Duration::from_millis(u32::from_le_bytes(take_array(&mut query)).into()));
    pad_count(count, size)
}

impl StateMachine for Service {
    fn get_name() -> &'static str {
        "byte-service"
    }

    fn apply(&mut self, _: &ApplyContext, mut request: &[u8]) -> Vec<u8> {
        self.request_count += 1;
        let (bytes, mut reply_size) = (&mut request, 0);
        match take_array(bytes) {
            [b'N'] => {
                reply_size = u32::from_le_bytes(take_array(bytes));
                std::thread::sleep(Duration::from_micros(
                    u32::from_le_bytes(take_array(bytes)).into(),
                ));
            }
            [kind @ (b'B' | b'X')] => {
                let key = u128::from_le_bytes(take_array(bytes));
                self.changed
                    .blobs
                    .insert(key, (kind == b'B').then(|| Bytes::copy_from_slice(bytes)));
            }
            [b'H'] => {
                while !bytes.is_empty() {
                    let key = u128::from_le_bytes(take_array(bytes));
                    let stamp = u64::from_le_bytes(take_array(bytes));
                    let size = u32::from_le_bytes(take_array(bytes)) as usize;
                    let blob = Bytes::copy_from_slice(bytes.split_off(..size).unwrap());
                    self.changed.history.insert(key, (stamp, blob));
                }
            }
            [b'R'] => {
                self.released_stamp = self.released_stamp.max(u64::from_le_bytes(take_array(bytes)))
            }
            [b'D'] => {
                self.deleted_stamp = self.deleted_stamp.max(u64::from_le_bytes(take_array(bytes)))
            }
            _ => {}
        }
        pad_count(self.request_count, reply_size)
    }

    fn prefetch_query(
        &mut self,
        mut query: &[u8],
        checkpoint: &Checkpoint,
    ) -> Result<(), CheckpointError> {
        if take_array(&mut query) == [b'B'] {
            let key = u128::from_le_bytes(take_array(&mut query));
            let chunk = checkpoint.iter_chunks(key..=key).next();
            self.prefetched = chunk.map(|(key, _)| checkpoint.read_chunk(key)).transpose()?;
        }
        Ok(())
    }

    fn read(&self, mut query: &[u8]) -> Vec<u8> {
        if take_array(&mut query) != [b'B'] {
            return answer_count(self.request_count, query);
        }
        let key = u128::from_le_bytes(take_array(&mut query));
        let blob = self.changed.blobs.get(&key).or(self.captured.blobs.get(&key));
        blob.unwrap_or(&self.prefetched).as_ref().map_or(vec![0], |blob| [&[1], &blob[..]].concat())
    }

    fn defer_read(
        &mut self,
        mut query: &[u8],
        checkpoint: &Checkpoint,
    ) -> Result<Option<ReadJob>, CheckpointError> {
        match take_array(&mut query) {
            [b'J'] => {
                let (count, query) = (self.request_count, query.to_vec());
                Ok(Some(Box::new(move || Ok(answer_count(count, &query)))))
            }
            [b'C'] => {
                let key = u128::from_le_bytes(take_array(&mut query));
                let delay =
                    Duration::from_millis(u32::from_le_bytes(take_array(&mut query)).into());
                let recent =
                    self.changed.blobs.get(&key).or(self.captured.blobs.get(&key)).cloned();
                let checkpoint = checkpoint.clone();
                Ok(Some(Box::new(move || {
                    std::thread::sleep(delay);
                    let chunk = checkpoint.iter_chunks(key..=key).next();
                    let blob = match recent {
                        Some(blob) => blob,
                        None => chunk.map(|(key, _)| checkpoint.read_chunk(key)).transpose()?,
                    };
                    Ok(blob.map_or(vec![0], |blob| [&[1], &blob[..]].concat()))
                })))
            }
            [b'H'] => {
                let keys = u128::from_le_bytes(take_array(&mut query))
                    ..=u128::from_le_bytes(take_array(&mut query));
                let (is_backward, deleted_stamp) =
                    (take_array(&mut query) == [1], self.deleted_stamp);
                let recent = self
                    .captured
                    .history
                    .range(keys.clone())
                    .chain(self.changed.history.range(keys.clone()));
                let recent: Vec<_> = recent.map(|(&key, value)| (key, value.clone())).collect();
                let history = checkpoint.get_history();
                let delay =
                    Duration::from_millis(u32::from_le_bytes(take_array(&mut query)).into());
                Ok(Some(Box::new(move || {
                    std::thread::sleep(delay);
                    let chunks: Vec<_> = match is_backward {
                        true => history.iter_chunks_backward(keys).collect::<Result<_, _>>()?,
                        false => history.iter_chunks(keys).collect::<Result<_, _>>()?,
                    };
                    let ranges: Vec<_> =
                        chunks.iter().map(|chunk| (*chunk, 0..chunk.get_size())).collect();
                    let stored = chunks.iter().zip(history.read_ranges(&ranges)?);
                    let mut result: BTreeMap<_, _> = stored
                        .map(|(chunk, blob)| (chunk.get_key(), (chunk.get_stamp(), blob)))
                        .collect();
                    assert_eq!(result.len(), chunks.len(), "the history returned a key twice");
                    result.extend(recent);
                    let mut answer = Vec::new();
                    for (key, (stamp, blob)) in
                        result.into_iter().filter(|it| it.1.0 >= deleted_stamp)
                    {
                        answer.extend(key.to_le_bytes());
                        answer.extend(stamp.to_le_bytes());
                        answer.extend((blob.len() as u32).to_le_bytes());
                        answer.extend_from_slice(&blob);
                    }
                    Ok(answer)
                })))
            }
            _ => Ok(None),
        }
    }

    fn capture(&mut self) -> Box<dyn Snapshot> {
        self.captured = Arc::new(std::mem::take(&mut self.changed));
        let changes = Arc::clone(&self.captured);
        let value = (self.request_count, self.released_stamp, self.deleted_stamp);
        Box::new(move |writer: &mut CheckpointWriter<'_>| {
            for (&key, blob) in &changes.blobs {
                match blob {
                    Some(blob) => writer.write_chunk(key, blob)?,
                    None => writer.remove_chunk(key),
                }
            }
            for (&key, (stamp, blob)) in &changes.history {
                writer.write_history_chunk(key, *stamp, blob)?;
            }
            writer.release_history_before(value.1);
            writer.delete_history_before(value.2);
            writer.write_value_with_comparison(&value, vsrlog::StateComparison::Exact)
        })
    }

    fn finish_checkpoint(&mut self) {
        self.captured = Arc::default();
    }

    fn restore(&mut self, checkpoint: &Checkpoint) -> Result<(), CheckpointError> {
        let (request_count, released_stamp, deleted_stamp) = checkpoint.read_value()?;
        *self = Self { request_count, released_stamp, deleted_stamp, ..Self::default() };
        Ok(())
    }
}

fn main() -> std::process::ExitCode {
    vsrlog_cli::run_server(Service::default)
}
