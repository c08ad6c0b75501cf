//! Applies the catalog's revoked keys to every group of a node. A file keeps them for a start without the catalog.

use std::convert::Infallible;
use std::path::{Path, PathBuf};
use std::time::Duration;
use std::{fs, io};

use vsrlog_format::access::RevokedKeys;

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
    let (mut saved_count, mut is_failing) = (0, false);
    loop {
        // The heartbeats report an unavailable catalog.
        if let Ok(keys) = context.catalog.read_revoked_keys(saved_count).await
            && !keys.is_empty()
        {
            context.node.revoke_keys(&keys);
            let (path, bytes) = (get_path(context), keys.encode_answer());
            let write = tokio::task::spawn_blocking(move || {
                crate::files::replace_file(&path, &bytes, PRIVATE_FILE_MODE)
            });
            match write.await.map_err(io::Error::other).flatten() {
                Ok(()) => (saved_count, is_failing) = (keys.count_keys(), false),
                Err(error) if !std::mem::replace(&mut is_failing, true) => {
                    tracing::warn!(
                        "cannot write {}, and will retry: {error}",
                        get_path(context).display()
                    )
                }
                Err(_) => {}
            }
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}
