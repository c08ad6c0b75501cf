//! How the ledger recognizes a data directory that has no name.

use vsrlog::{CheckpointError, StoredData};

use crate::wire::Write;

pub(super) fn check_data(data: StoredData<'_>) -> Result<(), CheckpointError> {
    match data {
        StoredData::Request(request) => Write::decode_supported(request, super::FIRST_FORMAT, 1)
            .map(drop)
            .map_err(|refusal| CheckpointError::Fatal(format!("{refusal:?}"))),
        StoredData::Checkpoint(checkpoint) => super::checkpoint::check_value(checkpoint),
    }
}
