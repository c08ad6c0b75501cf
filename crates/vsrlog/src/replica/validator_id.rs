//! Identifies the code of a validator, so that replicas can tell whether they accept the same requests.

use std::fs::File;
use std::io::{self, Read};
use std::num::NonZeroU64;
use std::sync::LazyLock;

use vsrlog_executor::state_machine::{IdentifiedValidator, RequestValidator};
use vsrlog_format::types::Checksum;

/// The running file, even after an upgrade has replaced the one at its path.
const EXECUTABLE_PATH: &str = "/proc/self/exe";
const BLOCK_BYTES: u64 = 1 << 20;

/// An unreadable executable counts as different from every other.
pub(super) static EXECUTABLE_CHECKSUM: LazyLock<u64> = LazyLock::new(|| {
    compute_executable_checksum().unwrap_or_else(|error| {
        tracing::warn!(%error, "cannot read {EXECUTABLE_PATH}, so each request takes another round trip");
        crate::random::generate_unique_number() as u64
    })
});

fn compute_executable_checksum() -> io::Result<u64> {
    let (file, mut block, mut checksum) = (File::open(EXECUTABLE_PATH)?, Vec::new(), 0);
    while (&file).take(BLOCK_BYTES).read_to_end(&mut block)? > 0 {
        checksum = Checksum::compute_salted(checksum, &block).to_u64();
        block.clear();
    }
    Ok(checksum)
}

/// The id covers the executable and the offset of `function` in it, which does not depend on the load address.
pub(super) fn identify_validator(function: RequestValidator) -> IdentifiedValidator {
    let offset = (function as usize).wrapping_sub((&raw const EXECUTABLE_CHECKSUM).addr());
    let checksum = Checksum::compute_salted(*EXECUTABLE_CHECKSUM, &offset.to_le_bytes());
    IdentifiedValidator { function, id: NonZeroU64::MIN | checksum.to_u64() }
}
