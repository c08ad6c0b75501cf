//! The journal that the data directories of a node share.

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::Arc;
use std::{fs, io, thread};

use vsrlog_format::entry::Entry;
use vsrlog_format::storage::{DurableState, WriteOperation};
use vsrlog_format::types::OpNumber;
use vsrlog_storage::journal::{
    Journal, JournalOptions, JournaledDisk, recover_directories, recover_directory,
};
use vsrlog_storage::memory_disk::{MemoryDisk, WriteFault};
use vsrlog_storage::{BLOCK_SIZE, Block, Disk, FileDisk, Storage, StorageError, format_directory};

use crate::fixture::{
    assert_opened_log, create_entries, create_identity, create_options, get_head, run_seeds,
    write_operation,
};

const DIRECTORY_COUNT: usize = 3;
const FILE_NAMES: [&str; 3] = ["superblock-a", "wal-0000000001", "wal-0000000002"];
const FILE_BLOCK_COUNT: usize = 12;
const SECTOR_SIZE: usize = 512;
/// Every write is contended. The ring has 128 blocks, and a batch at most 8.
const OPTIONS: JournalOptions = JournalOptions { max_size: 512 << 10, min_writer_count: 1 };

/// The directory of a node, and then those of its groups. All lose their power when one does.
#[derive(Clone)]
struct Machine(Arc<Vec<MemoryDisk>>);

struct MachineDisk(Machine, usize);

impl MachineDisk {
    fn run_call<T>(&self, call: impl FnOnce(&MemoryDisk) -> io::Result<T>) -> io::Result<T> {
        let (disks, result) = (&self.0.0, call(&self.0.0[self.1]));
        if !disks[self.1].has_power() {
            disks.iter().for_each(MemoryDisk::cut_power);
        }
        result
    }
}

impl Disk for MachineDisk {
    fn list_files(&self) -> io::Result<Vec<String>> {
        self.run_call(Disk::list_files)
    }

    fn get_block_count(&self, name: &str) -> io::Result<u64> {
        self.run_call(|disk| disk.get_block_count(name))
    }

    fn allocate_file(&self, name: &str, block_count: u64) -> io::Result<()> {
        self.run_call(|disk| disk.allocate_file(name, block_count))
    }

    fn read_blocks(&self, name: &str, first_block: u64, blocks: &mut [Block]) -> io::Result<()> {
        self.run_call(|disk| disk.read_blocks(name, first_block, blocks))
    }

    fn write_blocks(&self, name: &str, first_block: u64, blocks: &[Block]) -> io::Result<()> {
        // Other threads then fill the next batch.
        thread::yield_now();
        self.run_call(|disk| disk.write_blocks(name, first_block, blocks))
    }

    fn write_unsynced_blocks(&self, name: &str, first: u64, blocks: &[Block]) -> io::Result<()> {
        self.run_call(|disk| disk.write_unsynced_blocks(name, first, blocks))
    }

    fn count_links(&self, name: &str) -> io::Result<u64> {
        self.run_call(|disk| disk.count_links(name))
    }

    fn rename_file(&self, name: &str, new_name: &str) -> io::Result<()> {
        self.run_call(|disk| disk.rename_file(name, new_name))
    }

    fn delete_file(&self, name: &str) -> io::Result<()> {
        self.run_call(|disk| disk.delete_file(name))
    }

    fn sync_file(&self, name: &str) -> io::Result<()> {
        self.run_call(|disk| disk.sync_file(name))
    }

    fn sync_directory(&self) -> io::Result<()> {
        self.run_call(Disk::sync_directory)
    }

    fn sync_all_files(&self) -> io::Result<()> {
        self.run_call(Disk::sync_all_files)
    }
}

impl Machine {
    fn new(seed: u64) -> Self {
        Self(Arc::new(Vec::from_iter(
            (0..=DIRECTORY_COUNT as u64).map(|i| MemoryDisk::new(seed + i)),
        )))
    }

    fn copy_disks(&self) -> Self {
        Self(Arc::new(self.0.to_vec()))
    }

    fn get_node_disk(&self) -> Arc<dyn Disk> {
        Arc::new(MachineDisk(self.clone(), 0))
    }

    fn get_group_disk(&self, index: usize) -> Arc<dyn Disk> {
        Arc::new(MachineDisk(self.clone(), index + 1))
    }

    fn list_journals(&self) -> Vec<String> {
        self.0[0].list_files().unwrap()
    }

    fn cut_power(&self) {
        self.0.iter().for_each(MemoryDisk::cut_power);
    }

    fn restore_power(&self) {
        self.0.iter().for_each(MemoryDisk::restore_power);
    }

    /// Returns whether each directory has lost writes, or `None` after an error.
    fn recover_groups(&self) -> Option<Vec<bool>> {
        let (node_disk, mut losses) = (self.get_node_disk(), vec![false; DIRECTORY_COUNT]);
        let open_directory = |index| Ok(self.get_group_disk(index));
        let record_result = |index: usize, result| losses[index] |= matches!(result, Ok(true));
        recover_directories(&*node_disk, DIRECTORY_COUNT, open_directory, record_result).ok()?;
        for (index, has_loss) in losses.iter_mut().enumerate() {
            *has_loss |= recover_directory(&*node_disk, &*self.get_group_disk(index)).ok()?;
        }
        Some(losses)
    }
}

/// The values that each sector of each file may have. A failed write adds one.
struct DirectoryModel(BTreeMap<&'static str, Vec<Vec<u8>>>);

impl DirectoryModel {
    fn create_files(disk: &dyn Disk) -> Self {
        FILE_NAMES
            .iter()
            .for_each(|name| disk.allocate_file(name, FILE_BLOCK_COUNT as u64).unwrap());
        disk.sync_directory().unwrap();
        let sector_count = FILE_BLOCK_COUNT * BLOCK_SIZE / SECTOR_SIZE;
        Self(FILE_NAMES.map(|name| (name, vec![vec![0]; sector_count])).into())
    }

    /// Each sector starts with as many copies of one value as that value, and ends with it.
    fn create_sector(value: u8) -> [u8; SECTOR_SIZE] {
        let mut sector = [0; SECTOR_SIZE];
        sector[..2 * usize::from(value)].fill(value);
        sector[SECTOR_SIZE - 1] = value;
        sector
    }

    fn write_randomly(&mut self, disk: &dyn Disk, rng: &mut fastrand::Rng) -> io::Result<()> {
        let (name, value) = (FILE_NAMES[rng.usize(..FILE_NAMES.len())], rng.u8(..));
        // Few writes bypass the journal, because each ends the lease.
        let is_direct = rng.u8(..40) == 0;
        let first_block = if is_direct { 0 } else { rng.usize(1..FILE_BLOCK_COUNT - 3) };
        let mut blocks = Block::allocate_zeroed(if is_direct { 11 } else { rng.usize(1..=3) });
        for sector in blocks.iter_mut().flat_map(|block| block.0.as_chunks_mut().0) {
            *sector = Self::create_sector(value);
        }
        let result = disk.write_blocks(name, first_block as u64, &blocks);
        let sectors = &mut self.0.get_mut(name).unwrap()[first_block * BLOCK_SIZE / SECTOR_SIZE..];
        for values in &mut sectors[..size_of_val(&blocks[..]) / SECTOR_SIZE] {
            values.retain(|_| result.is_err());
            values.push(value);
        }
        result
    }

    fn assert_content(&self, disk: &dyn Disk) {
        for (name, sectors) in &self.0 {
            let mut blocks = Block::allocate_zeroed(FILE_BLOCK_COUNT);
            disk.read_blocks(name, 0, &mut blocks).unwrap();
            let actual_sectors = blocks.iter().flat_map(|block| block.0.as_chunks().0);
            for (index, (actual, values)) in actual_sectors.zip(sectors).enumerate() {
                let is_expected = values.iter().any(|&value| Self::create_sector(value) == *actual);
                assert!(
                    is_expected,
                    "sector {index} of {name} has {}, expected {values:?}",
                    actual[0]
                );
            }
        }
    }
}

fn create_models(machine: &Machine) -> Vec<DirectoryModel> {
    (0..DIRECTORY_COUNT)
        .map(|index| DirectoryModel::create_files(&*machine.get_group_disk(index)))
        .collect()
}

/// Writes, flushes and reopens until the power fails, which it does at the end. Returns the number of failed writes.
fn run_workload(machine: &Machine, models: &mut [DirectoryModel], seed: u64) -> usize {
    let (journal, mut rng) =
        (Journal::new(machine.get_node_disk(), OPTIONS), fastrand::Rng::with_seed(seed));
    let open_disk = |index| {
        let disk = machine.get_group_disk(index);
        let has_loss = recover_directory(&*machine.get_node_disk(), &*disk).ok()?;
        assert!(!has_loss);
        Some(JournaledDisk::new(&journal, disk))
    };
    let (mut disks, mut error_count) = (Vec::from_iter((0..DIRECTORY_COUNT).map(open_disk)), 0);
    for _ in 0..300 {
        let index = rng.usize(..DIRECTORY_COUNT);
        match (rng.u8(..100), &disks[index]) {
            (0..3, _) => journal.flush_writes(),
            (3..6, _) | (_, None) => {
                disks[index] = None;
                disks[index] = open_disk(index);
            }
            (_, Some(disk)) if models[index].write_randomly(disk, &mut rng).is_err() => {
                (disks[index], error_count) = (None, error_count + 1)
            }
            _ => {}
        }
        if !machine.0[0].has_power() {
            break;
        }
    }
    machine.cut_power();
    error_count
}

fn assert_recovery(machine: &Machine, models: &[DirectoryModel]) {
    machine.restore_power();
    assert_eq!(machine.recover_groups(), Some(vec![false; DIRECTORY_COUNT]));
    assert_eq!(machine.list_journals(), [""; 0]);
    // The replay must be durable without the journal.
    machine.cut_power();
    machine.restore_power();
    for (index, model) in models.iter().enumerate() {
        model.assert_content(&*machine.get_group_disk(index));
        assert_eq!(machine.get_group_disk(index).list_files().unwrap(), FILE_NAMES);
    }
}

#[test]
fn power_loss_at_any_call_or_during_the_replay_loses_no_completed_write() {
    for disk_index in [0, 1] {
        for operation_count in 0.. {
            let machine = Machine::new(operation_count);
            let mut models = create_models(&machine);
            let first_count = machine.0[disk_index].get_operation_count();
            machine.0[disk_index].schedule_power_loss(operation_count);
            run_workload(&machine, &mut models, 1);
            let is_complete =
                machine.0[disk_index].get_operation_count() <= first_count + operation_count;
            machine.restore_power();
            machine.0[operation_count as usize % 2].schedule_power_loss(operation_count % 23);
            machine.recover_groups();
            machine.cut_power();
            assert_recovery(&machine, &models);
            if is_complete {
                assert!(operation_count > 100, "the workload made {operation_count} calls");
                break;
            }
        }
    }
}

#[test]
fn failed_write_loses_no_completed_write_and_one_of_the_journal_fails_no_directory() {
    run_seeds(|seed| {
        let (machine, disk_index) = (Machine::new(seed), seed as usize % 2);
        let mut models = create_models(&machine);
        // `NoSpace` also reverts the earlier unsynced writes of its file, which a page cache does not.
        let fault = if seed % 4 == 0 { WriteFault::NoSpace } else { WriteFault::FailedSync };
        machine.0[disk_index].schedule_write_fault(seed % 90, fault);
        assert!(run_workload(&machine, &mut models, seed) <= disk_index);
        assert_recovery(&machine, &models);
    });
}

#[test]
fn failed_sync_of_one_directory_keeps_the_journal_and_stops_no_other() {
    let machine = Machine::new(1);
    let (mut models, rng) = (create_models(&machine), &mut fastrand::Rng::with_seed(1));
    let journal = Journal::new(machine.get_node_disk(), OPTIONS);
    let disks = [0, 1].map(|index| JournaledDisk::new(&journal, machine.get_group_disk(index)));
    (0..6).for_each(|count| models[count % 2].write_randomly(&disks[count % 2], rng).unwrap());
    machine.0[1].set_fault_probabilities(vsrlog_storage::memory_disk::FaultProbabilities {
        failed_sync: 1.0,
        ..Default::default()
    });
    journal.flush_writes();
    machine.0[1].set_fault_probabilities(Default::default());
    models[0].write_randomly(&disks[0], rng).unwrap_err();
    (0..200).for_each(|_| models[1].write_randomly(&disks[1], rng).unwrap());
    drop((disks, journal));
    assert_eq!(machine.list_journals().len(), 1);
    machine.cut_power();
    assert_recovery(&machine, &models);
}

#[test]
fn concurrent_writes_and_flushes_survive_a_power_loss() {
    for seed in 0..50 {
        let machine = Machine::new(seed);
        let mut models = create_models(&machine);
        let journal = Journal::new(machine.get_node_disk(), OPTIONS);
        machine.0[1].schedule_power_loss(50 + 7 * seed);
        thread::scope(|scope| {
            for (index, model) in models.iter_mut().enumerate() {
                let disk = JournaledDisk::new(&journal, machine.get_group_disk(index));
                let (journal, mut rng) = (&journal, fastrand::Rng::with_seed(seed + index as u64));
                scope.spawn(move || {
                    while model.write_randomly(&disk, &mut rng).is_ok() {
                        if journal.compute_used_share() > 0.25 {
                            journal.flush_writes();
                        }
                    }
                });
            }
        });
        drop(journal);
        assert_recovery(&machine, &models);
    }
}

#[test]
fn lone_directory_has_no_marker_and_creates_no_journal() {
    let machine = Machine::new(1);
    let (mut models, rng) = (create_models(&machine), &mut fastrand::Rng::with_seed(1));
    let journal = Journal::new(machine.get_node_disk(), JournalOptions::default());
    let (disk, operation_count) = (
        JournaledDisk::new(&journal, machine.get_group_disk(0)),
        machine.0[1].get_operation_count(),
    );
    (0..200).for_each(|_| models[0].write_randomly(&disk, rng).unwrap());
    assert_eq!(machine.0[1].get_operation_count(), operation_count + 200);
    assert_eq!(machine.0[0].get_operation_count(), 0);
}

fn append_entry(storage: &mut Storage, log: &mut Vec<Entry>, body_size: usize) {
    let entries = create_entries(get_head(log), 1, &[body_size]);
    log.extend_from_slice(&entries);
    let operation = WriteOperation::Append { entries, commit: OpNumber(0) };
    write_operation(&mut storage.writer, operation).unwrap();
}

/// Starts the log of `disk` directly, and returns its storage on `journal`.
fn open_journaled_storage(journal: &Arc<Journal>, disk: Arc<dyn Disk>) -> (Storage, Vec<Entry>) {
    let (identity, mut log) = (create_identity(), Vec::new());
    format_directory(&*disk, &identity, DurableState::default()).unwrap();
    append_entry(
        &mut Storage::open(disk.clone(), &identity, &create_options()).unwrap(),
        &mut log,
        1,
    );
    let disk = Arc::new(JournaledDisk::new(journal, disk));
    (Storage::open(disk, &identity, &create_options()).unwrap(), log)
}

/// Returns a machine after a power loss, whose logs are partly in the journal.
fn create_crashed_machine() -> (Machine, Vec<Vec<Entry>>) {
    let machine = Machine::new(1);
    let journal = Journal::new(machine.get_node_disk(), OPTIONS);
    let open_storage = |index| open_journaled_storage(&journal, machine.get_group_disk(index));
    let mut groups = Vec::from_iter((0..DIRECTORY_COUNT).map(open_storage));
    for body_size in [10, 5_000, 100] {
        groups.iter_mut().for_each(|(storage, log)| append_entry(storage, log, body_size));
    }
    machine.cut_power();
    let logs = groups.into_iter().map(|(_, log)| log).collect();
    drop(journal);
    machine.restore_power();
    (machine, logs)
}

/// Asserts that each replica has its whole log or is marked empty, and returns the number of empty ones.
fn count_empty_replicas(machine: &Machine, logs: &[Vec<Entry>]) -> usize {
    let losses = machine.recover_groups().unwrap();
    for (index, (log, &has_loss)) in logs.iter().zip(&losses).enumerate() {
        let disk = machine.get_group_disk(index);
        let mut storage = Storage::open(disk, &create_identity(), &create_options()).unwrap();
        assert_eq!(storage.stored_state.durable_state.is_empty, has_loss);
        if !has_loss {
            assert_opened_log(&mut storage, log);
        }
    }
    losses.into_iter().filter(|&has_loss| has_loss).count()
}

#[test]
fn damaged_block_loses_nothing_or_marks_only_the_replica_that_wrote_it_as_empty() {
    let (original, logs) = create_crashed_machine();
    let (blocks, mut total_empty_count) = (original.0[0].list_used_blocks(), 0);
    for (name, block) in &blocks {
        for damage_block in [MemoryDisk::corrupt_block, MemoryDisk::mark_unreadable] {
            let machine = original.copy_disks();
            damage_block(&machine.0[0], name, *block);
            let empty_count = count_empty_replicas(&machine, &logs);
            assert!(empty_count <= 1, "block {block} affects {empty_count} replicas");
            assert_eq!(machine.list_journals(), vec!["journal-damaged"; empty_count]);
            total_empty_count += empty_count;
        }
    }
    // A copy of the header and the last batch are redundant.
    assert_eq!(total_empty_count, 2 * (blocks.len() - 3));
}

#[test]
fn damage_of_unknown_extent_marks_every_replica_with_a_marker_as_empty() {
    let (original, logs) = create_crashed_machine();
    let (name, last_block) = original.0[0].list_used_blocks().pop().unwrap();
    let damages: [&dyn Fn(&MemoryDisk); 5] = [
        &|disk| disk.remove_file(&name),
        &|disk| disk.truncate_file(&name, last_block - 1),
        &|disk| (0..2).for_each(|block| disk.corrupt_block(&name, block)),
        &|disk| (4..8).for_each(|block| disk.corrupt_block(&name, block)),
        &|disk| (last_block - 1..=last_block).for_each(|block| disk.mark_unreadable(&name, block)),
    ];
    for damage_journal in damages {
        let machine = original.copy_disks();
        damage_journal(&machine.0[0]);
        assert_eq!(count_empty_replicas(&machine, &logs), DIRECTORY_COUNT);
    }
}

fn copy_files(source: &Path, target: &Path, is_copied: impl Fn(&str) -> bool) {
    fs::create_dir_all(target).unwrap();
    for entry in fs::read_dir(source).unwrap().map(Result::unwrap) {
        if entry.path().is_file() && is_copied(entry.file_name().to_str().unwrap()) {
            fs::copy(entry.path(), target.join(entry.file_name())).unwrap();
        }
    }
}

#[test]
fn tool_finds_the_journaled_writes_of_a_running_or_crashed_node_or_fails() {
    let directory = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let [node_path, crashed_path] = ["node", "crashed"].map(|name| directory.path().join(name));
    let group_path = node_path.join("groups/1");
    let journal = Journal::new(Arc::new(FileDisk::open(&node_path).unwrap()), OPTIONS);
    let disk = Arc::new(FileDisk::open_without_descriptors(&group_path).unwrap());
    let (mut storage, mut log) = open_journaled_storage(&journal, disk);
    let old_path = directory.path().join("a/b/old");
    copy_files(&group_path, &old_path, |_| true);
    append_entry(&mut storage, &mut log, 100);
    let count_ops = |disk: Result<FileDisk, StorageError>| {
        let disk = Arc::new(disk.unwrap());
        vsrlog_storage::LogIterator::open(disk).unwrap().map(Result::unwrap).count()
    };
    assert_eq!(count_ops(FileDisk::open_unlocked(&group_path)), 2);

    for open_disk in [FileDisk::open, FileDisk::open_read_only, FileDisk::open_unlocked] {
        // The page cache is lost.
        copy_files(&node_path, &crashed_path, |_| true);
        copy_files(&old_path, &crashed_path.join("groups/1"), |_| true);
        assert_eq!(count_ops(open_disk(crashed_path.join("groups/1"))), 2);
        let error = open_disk(old_path.clone()).unwrap_err();
        assert!(matches!(error, StorageError::MissingJournal { .. }), "{error}");
    }

    drop((storage, journal));
    assert_eq!(fs::read_dir(&node_path).unwrap().count(), 1, "the journal remains");
    assert_eq!(count_ops(FileDisk::open_read_only(&group_path)), 2);
}
