//! Secrets and connection ids.

/// Returns random bytes that differ between the children of a `fork`, unlike those of the thread's
/// generator, from which quinn samples its default keys.
pub(crate) fn generate_bytes<const SIZE: usize>() -> [u8; SIZE] {
    let mut bytes = [0; SIZE];
    aws_lc_rs::rand::fill(&mut bytes).expect("the system has a random number generator");
    bytes
}
