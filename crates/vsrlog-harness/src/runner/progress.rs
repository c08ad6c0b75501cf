//! The progress display on standard error: a line for each step and event, and a status that a
//! terminal shows in place and that other outputs get every few seconds.

use std::io::IsTerminal;
use std::sync::{Mutex, PoisonError};
use std::time::{Duration, Instant};

use indicatif::{ProgressBar, ProgressStyle};

const PLAIN_STATUS_INTERVAL: Duration = Duration::from_secs(5);

pub(super) struct Progress {
    start: Instant,
    /// `None` unless standard error is a terminal.
    bar: Option<ProgressBar>,
    last_line_time: Mutex<Instant>,
}

impl Default for Progress {
    fn default() -> Self {
        let style = ProgressStyle::with_template("{bar:24} {percent:>3}% {wide_msg}");
        let bar = ProgressBar::new(1000).with_style(style.expect("the template is valid"));
        let bar = (std::io::stderr().is_terminal() && !bar.is_hidden()).then_some(bar);
        Self { start: Instant::now(), bar, last_line_time: Mutex::new(Instant::now()) }
    }
}

impl Progress {
    pub(super) fn print_line(&self, text: &str) {
        *self.last_line_time.lock().unwrap_or_else(PoisonError::into_inner) = Instant::now();
        let line = format!("[{:6.1} s] {text}", self.start.elapsed().as_secs_f64());
        match &self.bar {
            Some(bar) => bar.println(line),
            None => eprintln!("{line}"),
        }
    }

    /// Shows that `fraction` of the current step is done.
    pub(super) fn show_status(&self, fraction: f64, text: &str) {
        let last_line_time = *self.last_line_time.lock().unwrap_or_else(PoisonError::into_inner);
        if let Some(bar) = &self.bar {
            bar.set_message(text.to_owned());
            bar.set_position((fraction * 1000.0) as u64);
        } else if last_line_time.elapsed() >= PLAIN_STATUS_INTERVAL {
            self.print_line(&format!("{:3.0}% {text}", fraction * 100.0));
        }
    }

    pub(super) fn clear_status(&self) {
        self.bar.iter().for_each(ProgressBar::finish_and_clear);
    }
}
