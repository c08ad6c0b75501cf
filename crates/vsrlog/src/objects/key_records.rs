//! The record of the keys that a location needs: one empty object `key-ID` for each, beside the segments.
//!
//! It is written before the key's first use. So a missing key is an error, and never counts as damage, which a repair
//! would overwrite and a restore could omit. It also keeps a process without a key from adding unencrypted objects.

use bytes::Bytes;
use vsrlog_checkpoint::checkpoint::block::BLOCK_SIZE;
use vsrlog_checkpoint::history_store::SegmentId;

use super::{Keys, ObjectError, SegmentObjects};

const RECORD_PREFIX: &str = "key-";

impl SegmentObjects {
    /// Reads the key file again, so that a rotation needs no restart.
    pub(crate) fn load_keys(&self) -> Result<Keys, ObjectError> {
        let keys = self.storage.key_file.as_deref().map(Keys::load).transpose();
        Ok(keys.map_err(|reason| self.storage.create_error("use", "", reason))?.unwrap_or_default())
    }

    /// Fails unless `keys` has every recorded key. Returns their ids.
    pub(crate) fn require_recorded_keys(&self, keys: &Keys) -> Result<Vec<String>, ObjectError> {
        let (names, prefix) = (self.storage.list_children(&self.prefix)?, self.get_record_name(""));
        let ids = names.iter().filter_map(|name| name.strip_prefix(&prefix));
        // An interrupted write in a directory leaves a file with this separator.
        let ids = Vec::from_iter(ids.filter(|id| !id.contains('#')).map(str::to_owned));
        let Some(id) = ids.iter().find(|id| !keys.contains_id(id)) else { return Ok(ids) };
        let reason = match &self.storage.key_file {
            Some(path) => format!("it needs key {id}, which key_file {} lacks", path.display()),
            None => "it is encrypted, so its URL needs the query key key_file".to_owned(),
        };
        Err(self.storage.create_error("use", "", reason))
    }

    /// Returns the keys for a write, once the current one is recorded durably. The directory of the prefix must exist.
    pub(crate) fn load_write_keys(&self) -> Result<Keys, ObjectError> {
        let keys = self.load_keys()?;
        let recorded_ids = self.require_recorded_keys(&keys)?;
        if let Some(id) = keys.find_current_id() {
            let name = self.get_record_name(id);
            match recorded_ids.iter().any(|recorded_id| recorded_id == id) {
                true => self.storage.sync_object(&self.prefix)?,
                false => self.storage.write_below_prefix(&self.prefix, &name, Bytes::new())?,
            }
        }
        Ok(keys)
    }

    /// Decrypts the bytes of segment `id` from `offset` on, which is that of a block. Damaged blocks stay as they are.
    pub(super) fn decrypt_segment(
        &self,
        id: SegmentId,
        offset: u64,
        stored: Bytes,
    ) -> Result<Bytes, ObjectError> {
        let (keys, mut bytes) = (self.load_keys()?, Vec::from(stored));
        let first_index = offset as usize / BLOCK_SIZE;
        if !keys.decrypt_blocks(id.to_chunk_id(), first_index, &mut bytes) {
            self.require_recorded_keys(&keys)?;
        }
        Ok(bytes.into())
    }

    fn get_record_name(&self, id: &str) -> String {
        format!("{}/{RECORD_PREFIX}{id}", self.prefix)
    }
}
