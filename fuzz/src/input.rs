//! Reads values from a fuzzer's input, which continues with zeros after its end.

use vsrlog_format::entry::ENTRY_HEADER_SIZE;
use vsrlog_format::types::Checksum;

pub(crate) const CHECKSUM_SIZE: usize = size_of::<Checksum>();
const ENTRY_BODY_CHECKSUM_OFFSET: usize = 32;
pub(crate) const ENTRY_BODY_SIZE_OFFSET: usize = 88;

pub(crate) struct Input<'a>(pub(crate) &'a [u8]);

impl<'a> Input<'a> {
    pub(crate) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub(crate) fn take_bytes(&mut self, max_size: usize) -> &'a [u8] {
        self.0.split_off(..max_size.min(self.0.len())).expect("the range is within the input")
    }

    pub(crate) fn take_byte(&mut self) -> u8 {
        self.0.split_off_first().copied().unwrap_or(0)
    }

    /// Returns a number below `count`.
    pub(crate) fn take_index(&mut self, count: usize) -> usize {
        let high_byte = if count > 256 { self.take_byte() } else { 0 };
        usize::from(u16::from_le_bytes([self.take_byte(), high_byte])) % count
    }

    /// Returns a number below `count` that is spread evenly even if most bytes of the input are extreme.
    pub(crate) fn take_mixed_index(&mut self, count: usize) -> usize {
        let is_empty = self.is_empty();
        let mixed = Checksum::compute(self.take_bytes(3)).to_u64() as usize;
        if is_empty { 0 } else { mixed % count }
    }

    /// Returns up to 255 bytes.
    pub(crate) fn take_slice(&mut self) -> &'a [u8] {
        let size = self.take_byte();
        self.take_bytes(size.into())
    }

    /// Overwrites up to 8 consecutive bytes of `target`, with input or with one repeated byte.
    pub(crate) fn patch_bytes(&mut self, target: &mut [u8]) {
        if target.is_empty() {
            return;
        }
        let (offset, mode) = (self.take_index(target.len()), self.take_byte());
        let repeated_byte = (mode & 8 != 0).then(|| self.take_byte());
        for byte in target[offset..].iter_mut().take(usize::from(mode % 8) + 1) {
            *byte = repeated_byte.unwrap_or_else(|| self.take_byte());
        }
    }
}

pub(crate) fn read_u32(bytes: &[u8], offset: usize) -> u32 {
    u32::from_le_bytes(*bytes[offset..].first_chunk().expect("the field is within the bytes"))
}

pub(crate) fn write_bytes(target: &mut [u8], offset: usize, bytes: &[u8]) {
    target[offset..][..bytes.len()].copy_from_slice(bytes);
}

/// Sets the checksum at the start of `bytes` to that of the remainder.
pub(crate) fn seal_bytes(bytes: &mut [u8]) {
    let checksum = Checksum::compute(&bytes[CHECKSUM_SIZE..]);
    write_bytes(bytes, 0, &checksum.0);
}

/// Recomputes the checksums and the hash chain of the entries at the start of `bytes`, as far as their
/// sizes fit. Returns the last checksum.
pub(crate) fn seal_entries(mut bytes: &mut [u8]) -> Option<[u8; CHECKSUM_SIZE]> {
    let mut last_checksum: Option<[u8; CHECKSUM_SIZE]> = None;
    while let Some(header) = bytes.split_off_mut(..ENTRY_HEADER_SIZE) {
        let body_size = (read_u32(header, ENTRY_BODY_SIZE_OFFSET) as usize).min(bytes.len());
        let body = bytes.split_off_mut(..body_size)?;
        write_bytes(header, ENTRY_BODY_CHECKSUM_OFFSET, &Checksum::compute(body).0);
        last_checksum.inspect(|parent| write_bytes(header, CHECKSUM_SIZE, parent));
        seal_bytes(header);
        last_checksum = header.first_chunk().copied();
    }
    last_checksum
}
