//! A second process that tells a replica's peers at once when the replica's process has died.
//!
//! The watchdog is the same executable, started with [`ENVIRONMENT_VARIABLE`]. Its standard output is a [`RobustMutex`]
//! that the replica's main thread holds. Its standard input is a file in memory with the [`BootSecret`] and
//! the current addresses of the peers. See `journal/failover.md`.

mod robust_mutex;

use std::fs::File;
use std::io::{self, Read};
use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr, UdpSocket};
use std::os::fd::AsFd;
use std::os::unix::fs::FileExt;
use std::os::unix::process::CommandExt;
use std::process::{Child, Command, Stdio};
use std::sync::OnceLock;
use std::time::Duration;

use rustix::fs::{MemfdFlags, memfd_create};

use self::robust_mutex::RobustMutex;
use crate::crash_notice::BootSecret;

const ENVIRONMENT_VARIABLE: &str = "VSRLOG_WATCHDOG";
const PROCESS_NAME: &std::ffi::CStr = c"crash-watchdog";
/// The input is one page, so a replica that dies while it writes the addresses leaves either the old or the new ones.
const INPUT_SIZE: usize = 4096;
/// A notice is sent this often, because it may be lost. A peer that misses all of them uses its timeout.
const SEND_COUNT: usize = 5;
const SEND_INTERVAL: Duration = Duration::from_micros(500);

/// The file of the mutex that the caller of [`enable_watchdog`] has locked.
static MUTEX_FILE: OnceLock<io::Result<File>> = OnceLock::new();

/// Gives each replica that this process starts a *watchdog*, which reports a crash of the process to the other replicas
/// within a millisecond. They then replace a primary without waiting for a timeout.
///
/// Call it at the very start of `main`, on the main thread. A watchdog is a small child process that runs the same executable, and in that
/// process this function does not return. It is off by default only because a library cannot rely on such a call.
pub fn enable_watchdog() {
    if std::env::var_os(ENVIRONMENT_VARIABLE).is_none() {
        MUTEX_FILE.get_or_init(|| {
            let (mutex, file) = RobustMutex::create()?;
            mutex.lock_until_exit().map(|_| file)
        });
        return;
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
    rustix::thread::set_name(PROCESS_NAME)?;
    let mutex = RobustMutex::open(&File::from(io::stdout().as_fd().try_clone_to_owned()?))?;
    if mutex.lock_until_exit()? {
        let mut secret = BootSecret([0; 16]);
        io::stdin().read_exact(&mut secret.0)?;
        let text = io::read_to_string(io::stdin())?;
        let addresses =
            Vec::from_iter(text.split_whitespace().filter_map(|word| word.parse().ok()));
        send_notices(secret, &addresses);
    }
    Ok(())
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
    input: File,
    secret: BootSecret,
    addresses: Vec<SocketAddr>,
}

impl Watchdog {
    /// Starts a watchdog for the boot of `secret`, or returns `None` if [`enable_watchdog`] has not been called.
    pub fn start(secret: BootSecret) -> io::Result<Option<Self>> {
        let file = match MUTEX_FILE.get() {
            None => return Ok(None),
            Some(Ok(file)) => file.try_clone()?,
            Some(Err(error)) => return Err(io::Error::new(error.kind(), error.to_string())),
        };
        let input = File::from(memfd_create("vsrlog-peers", MemfdFlags::CLOEXEC)?);
        // The link works also after an upgrade has replaced the file. With a process group of its own, the watchdog
        // survives a signal to that of the replica.
        let child = Command::new("/proc/self/exe")
            .arg0(PROCESS_NAME.to_string_lossy().as_ref())
            .env(ENVIRONMENT_VARIABLE, "1")
            .current_dir("/")
            .process_group(0)
            .stdin(input.try_clone()?)
            .stdout(file)
            .stderr(Stdio::null())
            .spawn()?;
        Ok(Some(Self { child, input, secret, addresses: Vec::new() }))
    }

    /// Sets the receivers of the notice. Those beyond the first page of text, which holds at least 68, get none.
    pub fn set_addresses(&mut self, addresses: Vec<SocketAddr>) -> io::Result<()> {
        if addresses == self.addresses {
            return Ok(());
        }
        let mut bytes = self.secret.0.to_vec();
        for word in addresses.iter().map(|address| format!("{address} ")) {
            if bytes.len() + word.len() <= INPUT_SIZE {
                bytes.extend(word.bytes());
            }
        }
        bytes.resize(INPUT_SIZE, b' ');
        self.addresses = addresses;
        self.input.write_all_at(&bytes, 0)
    }
}

impl Drop for Watchdog {
    fn drop(&mut self) {
        let _ = self.child.kill();
        let _ = self.child.wait();
    }
}
