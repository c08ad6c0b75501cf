//! What an interrupted write leaves in a directory.
//!
//! `LocalFileSystem` writes `NAME#NUMBER` and renames it. It neither lists nor deletes such a file.

use std::{fs, io};

use super::{Location, ObjectError, ObjectStorage, TIMEOUT, convert_io_error};

impl ObjectStorage {
    /// Deletes the staged files directly below `prefix` whose `NAME` is selected. A write that is still
    /// using one fails.
    pub(crate) fn delete_staged_files(
        &self,
        prefix: &str,
        is_selected: impl Fn(&str) -> bool + Send + 'static,
    ) -> Result<(), ObjectError> {
        let Location::Directory(root) = &self.location else { return Ok(()) };
        let directory = root.join(prefix);
        let delete_files = move || {
            for entry in fs::read_dir(directory)? {
                let entry = entry?;
                if let Some((name, number)) = entry.file_name().to_string_lossy().split_once('#')
                    && number.parse::<u64>().is_ok()
                    && is_selected(name)
                {
                    fs::remove_file(entry.path()).or_else(ignore_missing)?;
                }
            }
            Ok(())
        };
        self.run_attempt("delete", prefix, TIMEOUT, |_, _| async move {
            let result = tokio::task::spawn_blocking(delete_files).await?.or_else(ignore_missing);
            result.map_err(convert_io_error)
        })
    }
}

pub(super) fn ignore_missing(error: io::Error) -> io::Result<()> {
    match error.kind() {
        io::ErrorKind::NotFound | io::ErrorKind::NotADirectory => Ok(()),
        _ => Err(error),
    }
}
