//! Erasing, copying and damaging a replica's data directory.
//!
//! All replicas share one device, so these must not cause the latency that a scenario measures.
//! Nothing is deleted during a run, because discarding blocks stalls other writers for hundreds of
//! milliseconds. Copies are paced and bypass the page cache, whose writeback comes in bursts.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use rand::Rng;
use vsrlog::storage::{BLOCK_SIZE, Block};
use zerocopy::IntoBytes;

const COPY_CHUNK_BLOCK_COUNT: usize = 64;
/// With 256 KiB chunks, 250 MiB/s.
const COPY_CHUNK_INTERVAL: Duration = Duration::from_millis(1);
/// Bounds the search for used blocks in a mostly unused directory.
const MAX_SAMPLED_BLOCK_COUNT: usize = 1 << 18;

fn open_direct(path: &Path, options: &mut fs::OpenOptions) -> io::Result<File> {
    options.custom_flags(libc::O_DIRECT).open(path)
}

/// Returns the size and path of each file in `directory`, smallest first and then by name.
fn list_files(directory: &Path) -> io::Result<Vec<(u64, PathBuf)>> {
    let entries = fs::read_dir(directory)?;
    let mut files = (entries.map(|entry| entry.and_then(|e| Ok((e.metadata()?.len(), e.path())))))
        .collect::<io::Result<Vec<_>>>()?;
    files.sort();
    Ok(files)
}

/// Moves the contents of `directory` to a new sibling directory, and puts `replacement`, or else
/// an empty directory, at its path.
pub(super) fn replace_directory(directory: &Path, replacement: Option<&Path>) -> io::Result<()> {
    fs::rename(directory, create_sibling(directory)?)?;
    match replacement {
        Some(replacement) => fs::rename(replacement, directory),
        None => fs::create_dir(directory),
    }
}

fn create_sibling(directory: &Path) -> io::Result<PathBuf> {
    let parent = directory.parent().ok_or(io::ErrorKind::InvalidInput)?;
    Ok(tempfile::Builder::new().prefix("copy-").tempdir_in(parent)?.keep())
}

/// Copies `directory`, which may be in use, to a new sibling directory, and returns its path.
///
/// The superblock is the smallest file and is copied first. The copy therefore records nothing
/// that its log lacks, and the replica cannot tell from it that it was rolled back.
pub(super) fn copy_directory(directory: &Path) -> io::Result<PathBuf> {
    let copy = create_sibling(directory)?;
    let mut blocks = Block::allocate_zeroed(COPY_CHUNK_BLOCK_COUNT);
    let buffer = blocks.as_mut_bytes();
    for (size, path) in list_files(directory)? {
        let source = open_direct(&path, File::options().read(true))?;
        let target_path = copy.join(path.file_name().expect("a directory entry has a name"));
        let target = open_direct(&target_path, File::options().write(true).create_new(true))?;
        target.set_len(size)?;
        for offset in (0..size).step_by(buffer.len()) {
            let start = Instant::now();
            let length = buffer.len().min((size - offset) as usize);
            source.read_exact_at(&mut buffer[..length], offset)?;
            target.write_all_at(&buffer[..length], offset)?;
            std::thread::sleep(COPY_CHUNK_INTERVAL.saturating_sub(start.elapsed()));
        }
        target.sync_all()?;
    }
    Ok(copy)
}

/// Overwrites up to `count` random nonzero blocks in `directory` with random bytes, and returns
/// their number.
pub(super) fn corrupt_blocks(
    directory: &Path,
    count: usize,
    rng: &mut impl Rng,
) -> io::Result<usize> {
    // Each file with the number of blocks in the files before it.
    let mut files = Vec::new();
    let mut block_count = 0;
    for (size, path) in list_files(directory)? {
        files.push((block_count, open_direct(&path, File::options().read(true).write(true))?));
        block_count += size as usize / BLOCK_SIZE;
    }
    let mut blocks = Block::allocate_zeroed(1);
    let mut corrupted_count = 0;
    let sample_size = block_count.min(MAX_SAMPLED_BLOCK_COUNT);
    for index in rand::seq::index::sample(rng, block_count, sample_size) {
        if corrupted_count == count {
            break;
        }
        let (first_index, file) = &files[files.partition_point(|file| file.0 <= index) - 1];
        let offset = ((index - first_index) * BLOCK_SIZE) as u64;
        file.read_exact_at(blocks.as_mut_bytes(), offset)?;
        if !blocks[0].is_zero() {
            rng.fill_bytes(blocks.as_mut_bytes());
            file.write_all_at(blocks.as_bytes(), offset)?;
            corrupted_count += 1;
        }
    }
    Ok(corrupted_count)
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;
    use rand::rngs::SmallRng;

    use super::*;

    /// Creates `data/log` with 70 used and 30 unused blocks, and returns `data` and its content.
    fn create_data_directory(parent: &Path) -> (PathBuf, Vec<u8>) {
        let directory = parent.join("data");
        let content = [vec![7; 70 * BLOCK_SIZE], vec![0; 30 * BLOCK_SIZE]].concat();
        fs::create_dir(&directory).unwrap();
        fs::write(directory.join("empty"), "").unwrap();
        fs::write(directory.join("log"), &content).unwrap();
        (directory, content)
    }

    #[test]
    fn directory_can_be_erased_and_restored_from_a_copy() {
        let parent = tempfile::tempdir().unwrap();
        let (directory, content) = create_data_directory(parent.path());
        let copy = copy_directory(&directory).unwrap();
        replace_directory(&directory, None).unwrap();
        assert_eq!(list_files(&directory).unwrap(), []);
        replace_directory(&directory, Some(&copy)).unwrap();
        assert!(fs::read(directory.join("log")).unwrap() == content);
    }

    #[test]
    fn corruption_changes_only_used_blocks() {
        let parent = tempfile::tempdir().unwrap();
        let (directory, original) = create_data_directory(parent.path());
        assert_eq!(corrupt_blocks(&directory, 50, &mut SmallRng::seed_from_u64(1)).unwrap(), 50);
        let damaged = fs::read(directory.join("log")).unwrap();
        let pairs = original.chunks(BLOCK_SIZE).zip(damaged.chunks(BLOCK_SIZE));
        let changed: Vec<_> = pairs.filter(|(before, after)| before != after).collect();
        assert_eq!(changed.len(), 50);
        assert!(changed.iter().all(|(before, _)| before[0] == 7));
    }
}
