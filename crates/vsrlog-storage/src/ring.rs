//! Synchronous writes through io_uring, for comparison with `pwrite`. See `journal/io-uring.md`.

#![allow(unsafe_code)]

use std::cell::RefCell;
use std::fs::File;
use std::io;
use std::os::fd::AsRawFd;

use io_uring::{IoUring, opcode, types};

thread_local! {
    static RING: RefCell<Option<IoUring>> = const { RefCell::new(None) };
}

/// Writes all of `bytes` to `file` at `offset`.
pub(crate) fn write_all_at(file: &File, mut bytes: &[u8], mut offset: u64) -> io::Result<()> {
    RING.with_borrow_mut(|ring| {
        let ring = match ring {
            Some(ring) => ring,
            None => ring.insert(IoUring::new(1)?),
        };
        while !bytes.is_empty() {
            let descriptor = types::Fd(file.as_raw_fd());
            let write = opcode::Write::new(descriptor, bytes.as_ptr(), bytes.len() as u32);
            // SAFETY: `bytes` and `file` outlive the write, because the loop below waits for it.
            unsafe { ring.submission().push(&write.offset(offset).build()) }
                .expect("the previous write has completed");
            let result = loop {
                if let Err(error) = ring.submit_and_wait(1) {
                    assert_eq!(error.kind(), io::ErrorKind::Interrupted, "{error}");
                }
                if let Some(completion) = ring.completion().next() {
                    break completion.result();
                }
            };
            match usize::try_from(result) {
                Ok(0) => return Err(io::ErrorKind::WriteZero.into()),
                Ok(size) => (bytes, offset) = (&bytes[size..], offset + size as u64),
                Err(_) => return Err(io::Error::from_raw_os_error(-result)),
            }
        }
        Ok(())
    })
}
