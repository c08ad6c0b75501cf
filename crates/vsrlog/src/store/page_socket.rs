//! A Unix socket in the store's directory, through which a backup reads the pages of a running replica. The backup reads
//! everything else from the files, but only one process can open the store.
//!
//! A request is the id of a chunk. The answer is the byte 1 and the content, or 0 if the chunk is unavailable. A
//! connection keeps the checkpoints of its start readable, so a backup finishes however fast the state changes.

use std::fs::{self, File};
use std::io::{self, Read, Write};
use std::num::NonZeroU32;
use std::os::fd::AsRawFd;
use std::os::unix::net;
use std::path::Path;
use std::sync::Arc;
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use bytes::Bytes;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{UnixListener, UnixStream};
use tokio::sync::oneshot;
use tokio::time::{sleep, timeout};
use vsrlog_checkpoint::checkpoint::{CheckpointError, ChunkId, ChunkSources};
use zerocopy::IntoBytes;

/// The store cannot reuse the space of a checkpoint that a connection keeps, so an idle one is closed.
const IDLE_TIMEOUT: Duration = Duration::from_secs(60);
const ACCEPT_RETRY_INTERVAL: Duration = Duration::from_millis(100);

/// Gets the message of a read that has found damage, after which the store refuses every write.
pub(crate) type DamageHandler = Arc<dyn Fn(String) + Send + Sync>;

/// Calls `action` with a path of the socket that fits in a socket address, however long `directory` is.
fn call_with_socket_path<T>(
    directory: &Path,
    action: impl FnOnce(String) -> io::Result<T>,
) -> io::Result<T> {
    let directory = File::open(directory)?;
    action(format!("/proc/self/fd/{}/pages.socket", directory.as_raw_fd()))
}

/// Dropping it ends its thread, and removes the socket.
pub(super) struct PageServer(Option<(oneshot::Sender<()>, JoinHandle<()>)>);

impl PageServer {
    /// The caller has the lock of the data directory, so an existing socket is that of an ended process.
    pub(super) fn start_thread(
        directory: &Path,
        sources: ChunkSources,
        handle_damage: DamageHandler,
    ) -> io::Result<Self> {
        let _ = call_with_socket_path(directory, fs::remove_file);
        let listener = call_with_socket_path(directory, net::UnixListener::bind)?;
        listener.set_nonblocking(true)?;
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        let listener = {
            let _context = runtime.enter();
            UnixListener::from_std(listener)?
        };
        let ((stop_sender, stop_receiver), directory) = (oneshot::channel(), directory.to_owned());
        runtime.spawn(accept_connections(listener, sources, handle_damage));
        let thread = thread::Builder::new().name("pages".to_owned()).spawn(move || {
            let _ = runtime.block_on(stop_receiver);
            let _ = call_with_socket_path(&directory, fs::remove_file);
        })?;
        Ok(Self(Some((stop_sender, thread))))
    }
}

impl Drop for PageServer {
    fn drop(&mut self) {
        if let Some((stop_sender, thread)) = self.0.take() {
            drop(stop_sender);
            let _ = thread.join();
        }
    }
}

async fn accept_connections(
    listener: UnixListener,
    sources: ChunkSources,
    handle_damage: DamageHandler,
) {
    loop {
        match listener.accept().await {
            Ok((stream, _)) => drop(tokio::spawn(serve_connection(
                stream,
                sources.copy_sources(),
                Arc::clone(&handle_damage),
            ))),
            Err(_) => sleep(ACCEPT_RETRY_INTERVAL).await,
        }
    }
}

async fn serve_connection(
    mut stream: UnixStream,
    sources: ChunkSources,
    handle_damage: DamageHandler,
) -> io::Result<()> {
    loop {
        let mut id = ChunkId::default();
        timeout(IDLE_TIMEOUT, stream.read_exact(id.as_mut_bytes())).await??;
        let content = sources.read_chunk(id);
        if let Err(CheckpointError::Fatal(message)) = &content {
            handle_damage(message.clone());
        }
        let answer = content.map_or(vec![0], |content| [&[1], &content[..]].concat());
        timeout(IDLE_TIMEOUT, stream.write_all(&answer)).await??;
    }
}

/// A connection to the [`PageServer`] of a replica.
pub(crate) struct PageClient {
    stream: net::UnixStream,
    rate_mib_s: NonZeroU32,
}

impl PageClient {
    pub(crate) fn connect(data_directory: &Path, rate_mib_s: NonZeroU32) -> io::Result<Self> {
        let directory = data_directory.join(super::DIRECTORY_NAME);
        let stream = call_with_socket_path(&directory, net::UnixStream::connect)?;
        stream.set_read_timeout(Some(IDLE_TIMEOUT))?;
        Ok(Self { stream, rate_mib_s })
    }

    /// Returns the verified content of chunk `id`, if the replica has it. After an error, every call fails.
    pub(crate) fn read_chunk(&mut self, id: ChunkId) -> io::Result<Option<Bytes>> {
        let duration_s = id.size as f64 / (f64::from(self.rate_mib_s.get()) * f64::from(1 << 20));
        let end_time = Instant::now() + Duration::from_secs_f64(duration_s);
        let content = self
            .exchange_messages(id)
            .inspect_err(|_| _ = self.stream.shutdown(std::net::Shutdown::Both))?;
        thread::sleep(end_time.saturating_duration_since(Instant::now()));
        Ok(content.filter(|content| ChunkId::compute(content) == id))
    }

    fn exchange_messages(&mut self, id: ChunkId) -> io::Result<Option<Bytes>> {
        let (mut status, mut content) = ([0], vec![0; id.size as usize]);
        self.stream.write_all(id.as_bytes())?;
        self.stream.read_exact(&mut status)?;
        if status == [0] {
            return Ok(None);
        }
        self.stream.read_exact(&mut content)?;
        Ok(Some(content.into()))
    }
}
