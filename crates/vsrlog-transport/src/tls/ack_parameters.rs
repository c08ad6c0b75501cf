//! Lets an acceptor ask for a longer ACK delay than the 25 ms to which quinn limits its requests.
//!
//! quinn never asks for less than the peer's `min_ack_delay`. So the acceptor raises that transport parameter before quinn
//! reads it. The peer then gets an ordinary `ACK_FREQUENCY` frame, and both ends allow for the delay in their timers.

use std::time::Duration;

use quinn_proto::VarInt;
use quinn_proto::coding::Codec;

/// In milliseconds. It must not be below `min_ack_delay`.
const MAX_ACK_DELAY_ID: VarInt = VarInt::from_u32(0x0b);
/// In microseconds. Only a peer that supports `ACK_FREQUENCY` frames sends it.
const MIN_ACK_DELAY_ID: VarInt = VarInt::from_u32(0xff04_de1b);

/// Returns the encoded transport `parameters` with both delays set to `ack_delay`, or `None` if they are malformed or
/// have no `min_ack_delay`.
pub(super) fn replace_ack_delays(mut parameters: &[u8], ack_delay: Duration) -> Option<Vec<u8>> {
    let (mut output, mut has_min_ack_delay) = (Vec::new(), false);
    while !parameters.is_empty() {
        let start = parameters;
        let id = VarInt::decode(&mut parameters).ok()?;
        let size = VarInt::decode(&mut parameters).ok()?.into_inner();
        parameters = parameters.get(usize::try_from(size).ok()?..)?;
        has_min_ack_delay |= id == MIN_ACK_DELAY_ID;
        if id != MAX_ACK_DELAY_ID && id != MIN_ACK_DELAY_ID {
            output.extend_from_slice(&start[..start.len() - parameters.len()]);
        }
    }
    let delay_ms = ack_delay.as_millis();
    for (id, value) in [(MAX_ACK_DELAY_ID, delay_ms), (MIN_ACK_DELAY_ID, delay_ms * 1000)] {
        let mut encoded_value = Vec::new();
        VarInt::try_from(value).ok()?.encode(&mut encoded_value);
        id.encode(&mut output);
        VarInt::from_u32(encoded_value.len() as u32).encode(&mut output);
        output.append(&mut encoded_value);
    }
    has_min_ack_delay.then_some(output)
}

#[cfg(test)]
mod tests {
    use super::*;

    const IDLE_TIMEOUT: [u8; 3] = [0x01, 1, 60];
    const MIN_ACK_DELAY_PREFIX: [u8; 8] = [0xc0, 0, 0, 0, 0xff, 0x04, 0xde, 0x1b];

    #[test]
    fn only_the_delays_change_and_only_for_a_peer_with_a_minimum() {
        let replace_delays = |bytes: &[u8]| replace_ack_delays(bytes, Duration::from_millis(200));
        let parameters =
            [&MIN_ACK_DELAY_PREFIX[..], &[2, 0x43, 0xe8], &[0x0b, 1, 30], &IDLE_TIMEOUT].concat();
        let expected: [&[u8]; _] = [
            &IDLE_TIMEOUT,
            &[0x0b, 2, 0x40, 200],
            &MIN_ACK_DELAY_PREFIX,
            &[4, 0x80, 3, 0x0d, 0x40],
        ];
        assert_eq!(replace_delays(&parameters), Some(expected.concat()));
        assert_eq!(replace_delays(&IDLE_TIMEOUT), None);
        assert_eq!(replace_delays(&parameters[..parameters.len() - 1]), None);
    }
}
