//! The keys of a location's `key_file`, and the encryption of chunks and of the blocks of segments.
//!
//! The cipher is AES-256-GCM-SIV. An id is a hash of its content, so it serves as the nonce, and all replicas write equal
//! objects. An encrypted block has its tag instead of its checksum, so it keeps its size and its offset. A reader tries
//! each key, because a location can have objects from before a rotation. See `journal/encryption.md`.

use std::path::Path;

use aws_lc_rs::aead::{AES_256_GCM_SIV, Aad, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};
use bytes::Bytes;
use vsrlog_checkpoint::checkpoint::ChunkId;
use vsrlog_checkpoint::checkpoint::block::{
    BLOCK_SIZE, PAYLOAD_SIZE, decode_block, encode_payload,
};
use zeroize::Zeroizing;

const TAG_SIZE: usize = BLOCK_SIZE - PAYLOAD_SIZE;

struct Key {
    id: String,
    cipher: LessSafeKey,
}

/// The last key encrypts. Without any, objects are stored as they are.
#[derive(Default)]
pub(crate) struct Keys(Vec<Key>);

impl Key {
    /// Parses 64 hexadecimal digits.
    fn parse(text: &str) -> Option<Self> {
        let mut secret = Zeroizing::new([0; 32]);
        hex::decode_to_slice(text, &mut *secret).ok()?;
        let id = hex::encode(&blake3::derive_key("vsrlog object key id", &*secret)[..8]);
        let key = UnboundKey::new(&AES_256_GCM_SIV, &*secret).expect("the key has 32 bytes");
        Some(Self { id, cipher: LessSafeKey::new(key) })
    }

    /// Returns `content` encrypted as part `index` of `id`, followed by its tag.
    fn encrypt_part(&self, id: ChunkId, index: usize, content: &[u8]) -> Vec<u8> {
        let mut bytes = Vec::with_capacity(content.len() + TAG_SIZE);
        bytes.extend_from_slice(content);
        (self.cipher.seal_in_place_append_tag(
            create_nonce(id, index),
            Aad::from(id.hash),
            &mut bytes,
        ))
        .expect("a chunk is smaller than the cipher's limit of 64 GiB");
        bytes
    }

    fn decrypt_part(&self, id: ChunkId, index: usize, stored: &[u8]) -> Option<Vec<u8>> {
        let (mut bytes, nonce) = (stored.to_vec(), create_nonce(id, index));
        let size = self.cipher.open_in_place(nonce, Aad::from(id.hash), &mut bytes).ok()?.len();
        bytes.truncate(size);
        Some(bytes)
    }
}

fn create_nonce(id: ChunkId, index: usize) -> Nonce {
    let mut nonce = [0; NONCE_LEN];
    nonce[..8].copy_from_slice(&id.hash[..8]);
    nonce[8..].copy_from_slice(&(index as u32).to_le_bytes());
    Nonce::assume_unique_for_key(nonce)
}

impl Keys {
    /// Reads a file with one key on each line. An error never quotes it.
    pub(super) fn load(path: &Path) -> Result<Self, String> {
        let result = std::fs::read(path).map(Zeroizing::new).map_err(|error| error.to_string());
        (result.and_then(|bytes| Self::parse(&bytes)))
            .map_err(|reason| format!("key_file {}: {reason}", path.display()))
    }

    fn parse(bytes: &[u8]) -> Result<Self, String> {
        let text = str::from_utf8(bytes).map_err(|_| "it is not UTF-8 text")?;
        let keys: Vec<_> = (1..)
            .zip(text.trim_start_matches('\u{feff}').lines().map(str::trim))
            .filter(|(_, line)| !line.is_empty() && !line.starts_with('#'))
            .map(|(number, line)| {
                Key::parse(line).ok_or(format!("line {number} is not 64 hexadecimal digits"))
            })
            .collect::<Result<_, _>>()?;
        match keys.is_empty() {
            true => Err("it has no key; add one with `openssl rand -hex 32`".to_owned()),
            false => Ok(Self(keys)),
        }
    }

    pub(super) fn contains_id(&self, id: &str) -> bool {
        self.0.iter().any(|key| key.id == id)
    }

    /// Returns the id of the key that encrypts.
    pub(super) fn find_current_id(&self) -> Option<&str> {
        self.0.last().map(|key| key.id.as_str())
    }

    fn decrypt_part(&self, id: ChunkId, index: usize, stored: &[u8]) -> Option<Vec<u8>> {
        self.0.iter().rev().find_map(|key| key.decrypt_part(id, index, stored))
    }

    /// Returns the size of the result of [`Self::encrypt_chunk`].
    pub(crate) fn compute_stored_size(&self, id: ChunkId) -> u64 {
        id.size + self.0.last().map_or(0, |_| TAG_SIZE as u64)
    }

    pub(crate) fn encrypt_chunk(&self, id: ChunkId, content: Bytes) -> Bytes {
        self.0.last().map(|key| key.encrypt_part(id, 0, &content).into()).unwrap_or(content)
    }

    /// Returns `None` unless `stored` is chunk `id`, unencrypted or with one of these keys.
    pub(crate) fn decrypt_chunk(&self, id: ChunkId, stored: Bytes) -> Option<Bytes> {
        let is_encrypted = stored.len() as u64 != id.size;
        let content = if is_encrypted { self.decrypt_part(id, 0, &stored)?.into() } else { stored };
        (ChunkId::compute(&content) == id).then_some(content)
    }

    /// Encrypts the intact blocks of the whole `object` of `id`. The others become zeros.
    pub(crate) fn encrypt_blocks(&self, id: ChunkId, object: Bytes) -> Bytes {
        let Some(key) = self.0.last() else { return object };
        let mut stored = vec![0; object.len()];
        let blocks = object.as_chunks().0.iter().zip(stored.as_chunks_mut::<BLOCK_SIZE>().0);
        for (index, (block, stored_block)) in blocks.enumerate() {
            if let Some(payload) = decode_block(id, index, block) {
                stored_block.copy_from_slice(&key.encrypt_part(id, index, payload));
            }
        }
        stored.into()
    }

    /// Decrypts the blocks of `id` from `first_index` on, and returns whether all are then intact.
    pub(super) fn decrypt_blocks(&self, id: ChunkId, first_index: usize, bytes: &mut [u8]) -> bool {
        let mut are_all_intact = true;
        for (index, block) in (first_index..).zip(bytes.as_chunks_mut().0) {
            if decode_block(id, index, block).is_none() {
                match self.decrypt_part(id, index, block) {
                    Some(payload) => encode_payload(id, index, &payload, block),
                    None => are_all_intact = false,
                }
            }
        }
        are_all_intact
    }
}

#[cfg(test)]
mod tests {
    use vsrlog_checkpoint::checkpoint::block::encode_block;

    use super::*;

    fn create_keys(digits: &str) -> Keys {
        let lines =
            String::from_iter(digits.chars().map(|digit| digit.to_string().repeat(64) + "\n"));
        Keys::parse(lines.as_bytes()).unwrap()
    }

    #[test]
    fn file_from_an_editor_has_the_same_keys_and_errors_quote_nothing() {
        let text = format!("\u{feff}# 2026\r\n\r\n {} \r\n{}", "A".repeat(64), "b".repeat(64));
        let keys = Keys::parse(text.as_bytes()).unwrap();
        assert!(keys.contains_id(create_keys("a").find_current_id().unwrap()));
        assert_eq!(keys.find_current_id(), create_keys("b").find_current_id());
        let parse_error = |text: &str| Keys::parse(text.as_bytes()).err().unwrap();
        assert_eq!(parse_error("\nhidden"), "line 2 is not 64 hexadecimal digits");
        assert_eq!(parse_error(&"a".repeat(62)), "line 1 is not 64 hexadecimal digits");
        assert!(parse_error("# none\n").contains("no key"));
    }

    #[test]
    fn chunk_needs_its_key_and_its_id() {
        let (id, content) = (ChunkId::compute(b"content"), Bytes::from("content"));
        let stored = create_keys("a").encrypt_chunk(id, content.clone());
        assert_eq!(stored.len() as u64, create_keys("a").compute_stored_size(id));
        assert_eq!(create_keys("ab").decrypt_chunk(id, stored.clone()).unwrap(), content);
        assert_eq!(create_keys("a").decrypt_chunk(id, content.clone()).unwrap(), content);
        assert_eq!(create_keys("b").decrypt_chunk(id, stored.clone()), None);
        assert_eq!(create_keys("a").decrypt_chunk(ChunkId::compute(b"another"), stored), None);
    }

    #[test]
    fn blocks_of_several_keys_decrypt_one_by_one() {
        let content = vec![7; 4 * PAYLOAD_SIZE];
        let (id, mut object) = (ChunkId::compute(&content), vec![0; 4 * BLOCK_SIZE]);
        for (index, block) in object.as_chunks_mut().0.iter_mut().enumerate() {
            encode_block(id, &content, index, block);
        }
        let encrypt = |digit| create_keys(digit).encrypt_blocks(id, object.clone().into());
        let (first, second) = (encrypt("a"), encrypt("b"));
        assert_ne!(first[..PAYLOAD_SIZE], first[BLOCK_SIZE..][..PAYLOAD_SIZE]);
        let mixed = [
            &object[BLOCK_SIZE..2 * BLOCK_SIZE],
            &first[2 * BLOCK_SIZE..3 * BLOCK_SIZE],
            &second[3 * BLOCK_SIZE..],
        ]
        .concat();
        let mut bytes = mixed.clone();
        assert!(!create_keys("ab").decrypt_blocks(id, 0, &mut bytes) && bytes == mixed);
        assert!(!create_keys("a").decrypt_blocks(id, 1, &mut bytes));
        assert_eq!(bytes[..2 * BLOCK_SIZE], object[BLOCK_SIZE..3 * BLOCK_SIZE]);
        assert!(create_keys("ab").decrypt_blocks(id, 1, &mut bytes));
        assert_eq!(bytes, object[BLOCK_SIZE..]);
    }
}
