//! A state machine that keeps every request in the history, and reads old ones in the background.

use vsrlog::{
    ApplyContext, Checkpoint, CheckpointError, CheckpointWriter, ReadJob, Snapshot, StateMachine,
    testing,
};

#[derive(Default)]
struct RequestHistory {
    /// The number of requests in the history, and those after them.
    stored_count: u64,
    recent: Vec<Vec<u8>>,
    captured_count: usize,
}

impl StateMachine for RequestHistory {
    fn get_name() -> &'static str {
        "request-history"
    }

    fn apply(&mut self, _context: &ApplyContext, request: &[u8]) -> Vec<u8> {
        self.recent.push(request.to_vec());
        Vec::new()
    }

    /// A query is the index of a request, as one byte.
    fn defer_read(
        &mut self,
        query: &[u8],
        checkpoint: &Checkpoint,
    ) -> Result<Option<ReadJob>, CheckpointError> {
        let Some(&index) = query.first().filter(|&&index| u64::from(index) < self.stored_count)
        else {
            return Ok(None);
        };
        let history = checkpoint.get_history();
        Ok(Some(Box::new(move || match history.find_chunk(index.into())? {
            Some(chunk) => Ok(history.read_chunk(&chunk)?.to_vec()),
            None => Ok(Vec::new()),
        })))
    }

    fn read(&self, query: &[u8]) -> Vec<u8> {
        let find_recent =
            |&index: &u8| self.recent.get(usize::from(index) - self.stored_count as usize);
        query.first().and_then(find_recent).cloned().unwrap_or_default()
    }

    fn capture(&mut self) -> Box<dyn Snapshot> {
        self.captured_count = self.recent.len();
        let (first_index, requests) = (self.stored_count, self.recent.clone());
        Box::new(move |writer: &mut CheckpointWriter<'_>| {
            for (index, request) in (first_index..).zip(&requests) {
                writer.write_history_chunk(index.into(), index, request)?;
            }
            // No request reads the history, so all of it may move to the archive.
            writer.release_history_before(u64::MAX);
            writer.write_value(&(first_index + requests.len() as u64))
        })
    }

    fn finish_checkpoint(&mut self) {
        self.stored_count += self.recent.drain(..self.captured_count).len() as u64;
    }

    fn restore(&mut self, checkpoint: &Checkpoint) -> Result<(), CheckpointError> {
        *self = Self { stored_count: checkpoint.read_value()?, ..Self::default() };
        Ok(())
    }
}

struct RequestHistoryWorkload;

impl testing::Workload<RequestHistory> for RequestHistoryWorkload {
    fn create_request(&mut self, rng: &mut testing::Rng) -> Vec<u8> {
        vec![rng.u8(..); rng.usize(1..10)]
    }

    fn create_query(&mut self, rng: &mut testing::Rng) -> Vec<u8> {
        vec![rng.u8(..)]
    }
}

fn main() -> Result<(), testing::ConformanceError> {
    testing::check_conformance(1, RequestHistory::default, RequestHistoryWorkload)
}
