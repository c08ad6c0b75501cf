//! A deterministic in-memory [`Disk`] with injectable faults, for tests and the simulator.
//!
//! Files hold what a read returns. Beside them is a record of what is not durable yet: new and
//! changed file names, and the previous content of blocks whose write did not complete. A power loss resolves
//! each of those at random, sector by sector, which covers torn, lost and reordered writes.
//!
//! Share one disk through an [`Arc`]. [`Clone`] makes an independent copy, which shares the memory
//! of unchanged blocks.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use fastrand::Rng;

use crate::disk::{BLOCK_SIZE, Block, Disk, DiskSpace};
use crate::segment::parse_segment_name;
use crate::stamp::{self, Layout, has_content};

/// The unit that a power loss cannot tear, in bytes.
pub const SECTOR_SIZE: usize = stamp::SECTOR_SIZE;

/// A fault of one call of [`Disk::write_blocks`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum WriteFault {
    /// The write reports success and changes nothing.
    Lost,
    /// The write reports success and changes a random range of the same file instead.
    Misdirected,
    /// The write reports an error. Its data is readable, but durable only after a sync of the file.
    FailedSync,
    /// The write reports a full disk after writing a random subset of its sectors.
    NoSpace,
}

/// The probabilities of random faults per operation. The default is no faults.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct FaultProbabilities {
    /// See [`WriteFault::Lost`].
    pub lost_write: f64,
    /// See [`WriteFault::Misdirected`].
    pub misdirected_write: f64,
    /// See [`WriteFault::FailedSync`]. Also applies to file and directory syncs.
    pub failed_sync: f64,
    /// A read reports a medium error, which a repeated read need not.
    pub read_error: f64,
}

/// `None` is a block of zeros.
type StoredBlock = Option<Arc<[u8; BLOCK_SIZE]>>;

#[derive(Clone, Default)]
struct MemoryFile {
    blocks: Vec<StoredBlock>,
    /// The durable content of each block whose readable content is not durable.
    unsynced_blocks: BTreeMap<usize, StoredBlock>,
    unreadable_blocks: BTreeSet<usize>,
    /// The name as of the last sync of the directory.
    durable_name: Option<String>,
    /// Equal for the hard links of one file. Each has a copy of the blocks, which a write updates.
    inode: Option<u64>,
}

impl MemoryFile {
    fn store_blocks(&mut self, first_block: usize, blocks: &[Block], is_durable: bool) {
        for (index, block) in (first_block..).zip(blocks) {
            let content = (!block.is_zero()).then(|| Arc::new(block.0));
            let previous = std::mem::replace(&mut self.blocks[index], content);
            if is_durable {
                self.unsynced_blocks.remove(&index);
                self.unreadable_blocks.remove(&index);
            } else {
                self.unsynced_blocks.entry(index).or_insert(previous);
            }
        }
    }

    /// Reverts none, all, a suffix or a random subset of the unsynced sectors.
    fn tear_unsynced_blocks(&mut self, rng: &mut Rng) {
        let sector_count = self.unsynced_blocks.len() * (BLOCK_SIZE / SECTOR_SIZE);
        let (mut kept_prefix_count, revert_probability) = match rng.u8(..5) {
            0 => (sector_count, 0.0),
            1 => (0, 1.0),
            2 => (rng.usize(..=sector_count), 1.0),
            3 => (0, 0.5),
            _ => (0, 0.05),
        };
        for (index, previous) in std::mem::take(&mut self.unsynced_blocks) {
            let previous = previous.as_deref().unwrap_or(&[0; BLOCK_SIZE]);
            let sectors = self.get_block_mut(index).chunks_mut(SECTOR_SIZE);
            for (sector, previous_sector) in sectors.zip(previous.chunks(SECTOR_SIZE)) {
                if kept_prefix_count > 0 {
                    kept_prefix_count -= 1;
                } else if rng.f64() < revert_probability {
                    sector.copy_from_slice(previous_sector);
                }
            }
        }
    }

    fn get_block_mut(&mut self, index: usize) -> &mut [u8; BLOCK_SIZE] {
        Arc::make_mut(self.blocks[index].get_or_insert_with(|| Arc::new([0; BLOCK_SIZE])))
    }
}

#[derive(Clone)]
struct DiskState {
    files: BTreeMap<String, MemoryFile>,
    rng: Rng,
    probabilities: FaultProbabilities,
    capacity_bytes: u64,
    has_power: bool,
    reports_link_counts: bool,
    operation_count: u64,
    write_count: u64,
    /// The value of `operation_count` at which the power fails.
    power_loss_operation: Option<u64>,
    /// Keyed by the value of `write_count`.
    write_faults: BTreeMap<u64, WriteFault>,
}

impl DiskState {
    fn get_file(&mut self, name: &str) -> io::Result<&mut MemoryFile> {
        self.files.get_mut(name).ok_or_else(|| io::ErrorKind::NotFound.into())
    }

    fn sample_fault(&mut self, probability: f64) -> bool {
        probability > 0.0 && self.rng.f64() < probability
    }

    fn sample_write_fault(&mut self) -> Option<WriteFault> {
        let scheduled_fault = self.write_faults.remove(&self.write_count);
        self.write_count += 1;
        let FaultProbabilities { lost_write, misdirected_write, failed_sync, .. } =
            self.probabilities;
        scheduled_fault
            .or_else(|| self.sample_fault(lost_write).then_some(WriteFault::Lost))
            .or_else(|| self.sample_fault(misdirected_write).then_some(WriteFault::Misdirected))
            .or_else(|| self.sample_fault(failed_sync).then_some(WriteFault::FailedSync))
    }

    fn begin_sync(&mut self, is_interrupted: bool) -> io::Result<()> {
        let probability = if is_interrupted { 0.5 } else { self.probabilities.failed_sync };
        if self.sample_fault(probability) { Err(create_sync_error()) } else { Ok(()) }
    }

    fn cut_power(&mut self) {
        self.has_power = false;
        self.power_loss_operation = None;
        for (name, mut file) in std::mem::take(&mut self.files) {
            if file.durable_name.as_ref() != Some(&name) && self.rng.bool() {
                file.durable_name = Some(name);
            }
            if let Some(name) = file.durable_name.clone() {
                file.tear_unsynced_blocks(&mut self.rng);
                self.files.insert(name, file);
            }
        }
    }

    fn count_used_bytes(&self) -> u64 {
        let mut inodes = BTreeSet::new();
        let files =
            self.files.values().filter(|file| file.inode.is_none_or(|inode| inodes.insert(inode)));
        files.map(|file| (file.blocks.len() * BLOCK_SIZE) as u64).sum()
    }

    /// Copies the blocks of the file `name` to its other hard links.
    fn update_links(&mut self, name: &str) {
        let Some(file) = self.files.get(name).filter(|file| file.inode.is_some()).cloned() else {
            return;
        };
        for link in self.files.values_mut().filter(|link| link.inode == file.inode) {
            *link = MemoryFile { durable_name: link.durable_name.take(), ..file.clone() };
        }
    }
}

fn create_sync_error() -> io::Error {
    io::Error::other("simulated sync failure")
}

/// A simulated directory. The same seed and calls give the same results.
///
/// The methods that damage a named file panic if the file or the block does not exist.
pub struct MemoryDisk {
    state: Mutex<DiskState>,
}

impl Clone for MemoryDisk {
    fn clone(&self) -> Self {
        Self { state: Mutex::new(self.lock_state().clone()) }
    }
}

impl MemoryDisk {
    /// Creates an empty disk without faults or a capacity limit.
    pub fn new(seed: u64) -> Self {
        let state = DiskState {
            files: BTreeMap::new(),
            rng: Rng::with_seed(seed),
            probabilities: FaultProbabilities::default(),
            capacity_bytes: u64::MAX,
            has_power: true,
            reports_link_counts: true,
            operation_count: 0,
            write_count: 0,
            power_loss_operation: None,
            write_faults: BTreeMap::new(),
        };
        Self { state: Mutex::new(state) }
    }

    /// Restarts the random sequence, so that copies of one disk fail differently.
    pub fn set_seed(&self, seed: u64) {
        self.lock_state().rng.seed(seed);
    }

    /// Sets the probabilities of random faults.
    pub fn set_fault_probabilities(&self, probabilities: FaultProbabilities) {
        self.lock_state().probabilities = probabilities;
    }

    /// Makes [`Disk::count_links`] return 1 for every file, as some FUSE file systems do.
    pub fn disable_link_counts(&self) {
        self.lock_state().reports_link_counts = false;
    }

    /// Makes allocations fail that would raise the total size of all files above `capacity_bytes`.
    pub fn set_capacity(&self, capacity_bytes: u64) {
        self.lock_state().capacity_bytes = capacity_bytes;
    }

    /// Returns the total size of all files.
    pub fn count_used_bytes(&self) -> u64 {
        self.lock_state().count_used_bytes()
    }

    /// Returns the number of [`Disk`] calls so far.
    pub fn get_operation_count(&self) -> u64 {
        self.lock_state().operation_count
    }

    /// Returns the number of calls of [`Disk::write_blocks`] so far.
    pub fn get_write_count(&self) -> u64 {
        self.lock_state().write_count
    }

    /// Lets `operation_count` more [`Disk`] calls complete, and cuts the power during the next.
    pub fn schedule_power_loss(&self, operation_count: u64) {
        let mut state = self.lock_state();
        state.power_loss_operation = Some(state.operation_count + operation_count);
    }

    /// Lets `write_count` more writes pass, and applies `fault` to the next.
    pub fn schedule_write_fault(&self, write_count: u64, fault: WriteFault) {
        let mut state = self.lock_state();
        let write_number = state.write_count + write_count;
        state.write_faults.insert(write_number, fault);
    }

    /// Cuts the power now. Every [`Disk`] call fails until [`MemoryDisk::restore_power`].
    pub fn cut_power(&self) {
        self.lock_state().cut_power();
    }

    /// Restores the power, and cancels a scheduled power loss and scheduled write faults.
    pub fn restore_power(&self) {
        let mut state = self.lock_state();
        state.has_power = true;
        state.power_loss_operation = None;
        state.write_faults.clear();
    }

    /// Returns false after a power loss.
    pub fn has_power(&self) -> bool {
        self.lock_state().has_power
    }

    /// Returns the file name and the index of each block that has been written with nonzero data other than stamps.
    pub fn list_used_blocks(&self) -> Vec<(String, u64)> {
        let mut used_blocks = Vec::new();
        for (name, file) in &self.lock_state().files {
            let is_segment = parse_segment_name(name).is_some();
            let blocks = (0..).zip(&file.blocks).filter(|(_, block)| {
                block.as_ref().is_some_and(|bytes| !is_segment || has_content(bytes))
            });
            used_blocks.extend(blocks.map(|(index, _)| (name.clone(), index)));
        }
        used_blocks
    }

    /// Inverts one random bit of the byte at `byte_offset` in the file `name`.
    pub fn flip_bit(&self, name: &str, byte_offset: usize) {
        let mask = 1 << self.lock_state().rng.u8(..8);
        self.change_file(name, |file| {
            file.get_block_mut(byte_offset / BLOCK_SIZE)[byte_offset % BLOCK_SIZE] ^= mask;
        });
    }

    /// Inverts one bit of a random used block, before its trailing zeros, where it has an effect.
    /// Returns the file name and the block index, or `None` if no block is used.
    pub fn flip_random_bit(&self) -> Option<(String, u64)> {
        let used_blocks = self.list_used_blocks();
        let (name, index) = self.lock_state().rng.choice(used_blocks)?;
        let layout = parse_segment_name(&name).map_or(Layout::Contiguous, |_| Layout::Stamped);
        let block = self.change_file(&name, |file| Block(*file.get_block_mut(index as usize)));
        let content = layout.read_content(&[block], 0..BLOCK_SIZE);
        let last_offset = content.iter().rposition(|&byte| byte != 0).unwrap_or(0);
        let offset = layout.to_byte_offset(self.lock_state().rng.usize(..=last_offset));
        self.flip_bit(&name, index as usize * BLOCK_SIZE + offset);
        Some((name, index))
    }

    /// Replaces block `block_index` of the file `name` with random bytes.
    pub fn corrupt_block(&self, name: &str, block_index: u64) {
        let mut rng = self.lock_state().rng.fork();
        self.change_file(name, |file| rng.fill(file.get_block_mut(block_index as usize)));
    }

    /// Makes every read of block `block_index` of the file `name` fail until it is written again.
    pub fn mark_unreadable(&self, name: &str, block_index: u64) {
        self.change_file(name, |file| file.unreadable_blocks.insert(block_index as usize));
    }

    /// Replaces every unreadable block with random bytes, as a copy to a new device might.
    pub fn corrupt_unreadable_blocks(&self) {
        let DiskState { files, rng, .. } = &mut *self.lock_state();
        for file in files.values_mut() {
            for index in std::mem::take(&mut file.unreadable_blocks) {
                if index < file.blocks.len() {
                    rng.fill(file.get_block_mut(index));
                }
            }
        }
    }

    /// Shortens the file `name` to at most `block_count` blocks.
    pub fn truncate_file(&self, name: &str, block_count: u64) {
        self.change_file(name, |file| {
            file.blocks.truncate(block_count as usize);
            file.unsynced_blocks.retain(|&index, _| index < block_count as usize);
        });
    }

    /// Replaces the file `name` with its version in `source`, such as an old copy of this disk.
    pub fn restore_file(&self, name: &str, source: &Self) {
        let file = source.change_file(name, |file| file.clone());
        self.lock_state().files.insert(name.to_owned(), file);
    }

    /// Returns a copy like that of `cp`: neither the names nor the blocks of its files are durable.
    pub fn copy_without_sync(&self) -> Self {
        let mut state = self.lock_state().clone();
        for file in state.files.values_mut() {
            file.unsynced_blocks = (0..file.blocks.len()).map(|index| (index, None)).collect();
            file.durable_name = None;
        }
        Self { state: Mutex::new(state) }
    }

    /// Removes the file `name`, if it exists.
    pub fn remove_file(&self, name: &str) {
        self.lock_state().files.remove(name);
    }

    /// Removes all files.
    pub fn erase_files(&self) {
        self.lock_state().files.clear();
    }

    fn lock_state(&self) -> MutexGuard<'_, DiskState> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn change_file<T>(&self, name: &str, change: impl FnOnce(&mut MemoryFile) -> T) -> T {
        change(self.lock_state().get_file(name).unwrap_or_else(|_| panic!("no file named {name}")))
    }

    /// Runs `operation`, whose second argument is whether the power fails before it returns.
    fn run_operation<T>(
        &self,
        operation: impl FnOnce(&mut DiskState, bool) -> io::Result<T>,
    ) -> io::Result<T> {
        let mut state = self.lock_state();
        if state.has_power {
            let is_interrupted = state.power_loss_operation == Some(state.operation_count);
            state.operation_count += 1;
            let result = operation(&mut state, is_interrupted);
            if !is_interrupted {
                return result;
            }
            state.cut_power();
        }
        Err(io::Error::other("simulated power loss"))
    }
}

impl MemoryDisk {
    fn perform_write(
        &self,
        name: &str,
        first_block: u64,
        blocks: &[Block],
        is_synced: bool,
    ) -> io::Result<()> {
        self.run_operation(|state, is_interrupted| {
            let fault = state.sample_write_fault();
            let mut rng = state.rng.fork();
            let file = state.get_file(name)?;
            let first_block = first_block as usize;
            if first_block + blocks.len() > file.blocks.len() {
                return Err(io::Error::new(io::ErrorKind::InvalidInput, "blocks not allocated"));
            }
            match fault {
                None => file.store_blocks(first_block, blocks, is_synced && !is_interrupted),
                Some(WriteFault::Lost) => {}
                Some(WriteFault::Misdirected) => {
                    let first_block = rng.usize(..=file.blocks.len() - blocks.len());
                    file.store_blocks(first_block, blocks, is_synced && !is_interrupted);
                }
                Some(WriteFault::FailedSync) => {
                    file.store_blocks(first_block, blocks, false);
                    return Err(create_sync_error());
                }
                Some(WriteFault::NoSpace) => {
                    file.store_blocks(first_block, blocks, false);
                    file.tear_unsynced_blocks(&mut rng);
                    return Err(io::ErrorKind::StorageFull.into());
                }
            }
            state.update_links(name);
            Ok(())
        })
    }
}

impl Disk for MemoryDisk {
    fn list_files(&self) -> io::Result<Vec<String>> {
        self.run_operation(|state, _| Ok(state.files.keys().cloned().collect()))
    }

    fn get_block_count(&self, name: &str) -> io::Result<u64> {
        self.run_operation(|state, _| Ok(state.get_file(name)?.blocks.len() as u64))
    }

    fn allocate_file(&self, name: &str, block_count: u64) -> io::Result<()> {
        self.run_operation(|state, is_interrupted| {
            let free_bytes = state.capacity_bytes.saturating_sub(state.count_used_bytes());
            let block_count =
                if is_interrupted { state.rng.u64(..=block_count) } else { block_count };
            let blocks = &mut state.files.entry(name.to_owned()).or_default().blocks;
            let added_count = (block_count as usize).saturating_sub(blocks.len());
            if (added_count * BLOCK_SIZE) as u64 > free_bytes {
                return Err(io::ErrorKind::StorageFull.into());
            }
            blocks.resize(blocks.len() + added_count, None);
            Ok(())
        })
    }

    fn read_blocks(&self, name: &str, first_block: u64, blocks: &mut [Block]) -> io::Result<()> {
        self.run_operation(|state, _| {
            let has_read_error = state.sample_fault(state.probabilities.read_error);
            let file = state.get_file(name)?;
            let indexes = first_block as usize..first_block as usize + blocks.len();
            let stored = file.blocks.get(indexes.clone()).ok_or(io::ErrorKind::UnexpectedEof)?;
            if has_read_error || file.unreadable_blocks.range(indexes).next().is_some() {
                return Err(io::Error::new(io::ErrorKind::InvalidData, "simulated medium error"));
            }
            for (block, content) in blocks.iter_mut().zip(stored) {
                match content {
                    Some(bytes) => block.0.copy_from_slice(&**bytes),
                    None => block.0.fill(0),
                }
            }
            Ok(())
        })
    }

    fn write_blocks(&self, name: &str, first_block: u64, blocks: &[Block]) -> io::Result<()> {
        self.perform_write(name, first_block, blocks, true)
    }

    fn write_unsynced_blocks(
        &self,
        name: &str,
        first_block: u64,
        blocks: &[Block],
    ) -> io::Result<()> {
        self.perform_write(name, first_block, blocks, false)
    }

    fn rename_file(&self, name: &str, new_name: &str) -> io::Result<()> {
        self.run_operation(|state, _| {
            let file = state.files.remove(name).ok_or(io::ErrorKind::NotFound)?;
            state.files.insert(new_name.to_owned(), file);
            Ok(())
        })
    }

    fn link_file(&self, name: &str, new_name: &str) -> io::Result<()> {
        self.run_operation(|state, is_interrupted| {
            if state.files.contains_key(new_name) {
                return Err(io::ErrorKind::AlreadyExists.into());
            }
            let new_inode = state.operation_count;
            let file = state.get_file(name)?;
            file.inode.get_or_insert(new_inode);
            file.unsynced_blocks.clear();
            let durable_name = (!is_interrupted).then(|| new_name.to_owned());
            let link = MemoryFile { durable_name, ..file.clone() };
            state.files.insert(new_name.to_owned(), link);
            Ok(())
        })
    }

    fn count_links(&self, name: &str) -> io::Result<u64> {
        let mut state = self.lock_state();
        let Some(inode) = state.get_file(name)?.inode.filter(|_| state.reports_link_counts) else {
            return Ok(1);
        };
        Ok(state.files.values().filter(|file| file.inode == Some(inode)).count() as u64)
    }

    fn delete_file(&self, name: &str) -> io::Result<()> {
        self.run_operation(|state, is_interrupted| {
            state.get_file(name)?;
            if !is_interrupted || state.rng.bool() {
                state.files.remove(name);
            }
            Ok(())
        })
    }

    fn measure_space(&self) -> io::Result<DiskSpace> {
        let state = self.lock_state();
        let total_bytes = state.capacity_bytes;
        let available_bytes = total_bytes.saturating_sub(state.count_used_bytes());
        Ok(DiskSpace { total_bytes, available_bytes })
    }

    fn sync_file(&self, name: &str) -> io::Result<()> {
        self.run_operation(|state, is_interrupted| {
            state.begin_sync(is_interrupted)?;
            state.get_file(name)?.unsynced_blocks.clear();
            Ok(())
        })
    }

    fn sync_all_files(&self) -> io::Result<()> {
        self.run_operation(|state, is_interrupted| {
            state.begin_sync(is_interrupted)?;
            for (name, file) in &mut state.files {
                file.unsynced_blocks.clear();
                file.durable_name = Some(name.clone());
            }
            Ok(())
        })
    }

    fn sync_directory(&self) -> io::Result<()> {
        self.run_operation(|state, is_interrupted| {
            state.begin_sync(is_interrupted)?;
            for (name, file) in &mut state.files {
                file.durable_name = Some(name.clone());
            }
            Ok(())
        })
    }
}
