//! A counter whose supported version is `$STATE_MACHINE_VERSION`. A request adds the active version.
use vsrlog::{ApplyContext, Checkpoint, CheckpointError, Snapshot, StateMachine};

#[derive(Default)]
struct Counter(u64);

impl StateMachine for Counter {
    fn get_name() -> &'static str {
        "counter"
    }
    fn get_version(&self) -> u32 {
        std::env::var("STATE_MACHINE_VERSION").map_or(1, |it| it.parse().unwrap())
    }
    fn apply(&mut self, context: &ApplyContext, _request: &[u8]) -> Vec<u8> {
        assert!(context.version <= self.get_version());
        self.0 += u64::from(context.version);
        format!("{} {}", self.0, context.version).into_bytes()
    }
    fn read(&self, _query: &[u8]) -> Vec<u8> {
        self.0.to_string().into_bytes()
    }
    fn capture(&mut self) -> Box<dyn Snapshot> {
        vsrlog::capture_value(self.0)
    }
    fn restore(&mut self, checkpoint: &Checkpoint) -> Result<(), CheckpointError> {
        checkpoint.read_value().map(|total| self.0 = total)
    }
}

fn main() -> std::process::ExitCode {
    vsrlog_cli::run_server(Counter::default)
}
