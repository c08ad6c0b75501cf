//! A server and its clients on the public API. A request names the size of its reply and the duration of its `apply`.
//!
//! - `pipeline COUNT REPLY_BYTES TIMEOUT_S` submits COUNT requests at once, and then one small request.
//! - `read-under-load WRITER_COUNT BATCH_SIZE APPLY_US` reads beside writers that submit batches in a closed loop.
//! - Any other command is an operator command.

use std::process::ExitCode;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::time::{Duration, Instant};

use vsrlog::{
    ApplyContext, Checkpoint, CheckpointError, Client, Config, Snapshot, StateMachine, Wait,
};

#[derive(Default)]
struct SizedReplies(u64);

fn create_request(reply_bytes: u64, apply_us: u64) -> Vec<u8> {
    [reply_bytes.to_le_bytes(), apply_us.to_le_bytes()].concat()
}

impl StateMachine for SizedReplies {
    fn get_name() -> &'static str {
        "sized-replies"
    }

    fn apply(&mut self, _: &ApplyContext, request: &[u8]) -> Vec<u8> {
        let [reply_bytes, apply_us] = [0, 8]
            .map(|offset| u64::from_le_bytes(request[offset..offset + 8].try_into().unwrap()));
        std::thread::sleep(Duration::from_micros(apply_us));
        self.0 += 1;
        vec![self.0 as u8; reply_bytes as usize]
    }

    fn read(&self, _: &[u8]) -> Vec<u8> {
        self.0.to_le_bytes().to_vec()
    }

    fn capture(&mut self) -> Box<dyn Snapshot> {
        vsrlog::capture_value(self.0)
    }

    fn restore(&mut self, checkpoint: &Checkpoint) -> Result<(), CheckpointError> {
        checkpoint.read_value().map(|count| self.0 = count)
    }
}

fn connect_client() -> Client {
    let config = Config::load(std::env::var("VSRLOG_CONFIG").unwrap() + "/cluster.toml").unwrap();
    let client = Client::connect(&config).wait().unwrap();
    client.submit(create_request(0, 0)).wait().unwrap();
    client
}

fn pipeline_requests(count: u64, reply_bytes: u64, timeout_s: u64) -> bool {
    let (client, start) =
        (connect_client().with_timeout(Duration::from_secs(timeout_s)), Instant::now());
    let calls: Vec<_> = (0..count).map(|_| client.submit(create_request(reply_bytes, 0))).collect();
    let errors: Vec<_> = calls.into_iter().filter_map(|call| call.wait().err()).collect();
    println!("{} of {count} calls failed within {:.1?}", errors.len(), start.elapsed());
    errors.last().inspect(|error| println!("the last error: {error}"));
    let result = client.submit(create_request(0, 0)).wait();
    println!(
        "a later small request of the same client: {:?}",
        result.as_ref().map(|reply| reply.op)
    );
    errors.is_empty() && result.is_ok()
}

fn read_under_load(writer_count: u64, batch_size: u64, apply_us: u64) -> bool {
    static REPLY_COUNT: AtomicU64 = AtomicU64::new(0);
    let reader = connect_client().with_timeout(Duration::from_secs(20));
    for writer in (0..writer_count).map(|_| connect_client()).collect::<Vec<_>>() {
        std::thread::sleep(Duration::from_millis(50));
        std::thread::spawn(move || {
            loop {
                let calls: Vec<_> =
                    (0..batch_size).map(|_| writer.submit(create_request(0, apply_us))).collect();
                REPLY_COUNT.fetch_add(
                    calls.into_iter().filter_map(|call| call.wait().ok()).count() as u64,
                    SeqCst,
                );
            }
        });
    }
    std::thread::sleep(Duration::from_secs(2));
    (0..3).fold(true, |is_correct, _| {
        let (start, initial_count) = (Instant::now(), REPLY_COUNT.load(SeqCst));
        let result =
            reader.read("").wait().map(|reply| reply.op).map_err(|error| error.to_string());
        println!(
            "read: {result:?} after {:.1?}; {} writes completed meanwhile",
            start.elapsed(),
            REPLY_COUNT.load(SeqCst) - initial_count
        );
        is_correct && result.is_ok()
    })
}

fn main() -> ExitCode {
    let arguments: Vec<String> = std::env::args().collect();
    let run_client = match arguments.get(1).map(String::as_str) {
        Some("pipeline") => pipeline_requests,
        Some("read-under-load") => read_under_load,
        _ => return vsrlog_cli::run_server(SizedReplies::default),
    };
    let [first, second, third] = [2, 3, 4].map(|index| arguments[index].parse().unwrap());
    ExitCode::from(u8::from(!run_client(first, second, third)))
}
