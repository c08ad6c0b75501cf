"""Reads segments of the history, in the formats of segment_map.rs and stamp.rs in vsrlog-storage."""

import itertools
import struct
from pathlib import Path

BLOCK_SIZE, CHECKSUM_SIZE, SECTOR_SIZE, STAMP_SIZE = 4096, 16, 512, 8
PAYLOAD_SIZE = BLOCK_SIZE - CHECKSUM_SIZE
# A part's header and a piece both have this layout.
FOUR_INTEGERS = struct.Struct("<4I")


def split_bytes(data, size):
    return [data[start : start + size] for start in range(0, len(data), size)]


def read_segment(path):
    """Return the blocks of the segment at path, whether it is one file or linked, or None if a file is missing."""
    try:
        return Path(path).read_bytes() if Path(path).exists() else compose_linked_segment(path)
    except FileNotFoundError:
        return None


def compose_linked_segment(path):
    map_blocks, log_contents, blocks = Path(f"{path}.map").read_bytes(), {}, []

    def read_log_content(link_index):
        if link_index not in log_contents:
            sectors = split_bytes(Path(f"{path}.log-{link_index}").read_bytes(), SECTOR_SIZE)
            log_contents[link_index] = b"".join(sector[:-STAMP_SIZE] for sector in sectors)
        return log_contents[link_index]

    # The continuation of the first record follows the first blocks of all parts.
    part_count = FOUR_INTEGERS.unpack_from(map_blocks)[3]
    for record in itertools.islice(split_bytes(map_blocks, BLOCK_SIZE), part_count):
        block_count, piece_count, record_size, next_block = FOUR_INTEGERS.unpack_from(record)
        record += map_blocks[next_block * BLOCK_SIZE :][:record_size]
        pieces_start = FOUR_INTEGERS.size + block_count * CHECKSUM_SIZE
        literals_start = pieces_start + piece_count * FOUR_INTEGERS.size
        content = bytearray(record[literals_start:record_size])
        pieces = FOUR_INTEGERS.iter_unpack(record[pieces_start:literals_start])
        for offset, size, link_index, log_offset in pieces:
            content[offset:offset] = read_log_content(link_index)[log_offset : log_offset + size]
        checksums = split_bytes(record[FOUR_INTEGERS.size : pieces_start], CHECKSUM_SIZE)
        for checksum, payload in zip(checksums, split_bytes(content, PAYLOAD_SIZE), strict=False):
            blocks.append(checksum + payload.ljust(PAYLOAD_SIZE, b"\0"))
    return b"".join(blocks)
