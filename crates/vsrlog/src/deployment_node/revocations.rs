//! Applies the catalog's revoked keys to every group of a node. A file keeps them for a start without the catalog.

use std::convert::Infallible;
use std::path::{Path, PathBuf};
use std::time::Duration;
use std::{fs, io};

use vsrlog_format::access::{RevocationResult, RevokedKeys};

use super::NodeContext;
use crate::permissions::PRIVATE_FILE_MODE;
use crate::replica::Node;

const FILE_NAME: &str = "revoked-keys";
const POLL_INTERVAL: Duration = Duration::from_millis(250);

fn get_path(context: &NodeContext) -> PathBuf {
    context.config.nodes[context.id.to_index()].data_directory.join(FILE_NAME)
}

fn read_keys(path: &Path) -> io::Result<RevokedKeys> {
    match fs::read(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(RevokedKeys::default()),
        result => RevokedKeys::decode_answer(&result?).ok_or(io::ErrorKind::InvalidData.into()),
    }
}

/// Must precede the start of the node's groups.
pub(super) fn load_revocations(node: &Node, directory: &Path) {
    let path = directory.join(FILE_NAME);
    match read_keys(&path) {
        Ok(keys) => node.revoke_keys(&keys),
        Err(error) => {
            tracing::warn!(
                "cannot read {}, so revoked keys are accepted until the catalog answers: {error}",
                path.display()
            )
        }
    }
}

pub(super) async fn follow_revocations(context: &NodeContext) -> Infallible {
    let (mut known_count, mut is_failing) = (None, false);
    loop {
        // The heartbeats report an unavailable catalog.
        if let Ok(keys) = context.catalog.read_revoked_keys(known_count.unwrap_or(0)).await
            && (known_count.is_none() || !keys.is_empty())
        {
            context.node.revoke_keys(&keys);
            let key_count = keys.count_keys();
            match merge_revocations(context, keys).await {
                Ok(()) => (known_count, is_failing) = (Some(key_count), false),
                Err(error) if !std::mem::replace(&mut is_failing, true) => {
                    tracing::warn!(
                        "cannot merge {} with the catalog's list, and will retry: {error}",
                        get_path(context).display()
                    )
                }
                Err(_) => {}
            }
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

/// Adds the catalog's `keys` to the file, and the file's to the catalog, which lacks them after a rebuild or a rollback.
async fn merge_revocations(context: &NodeContext, mut keys: RevokedKeys) -> io::Result<()> {
    let path = get_path(context);
    let merge_file = move || {
        let saved = match read_keys(&path) {
            // `load_revocations` has reported it.
            Err(error) if error.kind() == io::ErrorKind::InvalidData => RevokedKeys::default(),
            result => result?,
        };
        let is_new =
            |revocation: &_| keys.insert_key(revocation) != RevocationResult::AlreadyRevoked;
        let unlisted = Vec::from_iter(saved.iter_revocations().filter(is_new));
        if keys.count_keys() > saved.count_keys() {
            crate::files::replace_file(&path, &keys.encode_answer(), PRIVATE_FILE_MODE)?;
        }
        io::Result::Ok(unlisted)
    };
    for revocation in tokio::task::spawn_blocking(merge_file).await?? {
        context.catalog.revoke_key(&revocation).await.map_err(io::Error::other)?;
    }
    Ok(())
}
