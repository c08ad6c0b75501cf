//! The ledger's name, and how it recognizes a data directory that has none.

use vsrlog::{CheckpointError, StoredData};

use crate::wire::Write;

pub(crate) const NAME: &str = "fernhollow";

pub(super) fn check_data(data: StoredData<'_>) -> Result<(), CheckpointError> {
    match data {
        StoredData::Request(request) => Write::decode_supported(request, super::FIRST_FORMAT)
            .map(drop)
            .map_err(|refusal| CheckpointError::Fatal(format!("{refusal:?}"))),
        StoredData::Checkpoint(checkpoint) => super::checkpoint::check_value(checkpoint),
    }
}
