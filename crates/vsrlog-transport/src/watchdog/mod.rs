//! A second process that tells a replica's peers at once when the replica's process has died.
//!
//! The watchdog is the same executable, started with [`ENVIRONMENT_VARIABLE`]. Its standard output is a [`RobustMutex`]
//! that a thread of the replica holds. Its standard input has the [`BootSecret`], and then a line with the addresses
//! of the peers whenever they change. See `journal/failover.md`.

mod robust_mutex;

use std::fs::File;
use std::io::{self, BufRead, Read, Write};
use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr, UdpSocket};
use std::os::fd::AsFd;
use std::os::unix::process::CommandExt;
use std::process::{Child, Command, Stdio};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Mutex, mpsc};
use std::time::Duration;

use self::robust_mutex::RobustMutex;
use crate::crash_notice::BootSecret;

const ENVIRONMENT_VARIABLE: &str = "VSRLOG_WATCHDOG";
const PROCESS_NAME: &std::ffi::CStr = c"crash-watchdog";
/// A notice is sent this often, because it may be lost. A peer that misses all of them uses its timeout.
const SEND_COUNT: usize = 5;
const SEND_INTERVAL: Duration = Duration::from_micros(500);

static IS_ENABLED: AtomicBool = AtomicBool::new(false);

/// Gives each replica that this process starts a *watchdog*, which reports a crash of the process to the other replicas
/// within a millisecond. They then replace a primary without waiting for a timeout.
///
/// Call it at the very start of `main`. A watchdog is a small child process that runs the same executable, and in that
/// process this function does not return. It is off by default only because a library cannot rely on such a call.
pub fn enable_watchdog() {
    if std::env::var_os(ENVIRONMENT_VARIABLE).is_none() {
        return IS_ENABLED.store(true, Ordering::Relaxed);
    }
    if let Err(error) = run_watchdog() {
        eprintln!(
            "error: {ENVIRONMENT_VARIABLE} is set, but no replica has started this process: {error}"
        );
        std::process::exit(1);
    }
    std::process::exit(0);
}

fn run_watchdog() -> io::Result<()> {
    static ADDRESSES: Mutex<Vec<SocketAddr>> = Mutex::new(Vec::new());
    rustix::thread::set_name(PROCESS_NAME)?;
    let mutex = RobustMutex::open(&File::from(io::stdout().as_fd().try_clone_to_owned()?))?;
    let mut secret = BootSecret([0; 16]);
    io::stdin().read_exact(&mut secret.0)?;
    std::thread::Builder::new().spawn(|| {
        let mut line = String::new();
        // A line without its end is from a process that died while it wrote.
        while io::stdin().lock().read_line(&mut line).is_ok() && line.ends_with('\n') {
            let addresses = line.split_whitespace().filter_map(|word| word.parse().ok()).collect();
            *ADDRESSES.lock().expect("no holder panics") = addresses;
            line.clear();
        }
    })?;
    mutex.run_locked(|has_owner_died| {
        if has_owner_died {
            send_notices(secret, &ADDRESSES.lock().expect("no holder panics"));
        }
    })
}

/// An address that cannot be reached is skipped.
fn send_notices(secret: BootSecret, addresses: &[SocketAddr]) {
    let ipv4_socket = UdpSocket::bind((Ipv4Addr::UNSPECIFIED, 0));
    let ipv6_socket = UdpSocket::bind((Ipv6Addr::UNSPECIFIED, 0));
    for _ in 0..SEND_COUNT {
        for address in addresses {
            if let Ok(socket) = if address.is_ipv4() { &ipv4_socket } else { &ipv6_socket } {
                let _ = socket.send_to(&secret.encode_notice(), address);
            }
        }
        std::thread::sleep(SEND_INTERVAL);
    }
}

/// A running watchdog. Dropping it ends that process without a notice.
pub struct Watchdog {
    child: Child,
    addresses: Vec<SocketAddr>,
    /// The thread that holds the mutex ends when this is dropped.
    _release: mpsc::Sender<()>,
}

impl Watchdog {
    /// Starts a watchdog for the boot of `secret`, or returns `None` if [`enable_watchdog`] has not been called.
    pub fn start(secret: BootSecret) -> io::Result<Option<Self>> {
        if !IS_ENABLED.load(Ordering::Relaxed) {
            return Ok(None);
        }
        let (mutex, file) = RobustMutex::create()?;
        let ((release, released), (locked_sender, locked)) = (mpsc::channel(), mpsc::channel());
        std::thread::Builder::new().name("watchdog".into()).spawn(move || {
            mutex.run_locked(|_| {
                let _ = locked_sender.send(());
                let _ = released.recv();
            })
        })?;
        locked.recv().map_err(|_| io::Error::other("cannot lock the mutex of the watchdog"))?;
        // The link works also after an upgrade has replaced the file. With a process group of its own, the watchdog
        // survives a signal to that of the replica.
        let child = Command::new("/proc/self/exe")
            .arg0(PROCESS_NAME.to_string_lossy().as_ref())
            .env(ENVIRONMENT_VARIABLE, "1")
            .current_dir("/")
            .process_group(0)
            .stdin(Stdio::piped())
            .stdout(file)
            .stderr(Stdio::null())
            .spawn()?;
        let mut watchdog = Self { child, addresses: Vec::new(), _release: release };
        watchdog.write_input(&secret.0)?;
        Ok(Some(watchdog))
    }

    /// Sets the receivers of the notice. Fails if they have changed and the watchdog has ended.
    pub fn set_addresses(&mut self, addresses: Vec<SocketAddr>) -> io::Result<()> {
        if addresses == self.addresses {
            return Ok(());
        }
        let line: String = addresses.iter().map(|address| format!("{address} ")).collect();
        self.addresses = addresses;
        self.write_input((line + "\n").as_bytes())
    }

    fn write_input(&mut self, bytes: &[u8]) -> io::Result<()> {
        self.child.stdin.as_mut().expect("it is piped").write_all(bytes)
    }
}

impl Drop for Watchdog {
    fn drop(&mut self) {
        let _ = self.child.kill();
        let _ = self.child.wait();
    }
}
