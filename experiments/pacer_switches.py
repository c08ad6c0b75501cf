import sys
p=sys.argv[1]; s=open(p).read()
def sub(a,b):
    global s; assert a in s,a; s=s.replace(a,b,1)
sub("    size_ratio: f64,\n","    size_ratio: f64,\n    busy_s: f64,\n")
sub("size_ratio: 1.0, ","size_ratio: 1.0, busy_s: 0.0, ")
sub("        let rate = min_rate.max(remaining_bytes * log_rate / remaining_log_bytes as f64);\n","""        let mode = std::env::var("EXP").unwrap_or_default();
        let reserved = if mode == "busy" { (state.busy_s - busy_s).max(0.0) * log_rate } else { 0.0 };
        if mode == "nopace" || reserved >= remaining_log_bytes as f64 {
            return Duration::ZERO;
        }
        let rate = min_rate.max(remaining_bytes * log_rate / (remaining_log_bytes as f64 - reserved));
""")
sub("        let is_late =","""        let elapsed = self.capture_time.elapsed();
        state.busy_s = elapsed.saturating_sub(self.total_delay).as_secs_f64();
        if let Ok(mut file) = std::fs::OpenOptions::new().append(true).open("/dev/shm/checkpoints") {
            let line = format!("{} {:.1}/{:.1}/{}/{}\\n", std::process::id(), elapsed.as_secs_f64(), state.busy_s, self.cost_bytes as u64 >> 20, state.demand.uncaptured_bytes >> 20);
            let _ = std::io::Write::write_all(&mut file, line.as_bytes());
        }
        let is_late =""")
open(p,'w').write(s)
