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
edit("vsrlog-transport/src/polling.rs", "        self.poll_with_clock(Instant::now, find_work)", f"""        if self.is_open(Instant::now()) && {E}is_on("nowal") && thread::current().name().is_some_and(|name| name.contains("wal")) {{ return None; }}
        self.poll_with_clock(Instant::now, find_work)""")
P = "vsrlog/src/replica/polling_policy.rs"
edit(P, "self.has_exclusive_cores = has_exclusive_cores;", f'self.has_exclusive_cores = has_exclusive_cores && !{E}is_on("nopoll");')
edit(P, "        if !self.allows_sparse_polling()", f'        if !self.allows_sparse_polling() || {E}is_on("noearly")')
edit("vsrlog-transport/src/placement/layout.rs", "select_cyclically(LOG_WRITER_INDEX..self.cores.len(), number)", f'if {E}is_on("spare") {{ select_cyclically(spare_indexes, number) }} else {{ select_cyclically(LOG_WRITER_INDEX..self.cores.len(), number) }}')
