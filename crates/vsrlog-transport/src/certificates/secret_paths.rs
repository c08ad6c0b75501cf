//! Keeps a password out of errors if it was passed in place of a path.

use std::path::{Path, PathBuf};

const PLACEHOLDER: &str = "REDACTED";
const FILE_EXTENSIONS: [&str; 6] = ["toml", "pem", "key", "crt", "cer", "der"];

/// Returns how an error names `path`, which does not exist. The part below its last existing directory may be
/// a password, so it is replaced unless it has the extension of a configuration, a certificate or a key.
pub fn redact_missing_path(path: &Path) -> PathBuf {
    if FILE_EXTENSIONS.iter().any(|&extension| path.extension() == Some(extension.as_ref())) {
        return path.to_owned();
    }
    let directory = path.ancestors().skip(1).find(|directory| directory.exists());
    directory.unwrap_or(Path::new("")).join(PLACEHOLDER)
}
