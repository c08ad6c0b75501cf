//! The log of events, and the excerpts of all logs that are kept for each gap between replies.
//!
//! A replica's clock may be wrong, so its lines are not selected by their timestamps. The sizes of the
//! logs are sampled instead, which tells what each received during a gap.

use std::fs::File;
use std::io::Write;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::{Mutex, OnceLock};
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, Result};

use crate::checker::Gap;

/// An excerpt starts this long before its gap, so that it usually shows the faults that were in effect.
const LEAD_TIME: Duration = Duration::from_secs(10);
const TRAIL_TIME: Duration = Duration::from_secs(1);

/// Receives every event, also those that are not printed.
static EVENT_LOG: OnceLock<File> = OnceLock::new();

/// Prints `message` to standard error, with a time that can be compared with the replicas' logs.
pub(crate) fn print_event(message: std::fmt::Arguments<'_>) {
    record_event(message, true);
}

pub(crate) fn record_event(message: std::fmt::Arguments<'_>, is_printed: bool) {
    let line = format!("{} {message}\n", humantime::format_rfc3339_micros(SystemTime::now()));
    if let Some(mut file) = EVENT_LOG.get() {
        let _ = file.write_all(line.as_bytes());
    }
    if is_printed {
        eprint!("{line}");
    }
}

struct SampledLog {
    name: String,
    path: PathBuf,
    /// Each new size, with the time at which it was first seen.
    sizes: Vec<(Instant, u64)>,
}

impl SampledLog {
    /// Returns at least the lines that were written from `start` to `end`.
    fn read_lines(&self, start: Instant, end: Instant) -> Result<Vec<String>> {
        let start_size =
            self.sizes.iter().rfind(|(time, _)| *time <= start).map_or(0, |(_, size)| *size);
        // The sample that first includes a line can be arbitrarily late.
        let end_sample = self.sizes.iter().find(|(time, _)| *time >= end).or(self.sizes.last());
        let end_size = end_sample.map_or(0, |(_, size)| *size);
        let mut bytes = vec![0; (end_size - start_size) as usize];
        if !bytes.is_empty() {
            let result =
                File::open(&self.path).and_then(|file| file.read_exact_at(&mut bytes, start_size));
            result.with_context(|| format!("cannot read {}", self.path.display()))?;
        }
        Ok(String::from_utf8_lossy(&bytes).lines().map(str::to_owned).collect())
    }
}

#[derive(Default)]
pub(crate) struct Evidence {
    logs: Mutex<Vec<SampledLog>>,
    gap_directory: OnceLock<PathBuf>,
    /// The start of the load, from which the times of a [`Gap`] count.
    pub(crate) origin: OnceLock<Instant>,
}

impl Evidence {
    /// Starts the log of events in `directory`. The excerpts go to a sibling, which outlives it.
    pub(crate) fn keep_gaps_in(&self, directory: &Path) -> Result<()> {
        let path = directory.join("events.log");
        let file = File::options().create(true).append(true).open(&path);
        let _ = EVENT_LOG.set(file.with_context(|| format!("cannot create {}", path.display()))?);
        let _ = self.gap_directory.set(directory.with_extension("gaps"));
        self.add_log("audit".to_owned(), path);
        Ok(())
    }

    pub(crate) fn add_log(&self, name: String, path: PathBuf) {
        self.logs.lock().unwrap().push(SampledLog { name, path, sizes: Vec::new() });
    }

    pub(crate) fn record_log_sizes(&self) {
        for SampledLog { path, sizes, .. } in self.logs.lock().unwrap().iter_mut() {
            let size = path.metadata().map_or(0, |metadata| metadata.len());
            if sizes.last().map_or(0, |(_, size)| *size) < size {
                sizes.push((Instant::now(), size));
            }
        }
    }

    /// Writes one file for each of `gaps`, and returns their paths. It has the lines of all logs, in the
    /// order of their timestamps.
    pub(crate) fn write_excerpts(&self, gaps: &[Gap]) -> Result<Vec<PathBuf>> {
        let (Some(directory), Some(&origin)) = (self.gap_directory.get(), self.origin.get()) else {
            return Ok(Vec::new());
        };
        self.record_log_sizes();
        let write_excerpt = |Gap { start, end }: &Gap| {
            let (start_time, end_time) = (origin + start.saturating_sub(LEAD_TIME), origin + *end);
            let mut lines = Vec::new();
            for log in self.logs.lock().unwrap().iter() {
                let log_lines = log.read_lines(start_time, end_time + TRAIL_TIME)?;
                lines.extend(log_lines.into_iter().map(|line| (line, log.name.clone())));
            }
            for (time, text) in [(start, "THE GAP STARTS"), (end, "THE GAP ENDS")] {
                let time = SystemTime::now() - (origin + *time).elapsed();
                lines.push((
                    format!("{} {text}", humantime::format_rfc3339_micros(time)),
                    "audit".into(),
                ));
            }
            lines.sort();
            let text: String =
                lines.iter().map(|(line, name)| format!("{name:9} {line}\n")).collect();
            let name = format!("{}-ms-at-{}-s.log", (*end - *start).as_millis(), start.as_secs());
            let path = directory.join(name);
            (std::fs::create_dir_all(directory).and_then(|()| std::fs::write(&path, text)))
                .with_context(|| format!("cannot write {}", path.display()))?;
            Ok(path)
        };
        gaps.iter().map(write_excerpt).collect()
    }
}
