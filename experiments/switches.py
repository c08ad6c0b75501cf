def edit(path, old, new):
    path = "crates/" + path; text = open(path).read(); assert old in text, (path, old); open(path, "w").write(text.replace(old, new, 1))
open("crates/vsrlog-format/src/exp.rs", "w").write('''//! Temporary switches of an experiment. Those in EXP_ON are on, and each in EXP_MIX is on in a random half of the slots.
#![allow(missing_docs, clippy::all)]
use std::sync::{LazyLock, Mutex};
use std::time::{SystemTime, UNIX_EPOCH};
fn read_list(key: &str) -> Vec<String> { std::env::var(key).unwrap_or_default().split(',').filter(|name| !name.is_empty()).map(String::from).collect() }
static ON: LazyLock<Vec<String>> = LazyLock::new(|| read_list("EXP_ON"));
static MIX: LazyLock<Vec<String>> = LazyLock::new(|| read_list("EXP_MIX"));
static LOG: LazyLock<Option<Mutex<std::fs::File>>> = LazyLock::new(|| std::env::var("EXP_LOG").ok().map(|path| Mutex::new(std::fs::File::create(path).unwrap())));
pub fn read_time_us() -> u64 { SystemTime::now().duration_since(UNIX_EPOCH).unwrap().as_micros() as u64 }
fn compute_bits(time_us: u64) -> u64 {
    let mut x = (time_us / 300_000).wrapping_mul(0x9e3779b97f4a7c15);
    x = (x ^ x >> 30).wrapping_mul(0xbf58476d1ce4e5b9);
    x = (x ^ x >> 27).wrapping_mul(0x94d049bb133111eb);
    x ^ x >> 31
}
pub fn is_on(name: &str) -> bool {
    ON.iter().any(|other| other == name) || MIX.iter().position(|other| other == name).is_some_and(|index| compute_bits(read_time_us()) >> index & 1 == 1)
}
pub fn record_latency(latency_us: u64, client: usize) {
    use std::io::Write;
    let now = read_time_us();
    if let Some(log) = &*LOG { log.lock().unwrap().write_all(format!("{now} {latency_us} {} {client}\\n", compute_bits(now - latency_us) & 0xffff).as_bytes()).unwrap(); }
}
pub fn wait_for_bulk() { while is_on("nobulk") { std::thread::sleep(std::time::Duration::from_millis(5)); } }
''')
open("crates/vsrlog-format/src/lib.rs", "a").write("pub mod exp;\n")
E = "vsrlog_format::exp::"
edit("vsrlog-harness/src/load/recorder.rs", "            let outcome = result.as_ref()", f"            if let Some(scheduled) = &scheduled {{ {E}record_latency((completed - (scheduled.origin + scheduled.intended)).as_micros() as u64, client); }}\n            let outcome = result.as_ref()")
edit("vsrlog-transport/src/polling.rs", "        self.poll_with_clock(Instant::now, find_work)", f"""        if self.is_open(Instant::now()) && {E}is_on("few") {{
            let thread = thread::current();
            let name = thread.name().unwrap_or("");
            let switch = ["apply", "wal", "client"].into_iter().find(|part| name.contains(part));
            if switch.is_some_and(|switch| !{E}is_on(switch)) {{ return None; }}
        }}
        self.poll_with_clock(Instant::now, find_work)""")
P = "vsrlog/src/replica/polling_policy.rs"
edit(P, "self.core_count < MIN_CORE_COUNT {", f'self.core_count < MIN_CORE_COUNT && !{E}is_on("poll") {{')
edit(P, "if is_serial { self.serial_op_count + 1 } else { 0 };", f'if is_serial {{ (self.serial_op_count + 1).min(32) }} else if {E}is_on("tolerant") {{ self.serial_op_count.saturating_sub(4) }} else {{ 0 }};')
edit("vsrlog/src/replica/protocol_runner.rs", "                early_deadline\n            }\n            LoadTracker::Activity", f"""                if super::protocol_host::HAS_BODY.swap(false, std::sync::atomic::Ordering::Relaxed) && {E}is_on("poll") && {E}is_on("early") {{
                    queues.waker.get_polling_window().set_end_time(now + Duration::from_millis(4));
                }}
                early_deadline
            }}
            LoadTracker::Activity""")
H = "vsrlog/src/replica/protocol_host.rs"
open("crates/" + H, "a").write("pub(super) static HAS_BODY: std::sync::atomic::AtomicBool = std::sync::atomic::AtomicBool::new(false);\n")
edit(H, "                    self.replica.handle_replica_message(message);", "                    if matches!(message.payload, Payload::ForwardedAnnouncement(..) | Payload::ForwardedRequest(..) | Payload::RequestCopy(..)) { HAS_BODY.store(true, Ordering::Relaxed); }\n                    self.replica.handle_replica_message(message);")
edit("vsrlog/src/replica/chunks/pacer.rs", "        let delay = self.schedule_operation(bytes, Instant::now());\n", f"        {E}wait_for_bulk();\n        let delay = self.schedule_operation(bytes, Instant::now());\n")
edit("vsrlog/src/replica/chunks/pacer.rs", "    pub(super) fn is_log_growing", "    pub(in crate::replica) fn get_log_rate(&self) -> u64 { self.log_bytes_per_s.load(Ordering::Relaxed) }\n    pub(super) fn is_log_growing")
edit("vsrlog/src/replica/chunks/job_store.rs", "                lifecycle.sleep_while_running(delay);", f"                lifecycle.sleep_while_running(delay);\n                if disk_load.get_log_rate() < 16 << 20 {{ {E}wait_for_bulk(); }}")
edit("vsrlog/src/replica/chunks/pacer.rs", f"        {E}wait_for_bulk();", f"        if self.load.get_log_rate() < 16 << 20 {{ {E}wait_for_bulk(); }}")
S = "vsrlog/src/replica/storage_threads.rs"
edit(S, "preparer.set_zero_filling(!journaled_disk.is_some_and(JournaledDisk::has_lease));", f'preparer.set_zero_filling(!journaled_disk.is_some_and(JournaledDisk::has_lease) && !({E}is_on("nozero") && disk_load.get_log_rate() > 16 << 20));')
edit(S, "Instant::now() + SEAL_DELAY,", f'Instant::now() + if {E}is_on("lateseal") {{ SEAL_DELAY * 60 }} else {{ SEAL_DELAY }},')
edit("vsrlog-core/src/replica/state/results/proposal.rs", "            || context.get_now() < schedule.next_due_at\n", f'            || context.get_now() < schedule.next_due_at\n            || {E}is_on("nodigest")\n')
edit("vsrlog/src/replica/workers.rs", "CorePlacer::new(config.network.places_threads &&", f'CorePlacer::new(config.network.places_threads && !{E}is_on("noplace") &&')
edit("vsrlog-transport/src/placement/layout.rs", "select_cyclically(LOG_WRITER_INDEX..self.cores.len(), number)", f'if {E}is_on("spare") {{ select_cyclically(spare_indexes, number) }} else {{ select_cyclically(LOG_WRITER_INDEX..self.cores.len(), number) }}')
edit("vsrlog-transport/src/polling.rs", '"client"]', '"client", "bulk"]')
W = "vsrlog-storage/src/writer.rs"
edit(W, "    buffer: Vec<Block>,\n}", "    buffer: Vec<Block>,\n    zeroed: (u32, u32),\n}")
edit(W, "            buffer: Vec::new(),\n", "            buffer: Vec::new(),\n            zeroed: (0, 0),\n")
edit(W, "        let blocks = reserve_blocks(&mut self.buffer, block_count);\n        let extents", f"""        let end = header.position.block + block_count as u32;
        let block_count = if {E}is_on("ahead") && (2..8).contains(&block_count) && (header.position.segment, end) > self.zeroed && end + 32 < sync_point.segment_block_count {{
            self.zeroed = (header.position.segment, end + 32);
            block_count + 32
        }} else {{ block_count }};
        let blocks = reserve_blocks(&mut self.buffer, block_count);
        let extents""")

edit("vsrlog/src/replica/protocol_queries.rs", "            if !is_query(&message) {\n                self.dispatch_client_message(client, message);\n            } else if let Some(query) = last", "            if matches!(message.payload, Payload::RequestAnnouncement(..) | Payload::Request(..) | Payload::RequestCopy(..)) { super::protocol_host::HAS_BODY.store(true, std::sync::atomic::Ordering::Relaxed); }\n            if !is_query(&message) {\n                self.dispatch_client_message(client, message);\n            } else if let Some(query) = last")
