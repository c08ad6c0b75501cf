//! Where a client's identities come from.

use std::fmt;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use vsrlog_format::types::Checksum;

/// Yields numbers that no other client of the cluster ever gets.
///
/// A client calls it for each session and each query, at the time of first use. A generator in the process would
/// be copied by `fork` or with a memory image, and the copies would register the same session and use the same read ids.
#[derive(Clone)]
pub struct RandomSource(Arc<dyn Fn() -> u128 + Send + Sync>);

impl RandomSource {
    /// Uses `sample_number`, which should ask the operating system.
    pub fn new(sample_number: impl Fn() -> u128 + Send + Sync + 'static) -> Self {
        Self(Arc::new(sample_number))
    }

    /// Creates a deterministic source for a simulation. Its clones continue one sequence.
    pub fn from_seed(seed: u128) -> Self {
        let sample_count = AtomicU64::new(0);
        Self::new(move || {
            let salt = sample_count.fetch_add(1, Ordering::Relaxed);
            u128::from_le_bytes(Checksum::compute_salted(salt, &seed.to_le_bytes()).0)
        })
    }

    pub(super) fn sample_number(&self) -> u128 {
        (self.0)()
    }
}

impl fmt::Debug for RandomSource {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("RandomSource").finish_non_exhaustive()
    }
}
