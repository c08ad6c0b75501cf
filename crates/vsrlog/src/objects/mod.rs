//! Named immutable objects in a directory or a bucket, for archives and backups.
//!
//! A write is atomic, and durable on return. A call blocks its thread, but runs on the threads of a
//! private runtime. So it ends at its timeout or at [`ObjectStorage::cancel_calls`] even if the server or
//! the file system hangs, and nothing ever waits for those threads.

mod cloud;
mod conditional;
mod key_records;
mod keys;
mod lock;
mod private_prefix;
mod redaction;
mod root_identity;
mod segments;
mod staged_files;
#[cfg(test)]
mod tests;

use std::ops::Range;
use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, MutexGuard, OnceLock, PoisonError, Weak};
use std::time::{Duration, Instant};

use bytes::Bytes;
use crossbeam_channel::{Receiver, Sender};
use futures_util::{StreamExt, TryStreamExt, stream};
use object_store::local::LocalFileSystem;
use object_store::path::Path;
use object_store::prefix::PrefixStore;
use object_store::{ObjectStore, ObjectStoreExt};
use rustix::io::Errno;
use tokio::runtime::{Handle, Runtime};
use tokio::sync::Semaphore;
use vsrlog_transport::{ThreadClass, read_thread_limit};

pub(crate) use self::keys::Keys;
pub(crate) use self::lock::WriterLock;
use self::redaction::redact_secrets;
use self::root_identity::RootIdentity;
pub(crate) use self::segments::SegmentObjects;
pub(crate) use vsrlog_client::location::Location;

/// The limit of one attempt of a call.
const TIMEOUT: Duration = Duration::from_secs(120);
/// The limit of a call that reads a range, for which a client may wait, and its increase per MiB.
const RANGE_TIMEOUT: Duration = Duration::from_secs(10);
const RANGE_TIMEOUT_PER_MIB: Duration = Duration::from_secs(4);
/// A call is repeated for this long after a transient error. The delay doubles from the minimum to the maximum.
const RETRY_TIMEOUT: Duration = Duration::from_secs(90);
const MIN_RETRY_BACKOFF: Duration = Duration::from_millis(200);
const MAX_RETRY_BACKOFF: Duration = Duration::from_secs(5);
/// Bounds the threads and the buffers that a hung file system can hold. Further calls wait.
const MAX_CALL_COUNT: usize = 64;
/// Calls that hang may occupy one in this many of the threads that the process is allowed.
const THREAD_LIMIT_DIVISOR: u64 = 16;
/// The number of objects that one request of S3 deletes.
const DELETE_BATCH_COUNT: usize = 1_000;

/// A call on an object store failed. A write or a deletion may still have taken effect.
#[derive(Clone, Debug, thiserror::Error)]
#[error("cannot {operation} {}: {reason}", path.display())]
pub struct ObjectError {
    operation: &'static str,
    path: PathBuf,
    reason: String,
    is_media_error: bool,
    is_transient: bool,
}

impl ObjectError {
    /// Returns whether the file system reported damage, such as a bad sector.
    pub(crate) fn is_media_error(&self) -> bool {
        self.is_media_error
    }
}

pub(crate) struct ObjectStorage {
    location: Location,
    /// The file with the [`Keys`] of chunks and segments.
    key_file: Option<PathBuf>,
    backend: Backend,
    /// The directory that a writer has locked or pinned. Every later call must act on that one.
    locked_root: OnceLock<RootIdentity>,
    /// The lease that a writer has acquired.
    lease: OnceLock<Weak<lock::Lease>>,
    retry_timeout: Duration,
    /// Whether any call has succeeded.
    has_succeeded: AtomicBool,
    handle: Handle,
    call_permits: Arc<Semaphore>,
    /// The runtime, and a sender that is never sent on. Dropping it ends every waiting call.
    running: Mutex<Option<(Runtime, Sender<()>)>>,
    cancel_signal: Receiver<()>,
}

#[derive(Clone)]
enum Backend {
    Directory(PathBuf),
    Bucket(Arc<dyn ObjectStore>),
}

impl Backend {
    /// A directory is resolved for each call. If it is missing, for example because it is not mounted,
    /// the call fails; otherwise a write would create it, and a read would report a missing object.
    async fn open_store(self) -> Result<Arc<dyn ObjectStore>, object_store::Error> {
        match self {
            Self::Bucket(store) => Ok(store),
            Self::Directory(path) => {
                let store = tokio::task::spawn_blocking(|| LocalFileSystem::new_with_prefix(path));
                Ok(Arc::new(store.await??.with_fsync(true).with_automatic_cleanup(true)))
            }
        }
    }
}

impl ObjectStorage {
    /// Neither sends a request nor accesses the directory.
    pub(crate) fn open(location: &Location) -> Result<Self, ObjectError> {
        let to_error = |reason| ObjectError {
            operation: "open",
            path: location.to_path(),
            reason,
            is_media_error: false,
            is_transient: false,
        };
        let backend = match location {
            Location::Directory(path) => Backend::Directory(path.clone()),
            Location::Bucket(url) => {
                let prefix = Path::from_url_path(url.path()).expect("the location was validated");
                let client = cloud::create_client(url)
                    .map_err(|message| to_error(redact_secrets(&message)))?;
                Backend::Bucket(Arc::new(PrefixStore::new(client, prefix)))
            }
        };
        let runtime = tokio::runtime::Builder::new_multi_thread()
            .worker_threads(2)
            .max_blocking_threads(compute_blocking_thread_count(read_thread_limit()))
            .thread_name("vsr-objects")
            .on_thread_start(|| ThreadClass::Background.assign_current_thread())
            .enable_all()
            .build()
            .map_err(|error| to_error(error.to_string()))?;
        let (cancel_sender, cancel_signal) = crossbeam_channel::bounded(0);
        Ok(Self {
            location: location.clone(),
            key_file: None,
            backend,
            locked_root: OnceLock::new(),
            lease: OnceLock::new(),
            retry_timeout: RETRY_TIMEOUT,
            has_succeeded: AtomicBool::new(false),
            handle: runtime.handle().clone(),
            call_permits: Arc::new(Semaphore::new(MAX_CALL_COUNT)),
            running: Mutex::new(Some((runtime, cancel_sender))),
            cancel_signal,
        })
    }

    /// Neither reads `key_file` nor changes any call. The callers encrypt chunks and segments with its keys.
    pub(crate) fn set_key_file(&mut self, key_file: Option<PathBuf>) {
        self.key_file = key_file;
    }

    /// Makes a call fail at its first error, for a caller that has other sources.
    fn disable_retries(&mut self) {
        self.retry_timeout = Duration::ZERO;
    }

    pub(crate) fn get_location(&self) -> &Location {
        &self.location
    }

    /// Makes each later call fail unless the path still names the current directory. A bucket needs no such check.
    fn pin_directory(&self) -> std::io::Result<()> {
        if let Location::Directory(path) = &self.location {
            let root = RootIdentity::read_from(path)?;
            self.locked_root.get_or_init(|| root);
        }
        Ok(())
    }

    /// Creates a missing directory, and makes each later call fail if it is unmounted or replaced.
    pub(crate) fn create_pinned_directory(&self) -> Result<(), ObjectError> {
        self.create_directory()?;
        self.pin_directory().map_err(|error| self.create_error("open", "", error))
    }

    /// Creates a missing directory, which only its owner can read. A bucket must exist.
    pub(crate) fn create_directory(&self) -> Result<(), ObjectError> {
        let Location::Directory(path) = &self.location else { return Ok(()) };
        vsrlog_storage::create_directory(path, 0o700)
            .map_err(|error| self.create_error("create", "", error))
    }

    /// Makes the names durable that lead to an existing directory.
    fn sync_root_ancestors(&self) -> Result<(), ObjectError> {
        let Location::Directory(root) = self.location.clone() else { return Ok(()) };
        self.run_attempt("sync", "", TIMEOUT, |_, _| async move {
            let task = tokio::task::spawn_blocking(move || vsrlog_storage::sync_ancestors(&root));
            task.await?.map_err(convert_io_error)
        })
    }

    /// Creates or replaces an object. Retries can outlast a lease, so no attempt begins after its loss.
    pub(crate) fn write_object(&self, name: &str, bytes: Bytes) -> Result<(), ObjectError> {
        self.retry_transient_errors(|| {
            if let Some(lease) = self.lease.get().and_then(Weak::upgrade)
                && !lease.is_current()?
            {
                return Err(self.create_error("write", name, "another process has taken the lock"));
            }
            let bytes = bytes.clone();
            Ok(self.run_attempt("write", name, TIMEOUT, |store, path| async move {
                store.put(&path, bytes.into()).await.map(drop)
            }))
        })
    }

    /// Makes the existing object or prefix `name` durable, with the directories that lead to it. A writer that
    /// was interrupted leaves them visible but unsynced. A bucket shows only durable objects.
    pub(crate) fn sync_object(&self, name: &str) -> Result<(), ObjectError> {
        self.sync_paths(name, Err)
    }

    /// Makes the deletions directly below `prefix` durable, also those of an interrupted process. A deletion removes
    /// the directories that it leaves empty, so `prefix` may be missing.
    pub(crate) fn sync_deletions(&self, prefix: &str) -> Result<(), ObjectError> {
        self.sync_paths(prefix, staged_files::ignore_missing)
    }

    /// Syncs `name` and each directory from there up to the root, and passes each error to `handle_error`.
    fn sync_paths(
        &self,
        name: &str,
        handle_error: fn(std::io::Error) -> std::io::Result<()>,
    ) -> Result<(), ObjectError> {
        let Location::Directory(root) = &self.location else { return Ok(()) };
        let paths =
            Vec::from_iter(std::path::Path::new(name).ancestors().map(|path| root.join(path)));
        let sync_path = move |path: &PathBuf| {
            std::fs::File::open(path).and_then(|file| file.sync_all()).or_else(handle_error)
        };
        self.run_call("sync", name, TIMEOUT, move |_, _| async move {
            let task = tokio::task::spawn_blocking(move || paths.iter().try_for_each(sync_path));
            task.await?.map_err(convert_io_error)
        })
    }

    /// Returns `None` if the object does not exist.
    pub(crate) fn read_object(&self, name: &str) -> Result<Option<Bytes>, ObjectError> {
        self.run_call("read", name, TIMEOUT, |store, path| async move {
            allow_missing(async { store.get(&path).await?.bytes().await }.await)
        })
    }

    /// Returns `None` if the object does not exist, or ends before `range` does.
    pub(crate) fn read_range(
        &self,
        name: &str,
        range: Range<u64>,
    ) -> Result<Option<Bytes>, ObjectError> {
        let timeout =
            RANGE_TIMEOUT + RANGE_TIMEOUT_PER_MIB * ((range.end - range.start) >> 20) as u32;
        self.run_call("read", name, timeout, |store, path| async move {
            match allow_missing(store.get_range(&path, range.clone()).await) {
                Ok(bytes) => {
                    Ok(bytes.filter(|bytes| bytes.len() as u64 == range.end - range.start))
                }
                // A range that starts after the end has no error variant of its own.
                Err(error) => match store.head(&path).await {
                    Ok(metadata) if metadata.size < range.end => Ok(None),
                    _ => Err(error),
                },
            }
        })
    }

    /// Returns `None` if the object does not exist.
    pub(crate) fn read_size(&self, name: &str) -> Result<Option<u64>, ObjectError> {
        self.run_call("read", name, TIMEOUT, |store, path| async move {
            allow_missing(store.head(&path).await.map(|metadata| metadata.size))
        })
    }

    /// Returns the names of the objects and of the prefixes that are directly below `prefix`.
    pub(crate) fn list_children(&self, prefix: &str) -> Result<Vec<String>, ObjectError> {
        self.run_call("list", prefix, TIMEOUT, |store, path| async move {
            let list = store.list_with_delimiter(Some(&path)).await?;
            let objects = list.objects.into_iter().map(|object| object.location);
            Ok(objects.chain(list.common_prefixes).map(String::from).collect())
        })
    }

    /// Deletes those of `names` that exist. `confirm` is called before each attempt, so that the retry of a
    /// deletion does not outlive the [`WriterLock`] of its caller. [`Self::sync_deletions`] makes them durable.
    pub(crate) fn delete_objects<E: From<ObjectError>>(
        &self,
        names: &[String],
        confirm: &dyn Fn() -> Result<(), E>,
    ) -> Result<(), E> {
        names.chunks(DELETE_BATCH_COUNT).try_for_each(|names| {
            self.retry_transient_errors(|| confirm().map(|()| self.delete_batch(names)))
        })
    }

    fn delete_batch(&self, names: &[String]) -> Result<(), ObjectError> {
        let paths: Vec<_> = names.iter().map(Path::parse).collect();
        self.run_attempt("delete", &names[0], TIMEOUT, |store, _| async move {
            let results = store.delete_stream(stream::iter(paths).err_into().boxed());
            results.map(|result| allow_missing(result).map(drop)).try_collect().await
        })
    }

    /// Makes the current calls and all later ones fail at once.
    pub(crate) fn cancel_calls(&self) {
        let running = self.lock_running().take();
        if let Some((runtime, _cancel_sender)) = running {
            runtime.shutdown_background();
        }
    }

    fn lock_running(&self) -> MutexGuard<'_, Option<(Runtime, Sender<()>)>> {
        self.running.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Repeats `call` after a transient error. `timeout` limits each attempt.
    fn run_call<T: Send + 'static, F: Future<Output = object_store::Result<T>> + Send>(
        &self,
        operation: &'static str,
        name: &str,
        timeout: Duration,
        call: impl FnOnce(Arc<dyn ObjectStore>, Path) -> F + Clone + Send + 'static,
    ) -> Result<T, ObjectError> {
        self.retry_transient_errors(|| Ok(self.run_attempt(operation, name, timeout, call.clone())))
    }

    /// The outer error of `attempt` ends the retries. They last for `retry_timeout` from the first failure.
    fn retry_transient_errors<T, E: From<ObjectError>>(
        &self,
        attempt: impl Fn() -> Result<Result<T, ObjectError>, E>,
    ) -> Result<T, E> {
        let mut result = attempt()?;
        let (start_time, mut backoff) = (Instant::now(), MIN_RETRY_BACKOFF);
        while result.as_ref().is_err_and(|error| error.is_transient)
            && start_time.elapsed() < self.retry_timeout
        {
            // A cancellation ends the delay, and fails the next attempt.
            let _ = self.cancel_signal.recv_timeout(backoff);
            backoff = (backoff * 2).min(MAX_RETRY_BACKOFF);
            result = attempt()?;
        }
        Ok(result?)
    }

    fn run_attempt<T: Send + 'static, F: Future<Output = object_store::Result<T>> + Send>(
        &self,
        operation: &'static str,
        name: &str,
        timeout: Duration,
        call: impl FnOnce(Arc<dyn ObjectStore>, Path) -> F + Send + 'static,
    ) -> Result<T, ObjectError> {
        let path = Path::parse(name).map_err(|error| self.create_error(operation, name, error))?;
        let ((sender, receiver), backend) = (crossbeam_channel::bounded(1), self.backend.clone());
        let permits = Arc::clone(&self.call_permits);
        let root = self.locked_root.get().cloned();
        let task = self.handle.spawn(async move {
            if let Ok(_permit) = tokio::time::timeout(timeout, permits.acquire()).await {
                let call = async { call(backend.open_store().await?, path).await };
                let _ = sender.send(match root {
                    Some(root) => root.run_checked(call).await,
                    None => call.await,
                });
            }
        });
        let result = crossbeam_channel::select! {
            recv(receiver) -> result => result.ok(),
            recv(self.cancel_signal) -> _ => None,
            default(timeout) => None,
        };
        // A system call cannot be aborted, so its task keeps the permit.
        if matches!(self.backend, Backend::Bucket(_)) {
            task.abort();
        }
        let is_media_error = matches!(&result, Some(Err(error)) if has_media_error(error));
        // An endpoint that has never answered is probably wrong, which the user should learn at once.
        let has_succeeded =
            self.has_succeeded.fetch_or(matches!(result, Some(Ok(_))), Ordering::Relaxed);
        let is_transient = matches!(self.backend, Backend::Bucket(_))
            && match &result {
                Some(Ok(_)) => false,
                Some(Err(error)) => {
                    cloud::is_server_error(error) || has_succeeded && cloud::is_network_error(error)
                }
                None => has_succeeded && self.lock_running().is_some(),
            };
        let result = match result {
            Some(result) => result.map_err(|error| describe_error(&error)),
            None if self.lock_running().is_none() => Err("the call was cancelled".to_owned()),
            None => Err(format!("no answer within {} s", timeout.as_secs())),
        };
        result.map_err(|reason| ObjectError {
            is_media_error,
            is_transient,
            ..self.create_error(operation, name, reason)
        })
    }

    fn create_error(
        &self,
        operation: &'static str,
        name: &str,
        cause: impl ToString,
    ) -> ObjectError {
        ObjectError {
            operation,
            path: self.location.join_name(name),
            reason: cause.to_string(),
            is_media_error: false,
            is_transient: false,
        }
    }
}

impl Drop for ObjectStorage {
    fn drop(&mut self) {
        self.cancel_calls();
    }
}

fn compute_blocking_thread_count(thread_limit: Option<u64>) -> usize {
    (thread_limit.unwrap_or(u64::MAX) / THREAD_LIMIT_DIVISOR).clamp(1, MAX_CALL_COUNT as u64)
        as usize
}

fn convert_io_error(error: std::io::Error) -> object_store::Error {
    object_store::Error::Generic { store: "LocalFileSystem", source: error.into() }
}

fn allow_missing<T>(result: object_store::Result<T>) -> object_store::Result<Option<T>> {
    match result {
        Err(object_store::Error::NotFound { .. }) => Ok(None),
        result => result.map(Some),
    }
}

/// ext4 and XFS report a wrong checksum as `EBADMSG`.
fn has_media_error(error: &(dyn std::error::Error + 'static)) -> bool {
    std::iter::successors(Some(error), |error| error.source())
        .filter_map(|error| Errno::from_io_error(error.downcast_ref()?))
        .any(|code| [Errno::IO, Errno::BADMSG].contains(&code))
}

/// Returns one line that includes the root cause, which the message of an HTTP error leaves out.
fn describe_error(error: &(dyn std::error::Error + 'static)) -> String {
    let mut text = error.to_string();
    let root_cause = std::iter::successors(Some(error), |error| error.source()).last();
    if let Some(cause) = root_cause.map(ToString::to_string).filter(|cause| !text.contains(cause)) {
        text = format!("{text}: {cause}");
    }
    redact_secrets(&text).split_whitespace().collect::<Vec<_>>().join(" ")
}
