//! Ends a recursion over a value with an error before it overflows the stack, which would abort the process.
//!
//! A limit on the depth cannot do that, because the size of a frame depends on the application's type.

use super::{STATE_STACK_BYTES, ValueError};

/// The remainder is for the callers, and for the last level.
const MAX_STACK_BYTES: usize = STATE_STACK_BYTES / 16 * 15;

#[derive(Clone, Copy)]
pub(super) struct StackLimit {
    start_address: usize,
}

impl StackLimit {
    /// Measures from the caller's frame.
    #[inline]
    pub(super) fn new() -> Self {
        Self { start_address: get_stack_address() }
    }

    #[inline]
    pub(super) fn check_usage(self) -> Result<(), ValueError> {
        if self.start_address.abs_diff(get_stack_address()) <= MAX_STACK_BYTES {
            return Ok(());
        }
        Err(ValueError::new(format_args!(
            "the value's levels of nesting need over {MAX_STACK_BYTES} bytes of stack"
        )))
    }
}

#[inline]
fn get_stack_address() -> usize {
    let marker = 0_u8;
    (&raw const marker).addr()
}
