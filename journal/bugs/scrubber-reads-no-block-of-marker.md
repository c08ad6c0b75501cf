# The scrubber panicked on a marker with a payload

- **Symptom:** The fuzz target `wal` found an index out of range in `read_content`.
- **Cause:** A header with a valid checksum was both a marker and several blocks long, which no writer produces. The scrubber took the
  end of the blocks to read from the position of the next record. For a marker that is its own position, so it read no block.
- **Fix:** The scrubber computes that end from the count of blocks.
- **Test:** `scrubber_survives_a_marker_with_the_payload_size_of_several_blocks`.
