//! Temporary switches and trace marks of an experiment.
#![allow(missing_docs, clippy::all)]
use std::io::Write;
use std::sync::{LazyLock, Mutex};
use std::time::{Duration, SystemTime, UNIX_EPOCH};

static VARIANTS: LazyLock<Vec<Vec<String>>> = LazyLock::new(|| {
    let text = std::env::var("EXP").unwrap_or_default();
    text.split(',').map(|variant| variant.split('+').map(String::from).collect()).collect()
});
static MARKS: Mutex<Vec<(u64, &str, u64)>> = Mutex::new(Vec::new());
static IS_TRACING: LazyLock<bool> = LazyLock::new(|| {
    let Ok(directory) = std::env::var("EXP_DIR") else { return false };
    let path = format!("{directory}/{}", std::process::id());
    std::thread::spawn(move || {
        let mut file = std::io::BufWriter::new(std::fs::File::create(path).unwrap());
        let mut marks = Vec::with_capacity(4096);
        loop {
            std::thread::sleep(Duration::from_millis(400));
            std::mem::swap(&mut marks, &mut *MARKS.lock().unwrap());
            for (time, label, value) in marks.drain(..) {
                writeln!(file, "{time} {label} {value}").unwrap();
            }
            file.flush().unwrap();
        }
    });
    true
});

pub fn read_time_us() -> u64 {
    SystemTime::now().duration_since(UNIX_EPOCH).unwrap().as_micros() as u64
}

pub fn is_on(name: &str) -> bool {
    VARIANTS[(read_time_us() / 400_000) as usize % VARIANTS.len()].iter().any(|other| other == name)
}

pub fn mark(label: &'static str, value: u64) {
    if *IS_TRACING {
        MARKS.lock().unwrap().push((read_time_us(), label, value));
    }
}
