//! Excludes other writers of a location.
//!
//! A directory has `flock`. In a bucket the lock is a lease: an object that its holder replaces every
//! few seconds with a conditional write. Another process takes it over once it has seen it unchanged for
//! [`EXPIRY`], so no clocks are compared.

use std::fs::{File, TryLockError};
use std::sync::{Arc, Mutex, PoisonError};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use crossbeam_channel::{RecvTimeoutError, Sender};
use object_store::UpdateVersion;

use super::{Location, ObjectError, ObjectStorage};

const RENEWAL_INTERVAL: Duration = Duration::from_secs(2);
const POLL_INTERVAL: Duration = Duration::from_millis(500);
const EXPIRY: Duration = Duration::from_secs(30);

pub(crate) enum WriterLock {
    File(#[expect(dead_code, reason = "closing the file releases the lock")] File),
    Lease { lease: Arc<Lease>, renewal: Option<(Sender<()>, JoinHandle<()>)> },
}

impl WriterLock {
    /// The name of the file or object.
    pub(crate) const NAME: &str = "lock";

    /// Returns `None` if a running process has the lock.
    pub(crate) fn acquire(storage: &Arc<ObjectStorage>) -> Result<Option<Self>, ObjectError> {
        let to_error = |error| storage.create_error("lock", Self::NAME, error);
        if let Location::Directory(path) = storage.get_location() {
            storage.pin_directory().map_err(to_error)?;
            let file = File::create(path.join(Self::NAME)).map_err(to_error)?;
            return match file.try_lock() {
                Ok(()) => Ok(Some(Self::File(file))),
                Err(TryLockError::WouldBlock) => Ok(None),
                Err(TryLockError::Error(error)) => Err(to_error(error)),
            };
        }
        let Some(lease) = Lease::acquire(storage)?.map(Arc::new) else { return Ok(None) };
        storage.lease.get_or_init(|| Arc::downgrade(&lease));
        let ((stop_sender, stop_signal), renewed) = (crossbeam_channel::bounded(0), lease.clone());
        let thread = std::thread::Builder::new().name("vsr-lease".to_owned()).spawn(move || {
            while stop_signal.recv_timeout(RENEWAL_INTERVAL) == Err(RecvTimeoutError::Timeout) {
                // `confirm_ownership` reports a lease that was lost.
                let _ = renewed.renew();
            }
        });
        Ok(Some(Self::Lease { lease, renewal: Some((stop_sender, thread.map_err(to_error)?)) }))
    }

    /// Returns whether the lock is still held. A lease can expire before the caller's next change takes
    /// effect, so that change must be harmless to a later writer.
    pub(crate) fn confirm_ownership(&self) -> Result<bool, ObjectError> {
        match self {
            Self::File(_) => Ok(true),
            Self::Lease { lease, .. } => lease.renew(),
        }
    }
}

impl Drop for WriterLock {
    fn drop(&mut self) {
        let Self::Lease { lease, renewal } = self else { return };
        if let Some((stop_sender, thread)) = renewal.take() {
            drop(stop_sender);
            let _ = thread.join();
        }
        // A lease that cannot be deleted expires.
        if lease.renew().is_ok_and(|is_held| is_held) {
            let _ = lease.storage.delete_batch(&[Self::NAME.to_owned()]);
        }
    }
}

pub(crate) struct Lease {
    storage: Arc<ObjectStorage>,
    /// Starts the content of each version that this holder writes.
    holder_id: String,
    /// Orders the renewals of this holder.
    renewal_mutex: Mutex<()>,
    /// When the last successful write of the lease began.
    renewal_time: Mutex<Instant>,
}

impl Lease {
    fn acquire(storage: &Arc<ObjectStorage>) -> Result<Option<Self>, ObjectError> {
        let holder_id = format!("{:032x}", rand::random::<u128>());
        let lease = Self {
            storage: Arc::clone(storage),
            holder_id,
            renewal_mutex: Mutex::new(()),
            renewal_time: Mutex::new(Instant::now()),
        };
        let (first, start_time) = (lease.read_version()?, Instant::now());
        let mut current = first.clone();
        if first.is_some() {
            tracing::info!("waiting up to {} s for the lock of another process", EXPIRY.as_secs());
        }
        while current.is_some() && start_time.elapsed() < EXPIRY {
            std::thread::sleep(POLL_INTERVAL);
            current = lease.read_version()?;
            if current.is_some() && current != first {
                return Ok(None);
            }
        }
        Ok(lease.write_version(current.map(|(version, _)| version))?.then_some(lease))
    }

    /// Returns whether the lease is held for a while yet. It sends a request only if the renewals have stalled.
    pub(super) fn is_current(&self) -> Result<bool, ObjectError> {
        let renewal_time = *self.renewal_time.lock().unwrap_or_else(PoisonError::into_inner);
        Ok(renewal_time.elapsed() < EXPIRY / 2 || self.renew()?)
    }

    /// The version is read first, because a renewal whose answer was lost may have changed it.
    fn renew(&self) -> Result<bool, ObjectError> {
        let _guard = self.renewal_mutex.lock().unwrap_or_else(PoisonError::into_inner);
        match self.read_version()? {
            Some((version, true)) => self.write_version(Some(version)),
            _ => Ok(false),
        }
    }

    /// Returns the current version, and whether this holder wrote it.
    fn read_version(&self) -> Result<Option<(UpdateVersion, bool)>, ObjectError> {
        let object = self.storage.read_versioned(WriterLock::NAME)?;
        Ok(object.map(|(bytes, version)| (version, bytes.starts_with(self.holder_id.as_bytes()))))
    }

    /// Returns whether this holder has the lease afterwards.
    fn write_version(&self, expected: Option<UpdateVersion>) -> Result<bool, ObjectError> {
        // An entity tag is a hash of the content, so each version needs its own.
        let content = format!("{} {:016x}\n", self.holder_id, rand::random::<u64>());
        let start_time = Instant::now();
        let is_written =
            self.storage.write_if_unchanged(WriterLock::NAME, content.into(), expected)?;
        if is_written {
            *self.renewal_time.lock().unwrap_or_else(PoisonError::into_inner) = start_time;
        }
        // The retry of a write that succeeded fails its condition.
        Ok(is_written || self.read_version()?.is_some_and(|(_, is_own)| is_own))
    }
}
