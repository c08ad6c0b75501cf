//! Numbers that must be unique across processes and machines.

use std::time::{SystemTime, UNIX_EPOCH};

use vsrlog_format::types::Checksum;

/// Asks the operating system for 128 random bits. A generator in the process, such as that of
/// `rand::random`, gives the same numbers to all children of a `fork`.
pub fn generate_unique_number() -> u128 {
    let mut bytes = [0; 16];
    getrandom::fill(&mut bytes).expect("the system has a random number generator");
    mix_wall_time(bytes)
}

/// Two runs of a machine's memory image get the same `random_bytes` until the kernel reseeds its generator.
fn mix_wall_time(random_bytes: [u8; 16]) -> u128 {
    let time =
        SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_else(|error| error.duration());
    zerocopy::transmute!(Checksum::compute_salted(time.as_nanos() as u64, &random_bytes))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A read id has 63 bits of the low half.
    #[test]
    fn repeated_random_bytes_give_another_read_id() {
        let generate_read_id = || mix_wall_time([7; 16]) as u64 >> 1;
        let (first_id, time) = (generate_read_id(), SystemTime::now());
        while SystemTime::now() == time {}
        assert_ne!(generate_read_id(), first_id);
    }
}
