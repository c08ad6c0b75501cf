//! Numbers that must be unique across processes and machines.

/// Asks the operating system for 128 random bits. A generator in the process, such as that of
/// `rand::random`, gives the same numbers to all children of a `fork`.
pub(crate) fn draw_unique_number() -> u128 {
    let mut bytes = [0; 16];
    getrandom::fill(&mut bytes).expect("the system has a random number generator");
    u128::from_le_bytes(bytes)
}
