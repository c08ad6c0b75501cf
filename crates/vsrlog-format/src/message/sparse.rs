//! The body of a heartbeat, which omits its zero words.
//!
//! Many fields are zero in a healthy cluster, and 200 heartbeats per second would otherwise fill a slow link.

use zerocopy::IntoBytes;

use super::{DecodeError, Heartbeat};

type Word = [u8; 8];

const ZERO_WORD: Word = [0; 8];
const WORD_COUNT: usize = size_of::<Heartbeat>() / size_of::<Word>();
const BITMAP_SIZE: usize = WORD_COUNT.div_ceil(8);
const _: () = assert!(size_of::<Heartbeat>().is_multiple_of(size_of::<Word>()));

impl Heartbeat {
    /// Returns the body of the message: a bitmap of the nonzero 8-byte words, and then those words.
    pub fn encode_body(&self) -> Vec<u8> {
        let mut body = Vec::with_capacity(BITMAP_SIZE + size_of::<Self>());
        body.resize(BITMAP_SIZE, 0);
        for (index, word) in self.as_bytes().as_chunks().0.iter().enumerate() {
            if *word != ZERO_WORD {
                body[index / 8] |= 1 << (index % 8);
                body.extend_from_slice(word);
            }
        }
        body
    }
}

/// Returns the bytes of the heartbeat with `body`. Each heartbeat has only one valid body.
pub(super) fn expand_heartbeat(body: &[u8]) -> Result<Vec<u8>, DecodeError> {
    let expand_words = || {
        let (bitmap, words) = body.split_first_chunk::<BITMAP_SIZE>()?;
        let (words, []) = words.as_chunks() else { return None };
        let bit_count: u32 = bitmap.iter().map(|byte| byte.count_ones()).sum();
        let mut remaining = words.iter().copied();
        let mut bytes = Vec::with_capacity(size_of::<Heartbeat>());
        for index in 0..WORD_COUNT {
            let is_present = (bitmap[index / 8] >> (index % 8)) & 1 == 1;
            bytes.extend(if is_present { remaining.next()? } else { ZERO_WORD });
        }
        let is_exact = remaining.next().is_none() && bit_count as usize == words.len();
        (is_exact && !words.contains(&ZERO_WORD)).then_some(bytes)
    };
    expand_words().ok_or(DecodeError::InvalidField("heartbeat bitmap"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn body_must_have_one_nonzero_word_for_each_bit() {
        let create_body =
            |bits: u8, words: &[u8]| [&[bits], &[0; BITMAP_SIZE - 1][..], words].concat();
        let bytes = expand_heartbeat(&create_body(0b10, &[7; 8])).unwrap();
        assert_eq!(bytes, [&[0; 8][..], &[7; 8], &[0; size_of::<Heartbeat>() - 16]].concat());

        for words in [&[][..], &[0; 8], &[7; 9], &[7; 16]] {
            assert!(expand_heartbeat(&create_body(0b10, words)).is_err(), "{words:?}");
        }
        assert!(expand_heartbeat(&[0; BITMAP_SIZE - 1]).is_err());
    }
}
