//! Erasing, copying and damaging a replica's data directory.
//!
//! All replicas share one device, so these must not cause the latency that a scenario measures.
//! Nothing is deleted during a run, because discarding blocks stalls other writers for hundreds of
//! milliseconds. Copies are paced and bypass the page cache, whose writeback comes in bursts.

use std::collections::{HashMap, HashSet};
use std::fs::{self, File};
use std::io;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::bail;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, RngExt, SeedableRng};
use rustix::fs::FallocateFlags;
use vsrlog_storage::{
    BLOCK_SIZE, Block, BlockContent, CHUNK_INDEX_FILE_NAMES, Disk, FileDisk, SUPERBLOCK_FILE_NAMES,
    UsedBlocks, list_history_blocks, list_used_blocks,
};
use zerocopy::IntoBytes;

const COPY_WRITE_BLOCK_COUNT: usize = 64;
/// 244 MiB/s.
const COPY_TIME_PER_BLOCK: Duration = Duration::from_micros(16);
/// Bounds the passes of a copy, and the attempts to read unchanging metadata in each.
const MAX_ATTEMPT_COUNT: usize = 200;

/// Moves the contents of `directory`, if it exists, to a new sibling directory, whose path it returns.
/// Then it puts `replacement`, or else an empty directory, at the path of `directory`. Each step is a
/// rename, so a power loss leaves no partial content.
pub fn replace_directory(directory: &Path, replacement: Option<&Path>) -> io::Result<PathBuf> {
    let sibling = create_sibling(directory)?;
    if directory.exists() {
        fs::rename(directory, &sibling)?;
    }
    match replacement {
        Some(replacement) => fs::rename(replacement, directory)?,
        None => fs::create_dir(directory)?,
    }
    File::open(sibling.join(".."))?.sync_all()?;
    Ok(sibling)
}

fn create_sibling(directory: &Path) -> io::Result<PathBuf> {
    let parent = directory.parent().ok_or(io::ErrorKind::InvalidInput)?;
    Ok(tempfile::Builder::new().prefix("copy-").tempdir_in(parent)?.keep())
}

/// The state of a running replica's directory at one instant.
struct Listing {
    /// The name and content of each metadata file.
    metadata: Vec<(&'static str, Vec<u8>)>,
    /// The log and the chunks that the metadata refers to.
    ranges: Vec<UsedBlocks>,
}

impl Listing {
    fn read_from(directory: &Path) -> anyhow::Result<Self> {
        for _ in 0..MAX_ATTEMPT_COUNT {
            let disk = Arc::new(FileDisk::open_unlocked(directory)?);
            let metadata = read_metadata(&disk)?;
            let mut ranges = list_used_blocks(&*disk)?;
            ranges.extend(list_history_blocks(disk.clone())?);
            if read_metadata(&disk)? == metadata {
                ranges.retain(|range| range.content != BlockContent::Metadata);
                return Ok(Self { metadata, ranges });
            }
        }
        bail!("the metadata changed during each of {MAX_ATTEMPT_COUNT} attempts to read it")
    }
}

fn read_metadata(disk: &FileDisk) -> io::Result<Vec<(&'static str, Vec<u8>)>> {
    let existing_names = disk.list_files()?;
    let names = SUPERBLOCK_FILE_NAMES.into_iter().chain(CHUNK_INDEX_FILE_NAMES);
    let read_file = |name| {
        let mut blocks = Block::allocate_zeroed(disk.get_block_count(name)? as usize);
        disk.read_blocks(name, 0, &mut blocks)?;
        Ok((name, blocks.as_bytes().to_vec()))
    };
    names.filter(|name| existing_names.iter().any(|other| other == name)).map(read_file).collect()
}

/// Identifies a segment or a chunk, however far it has been written.
fn get_key(range: &UsedBlocks) -> (String, BlockContent, u64) {
    (range.file_name.clone(), range.content, range.blocks.start)
}

/// Copies the `directory` of a running replica to a new sibling directory, and returns its path. The
/// copy is what a crash at the start of its last pass would have left, without the unused space.
///
/// Segments and chunks do not change while they are in use, so one that is listed both before and
/// after it was copied is intact. If a checkpoint has freed any meanwhile, another pass copies what
/// the newer listing adds.
pub(crate) fn copy_directory(directory: &Path) -> anyhow::Result<PathBuf> {
    let copy = create_sibling(directory)?;
    let mut copied_ends = HashMap::new();
    let mut listing = Listing::read_from(directory)?;
    for _ in 0..MAX_ATTEMPT_COUNT {
        let source = FileDisk::open_unlocked(directory)?;
        let mut targets = HashMap::new();
        for range in &listing.ranges {
            // Each segment of the history is a file, and too many would stay open.
            if range.content == BlockContent::History {
                targets.clear();
            }
            let start = copied_ends.get(&get_key(range)).copied().unwrap_or(range.blocks.start);
            let remainder = UsedBlocks { blocks: start..range.blocks.end, ..range.clone() };
            match copy_range(&source, &remainder, &copy, &mut targets) {
                // The segment was recycled, so the next listing lacks it.
                Err(error) if error.kind() == io::ErrorKind::NotFound => {}
                result => result?,
            }
        }
        let next_listing = Listing::read_from(directory)?;
        let next_keys: HashSet<_> = next_listing.ranges.iter().map(get_key).collect();
        let ends = listing.ranges.iter().map(|range| (get_key(range), range.blocks.end));
        copied_ends = ends.filter(|(key, _)| next_keys.contains(key)).collect();
        if copied_ends.len() == listing.ranges.len() {
            for (name, content) in listing.metadata {
                fs::write(copy.join(name), content)?;
            }
            for (path, _) in list_files(&copy)? {
                File::open(path)?.sync_all()?;
            }
            return Ok(copy);
        }
        listing = next_listing;
    }
    bail!("checkpoints freed space during each of {MAX_ATTEMPT_COUNT} passes of the copy")
}

/// Copies `range` into the directory `copy`, whose open files are in `targets`.
fn copy_range(
    source: &FileDisk,
    range: &UsedBlocks,
    copy: &Path,
    targets: &mut HashMap<String, File>,
) -> io::Result<()> {
    let UsedBlocks { file_name, blocks, .. } = range;
    if !targets.contains_key(file_name) {
        let size = source.get_block_count(file_name)? * BLOCK_SIZE as u64;
        let mut options = File::options();
        options.write(true).create(true).custom_flags(libc::O_DIRECT);
        let target = options.open(create_parents(copy.join(file_name))?)?;
        // Without `fallocate`, a sparse file is only slower to write.
        let _ = rustix::fs::fallocate(&target, FallocateFlags::empty(), 0, size);
        target.set_len(size)?;
        targets.insert(file_name.clone(), target);
    }
    let mut buffer = Block::allocate_zeroed(COPY_WRITE_BLOCK_COUNT);
    for first_block in blocks.clone().step_by(COPY_WRITE_BLOCK_COUNT) {
        let start = Instant::now();
        buffer.truncate((blocks.end - first_block) as usize);
        source.read_blocks(file_name, first_block, &mut buffer)?;
        targets[file_name].write_all_at(buffer.as_bytes(), first_block * BLOCK_SIZE as u64)?;
        let duration = COPY_TIME_PER_BLOCK * buffer.len() as u32;
        std::thread::sleep(duration.saturating_sub(start.elapsed()));
    }
    Ok(())
}

/// Overwrites `count` distinct random used blocks in the `directory` of a stopped replica, or all of
/// them if there are fewer, with random bytes.
///
/// One copy of the superblock stays intact, because a replica without one refuses to start
/// until an operator moves its directory.
pub(crate) fn corrupt_blocks(
    directory: &Path,
    count: usize,
    rng: &mut impl Rng,
) -> anyhow::Result<()> {
    let disk = Arc::new(FileDisk::open(directory)?);
    let ranges = [list_used_blocks(&*disk)?, list_history_blocks(disk.clone())?].concat();
    // The number of blocks in the ranges before each one.
    let (mut first_indexes, mut block_count) = (Vec::new(), 0);
    for range in &ranges {
        first_indexes.push(block_count);
        block_count += (range.blocks.end - range.blocks.start) as usize;
    }
    let is_superblock = |range: &UsedBlocks| SUPERBLOCK_FILE_NAMES.contains(&&*range.file_name);
    let superblock_ranges = ranges.iter().filter(|range| is_superblock(range));
    let mut intact_superblock_count =
        superblock_ranges.flat_map(|range| range.blocks.clone()).count();
    // The additional index replaces the last block of the superblock.
    let indexes = rand::seq::index::sample(rng, block_count, (count + 1).min(block_count));
    let selected = indexes.iter().filter_map(|index| {
        let range_index = first_indexes.partition_point(|&first_index| first_index <= index) - 1;
        let (range, offset) = (&ranges[range_index], index - first_indexes[range_index]);
        intact_superblock_count -= usize::from(is_superblock(range));
        let is_last_copy = is_superblock(range) && intact_superblock_count == 0;
        (!is_last_copy).then_some((&range.file_name, range.blocks.start + offset as u64))
    });
    let mut blocks = Block::allocate_zeroed(1);
    for (file_name, block) in selected.take(count) {
        rng.fill_bytes(blocks.as_mut_bytes());
        disk.write_blocks(file_name, block, &blocks)?;
    }
    Ok(())
}

/// Returns the files under `directory` with their numbers of blocks. A new standby may have no directory yet.
fn list_files(directory: &Path) -> io::Result<Vec<(PathBuf, u64)>> {
    let mut files = Vec::new();
    for entry in
        directory.exists().then(|| fs::read_dir(directory)).transpose()?.into_iter().flatten()
    {
        let path = entry?.path();
        match path.metadata()? {
            metadata if metadata.is_dir() => files.extend(list_files(&path)?),
            metadata => files.push((path, metadata.len() / BLOCK_SIZE as u64)),
        }
    }
    Ok(files)
}

/// Creates the parent directories of `path`, and returns it.
fn create_parents(path: PathBuf) -> io::Result<PathBuf> {
    path.parent().map_or(Ok(()), fs::create_dir_all).map(|()| path)
}

/// Copies every file in the `directory` of a stopped replica, also a damaged or unused one, to a new
/// sibling directory, and returns its path.
pub fn copy_files(directory: &Path) -> io::Result<PathBuf> {
    let copy = create_sibling(directory)?;
    copy_files_to(directory, &copy).map(|()| copy)
}

/// Does the same into the directory `copy`, which it creates if it is missing.
pub fn copy_files_to(directory: &Path, copy: &Path) -> io::Result<()> {
    fs::create_dir_all(copy)?;
    for (file, _) in list_files(directory)? {
        let path =
            create_parents(copy.join(file.strip_prefix(directory).map_err(io::Error::other)?))?;
        fs::copy(file, &path)?;
        File::open(path)?.sync_all()?;
    }
    Ok(())
}

/// Overwrites `count` random blocks in the `directory` of a stopped replica, without knowing its format.
/// A file's weight is the square root of its size, so that the small files with the metadata are hit too.
pub fn corrupt_files(directory: &Path, count: usize, seed: u64) -> io::Result<()> {
    let (files, rng) = (list_files(directory)?, &mut SmallRng::seed_from_u64(seed));
    for _ in 0..count {
        let Ok((path, block_count)) = files.choose_weighted(rng, |file| file.1.isqrt()) else {
            break;
        };
        let mut block = [0; BLOCK_SIZE];
        rng.fill_bytes(&mut block);
        let file = File::options().write(true).open(path)?;
        file.write_all_at(&block, rng.random_range(0..*block_count) * BLOCK_SIZE as u64)?;
        file.sync_data()?;
    }
    Ok(())
}

#[cfg(test)]
mod tests;
