use super::*;

const SOURCE: SocketAddr = SocketAddr::new(std::net::IpAddr::V4(std::net::Ipv4Addr::LOCALHOST), 1);

fn encode_packet(packet_size: usize, max_datagram_size: usize) -> (Vec<u8>, Vec<Vec<u8>>) {
    compute_tables();
    let mut random = fastrand::Rng::with_seed(packet_size as u64);
    let packet: Vec<u8> = (0..packet_size).map(|_| random.u8(..)).collect();
    let mut bytes = Vec::new();
    let datagram_size = append_coded_datagrams(&packet, max_datagram_size, &mut bytes);
    assert!(datagram_size <= max_datagram_size && bytes.len().is_multiple_of(datagram_size));
    (packet, bytes.chunks(datagram_size).map(Vec::from).collect())
}

/// Returns the completed packets with their `is_restored`, and the number of incomplete ones.
fn reassemble_packets<'a>(
    datagrams: impl IntoIterator<Item = &'a Vec<u8>>,
) -> (Vec<(Vec<u8>, bool)>, usize) {
    let mut reassembler = Reassembler::default();
    let packets = (datagrams.into_iter())
        .filter_map(|datagram| reassembler.push_datagram(SOURCE, datagram))
        .map(|packet| (packet.bytes.to_vec(), packet.is_restored));
    (packets.collect(), reassembler.0.len())
}

#[test]
fn packet_is_restored_after_the_loss_of_any_three_datagrams_but_not_of_four() {
    let (packet, datagrams) = encode_packet(compute_fragmented_size(1472).into(), 1472);
    assert_eq!(datagrams.len(), 26);
    let deliver_without = |lost: &[usize]| {
        let indexes = (0..26).filter(|index| !lost.contains(index));
        reassemble_packets(indexes.map(|index| &datagrams[index]))
    };
    assert_eq!(deliver_without(&[]), (vec![(packet.clone(), false)], 0));
    for first in 0..26 {
        for second in first..26 {
            for third in second..26 {
                let expected = (vec![(packet.clone(), first < 23)], 0);
                assert!(
                    deliver_without(&[first, second, third]) == expected,
                    "{first} {second} {third}"
                );
            }
        }
    }
    assert_eq!(deliver_without(&[0, 7, 8, 25]), (vec![], 1));
}

#[test]
fn packets_of_all_sizes_are_restored_after_the_loss_of_their_first_datagram() {
    for max_datagram_size in [1200, 1451, 1472, 8952] {
        let sizes = (max_datagram_size + 1..MAX_FRAGMENTED_SIZE.into()).step_by(211);
        for packet_size in sizes.chain([MAX_FRAGMENTED_SIZE.into()]) {
            let (packet, datagrams) = encode_packet(packet_size, max_datagram_size);
            assert!(
                reassemble_packets(&datagrams[1..]) == (vec![(packet, true)], 0),
                "{packet_size}"
            );
        }
    }
}

#[test]
fn damaged_truncated_and_repeated_datagrams_do_not_change_the_packet() {
    let (packet, intact) = encode_packet(12_000, 1200);
    // Damage to the first 8 bytes can make the datagram look like a QUIC packet, which QUIC rejects.
    for offset in 8..intact[3].len() {
        let mut datagrams = intact.clone();
        datagrams[3][offset] ^= 1 << (offset % 8);
        datagrams[5].truncate(offset.max(size_of::<PacketLabel>()));
        datagrams.insert(1, intact[0].clone());
        assert!(reassemble_packets(&datagrams) == (vec![(packet.clone(), true)], 0), "{offset}");
    }
}
