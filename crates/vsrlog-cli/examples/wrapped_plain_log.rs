//! A wrapper of `PlainLog` stores its own state, such as a writer's epoch, in an ordinary chunk.
//! The next checkpoint of `PlainLog` takes that chunk for a block of release 0.1.0, and moves it to the history.
//!
//! Expected: a subscription from op 1 returns the first record or an error.
//! `CONTROL=1` writes no chunk.

use std::{error::Error, process::ExitCode, thread::sleep, time::Duration};

use vsrlog::testing::TestCluster;
use vsrlog::{ApplyContext, Checkpoint, CheckpointError, CheckpointWriter, LogClient, OpNumber};
use vsrlog::{PlainLog, ReadJob, Snapshot, StateMachine, Wait};

const EPOCH_CHUNK_KEY: u128 = 1 << 64;

struct WrappedLog {
    log: PlainLog,
    writes_chunk: bool,
}

impl StateMachine for WrappedLog {
    fn get_name() -> &'static str {
        PlainLog::get_name()
    }

    fn apply(&mut self, context: &ApplyContext, request: &[u8]) -> Vec<u8> {
        self.log.apply(context, request)
    }

    fn read(&self, query: &[u8]) -> Vec<u8> {
        self.log.read(query)
    }

    fn defer_read(
        &mut self,
        query: &[u8],
        checkpoint: &Checkpoint,
    ) -> Result<Option<ReadJob>, CheckpointError> {
        self.log.defer_read(query, checkpoint)
    }

    fn capture(&mut self) -> Box<dyn Snapshot> {
        let (mut snapshot, writes_chunk) = (self.log.capture(), self.writes_chunk);
        Box::new(move |writer: &mut CheckpointWriter<'_>| {
            snapshot.write_to(writer)?;
            if writes_chunk {
                writer.write_chunk(EPOCH_CHUNK_KEY, &7_u64.to_le_bytes())?;
            }
            Ok(())
        })
    }

    fn finish_checkpoint(&mut self) {
        self.log.finish_checkpoint();
    }

    fn restore(&mut self, checkpoint: &Checkpoint) -> Result<(), CheckpointError> {
        self.log.restore(checkpoint)
    }
}

fn check_for_skipped_records(is_control: bool) -> Result<bool, Box<dyn Error>> {
    let cluster = TestCluster::start(3, move || WrappedLog {
        log: PlainLog::default(),
        writes_chunk: !is_control,
    })?;
    let log = LogClient::new(cluster.connect_operator().wait()?);
    for record in ["first", "second", "third"] {
        let op = log.append(record).wait()?.op;
        while cluster
            .iter_replicas()
            .any(|(_, replica)| replica.get_status().checkpoint.head.op < op)
        {
            log.get_client().request_checkpoint().wait()?;
            sleep(Duration::from_secs(1));
        }
    }

    let mut subscription = log.subscribe(OpNumber(1));
    let consumer = std::thread::spawn(move || subscription.next_record().wait());
    sleep(Duration::from_secs(2));
    log.append("fourth").wait()?;
    let result = consumer.join().map_err(|_| "the consumer thread panicked")?;
    println!("first result of a subscription from op 1: {result:?}");
    Ok(result.is_ok_and(|record| record.body != "first"))
}

fn main() -> ExitCode {
    match check_for_skipped_records(std::env::var("CONTROL").is_ok_and(|value| value == "1")) {
        Ok(has_skipped_records) => ExitCode::from(u8::from(has_skipped_records)),
        Err(error) => {
            eprintln!("setup failed: {error}");
            ExitCode::from(2)
        }
    }
}
