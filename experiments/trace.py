"""Adds an event trace to the working tree. For measurements only."""
def edit(path, old, new):
    text = open(path).read()
    assert old in text, (path, old)
    open(path, "w").write(text.replace(old, new, 1))
open("crates/vsrlog/src/event_trace.rs", "w").write('''#![allow(missing_docs)]
use std::io::Write;
static FILE: std::sync::LazyLock<Option<std::fs::File>> = std::sync::LazyLock::new(|| {
    std::fs::OpenOptions::new().create(true).append(true).open(std::env::var_os("TRACE_FILE")?).ok()
});
pub static ID: std::sync::atomic::AtomicU8 = std::sync::atomic::AtomicU8::new(99);
pub fn record(event: std::fmt::Arguments) {
    if let Some(mut file) = FILE.as_ref() {
        let time_us = std::time::UNIX_EPOCH.elapsed().unwrap().as_micros();
        let id = ID.load(std::sync::atomic::Ordering::Relaxed);
        let _ = file.write_all(format!("{time_us} {id} {event}\\n").as_bytes());
    }
}
''')
edit("crates/vsrlog/src/lib.rs", "pub mod formation;", "pub mod formation;\npub mod event_trace;")
R = "crate::event_trace::record(format_args!"
H = "vsrlog::event_trace::record(format_args!"
p = "crates/vsrlog-harness/src/launcher/processes.rs"
edit(p, "let child = slot.command.spawn();", H + '("Spawn{replica}")); let child = slot.command.spawn();')
edit(p, "slot.is_killed = true;", "slot.is_killed = true;" + H + '("Kill{replica}"));')
edit(p, "{ Signal::CONT };", "{ Signal::CONT };" + H + '("Pause{replica}{is_paused}"));')
edit("crates/vsrlog-harness/src/runner/metrics.rs", "    report.timeline = compute", '''if let Ok(path) = std::env::var("TRACE_FILE") {
let rows: String = timings.iter().map(|t| format!("{} {} {}\\n", t.intended.as_micros(), t.completed.as_micros(), t.transfer_count)).collect();
let _ = std::fs::write(path + ".timings", rows); }
    report.timeline = compute''')
edit("crates/vsrlog-harness/src/runner/phases.rs", "time_base.start_phase(phase);", "time_base.start_phase(phase);" + H + '("Origin {}", origin.saturating_duration_since(std::time::Instant::now()).as_micros()));')
p = "crates/vsrlog/src/replica/start.rs"
edit(p, "        let context = StartContext::new(config, replica, Tenancy::SingleGroup", "crate::event_trace::ID.store(replica.0, std::sync::atomic::Ordering::Relaxed);" + R + '("Start"));\n        let context = StartContext::new(config, replica, Tenancy::SingleGroup')
edit(p, "        let (stored_state, membership, directory) =", R + '("Bound"));\n        let (stored_state, membership, directory) =')
edit(p, "        let writer = &directory.writer;", R + '("Opened"));\n        let writer = &directory.writer;')
edit("crates/vsrlog/src/replica/protocol_host.rs", "while let Some(action) = self.replica.poll_action() {", '''while let Some(action) = self.replica.poll_action() {
{ use vsrlog_core::TraceEvent::*; use vsrlog_format::message::Payload; match &action {
 Action::Trace(JoinedBody | JoinedClientCopy | ReplacedClientCopy | GrantedCredit | AbsorbedRetry | DeduplicatedRequest | RepeatedReply | RelayedMessage
   | RejectedOverload | DroppedEarlyEntries | JoinedBackupCopy | AdmittedAnnouncedRequest | DeferredWrite) => {}
 Action::Trace(event) => ''' + R + '''("{event:?}")),
 Action::ReportViewChange(report) => ''' + R + '''("R:{:?}", report.reason)),
 Action::Write(command) if matches!(command.operation, WriteOperation::SaveState(_)) => ''' + R + '''("Save")),
 Action::SendToReplica(_, message) => match message.payload {
   Payload::DoViewChange(..) => ''' + R + '''("Vote")),
   Payload::ConfirmVote(_) => ''' + R + '''("Confirm")),
   Payload::Recovery(_) => ''' + R + '''("Probe")),
   _ => {} },
 _ => {} } }''')
edit("crates/vsrlog/src/replica/protocol_host.rs", "self.replica.handle_executor_event(event)", '''{ use vsrlog_executor::executor::ExecutorEvent::*; match &event {
 SessionsLoaded { .. } => ''' + R + '''("Sessions")), ViewApplied(..) => ''' + R + '''("ViewApplied")),
 RestoreBegan => ''' + R + '''("Restore")), CheckpointAdopted { .. } => ''' + R + '''("Adopted")), _ => {} }
 self.replica.handle_executor_event(event) }''')
