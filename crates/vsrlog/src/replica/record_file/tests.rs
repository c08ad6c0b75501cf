use std::fs::Permissions;
use std::os::unix::fs::{PermissionsExt, symlink};
use std::time::SystemTime;

use tempfile::{TempDir, tempdir, tempdir_in};

use super::*;

struct Fixture {
    runtime: TempDir,
    data: TempDir,
}

impl Fixture {
    fn new() -> Self {
        Self { runtime: tempdir_in("/dev/shm").unwrap(), data: tempdir().unwrap() }
    }

    fn open_file(&self) -> io::Result<RecordFile> {
        RecordFile::open(self.runtime.path(), "owner", self.data.path())
    }

    /// Saves a record, and returns the path of the only file.
    fn create_file(&self) -> PathBuf {
        self.open_file().unwrap().save_record(&create_record(1));
        let [path] = self.list_files().try_into().unwrap();
        path
    }

    fn list_files(&self) -> Vec<PathBuf> {
        fs::read_dir(self.runtime.path()).unwrap().map(|entry| entry.unwrap().path()).collect()
    }
}

fn create_record(byte: u8) -> RestartRecord {
    RestartRecord::read_from_bytes(&[byte; size_of::<RestartRecord>()]).unwrap()
}

#[test]
fn last_record_outlives_its_process_and_an_unfinished_update() {
    let fixture = Fixture::new();
    assert_eq!(fixture.open_file().unwrap().load_record(), None);
    for byte in 1..=3 {
        let mut file = fixture.open_file().unwrap();
        file.save_record(&create_record(byte));
        let content = file.get_content_mut();
        content.slots[usize::from(content.slot_index == 0)].record = create_record(9);
        drop(file);

        assert_eq!(fixture.open_file().unwrap().load_record(), Some(create_record(byte)));
    }
}

#[test]
fn opening_waits_for_the_mapping_of_a_killed_process() {
    let fixture = Fixture::new();
    let file = File::open(fixture.create_file()).unwrap();
    file.lock().unwrap();
    #[expect(unsafe_code, reason = "the mapping must hold the lock")]
    // SAFETY: the mapping is never read.
    let mapping = unsafe { memmap2::Mmap::map(&file) }.unwrap();
    drop(file);

    let record_file = std::thread::scope(|scope| {
        let opening = scope.spawn(|| fixture.open_file());
        std::thread::sleep(50 * LOCK_RETRY_INTERVAL);
        drop(mapping);
        opening.join().unwrap()
    });

    assert_eq!(record_file.unwrap().load_record(), Some(create_record(1)));
}

#[test]
fn damaged_record_is_not_replaced_by_the_one_before() {
    let fixture = Fixture::new();
    let mut file = fixture.open_file().unwrap();
    [1, 2].into_iter().for_each(|byte| file.save_record(&create_record(byte)));
    let content = file.get_content_mut();
    content.slots[usize::from(content.slot_index)].record.as_mut_bytes()[17] ^= 1;

    assert_eq!(file.load_record(), None);
}

#[test]
fn record_of_another_binding_or_a_short_file_is_ignored() {
    let fixture = Fixture::new();
    let path = fixture.create_file();
    fixture.open_file().unwrap().get_content_mut().binding ^= 1;
    assert_eq!(fixture.open_file().unwrap().load_record(), None);

    fixture.create_file();
    File::options().write(true).open(path).unwrap().set_len(100).unwrap();
    assert_eq!(fixture.open_file().unwrap().load_record(), None);
}

#[test]
fn replaced_data_directory_gets_a_new_file_instead_of_the_old_one() {
    let fixture = Fixture::new();
    let (path, replacement) = (fixture.create_file(), tempdir().unwrap());
    fs::rename(replacement.path(), fixture.data.path()).unwrap();

    assert_eq!(fixture.open_file().unwrap().load_record(), None);
    assert!(fixture.list_files().iter().any(|other| *other != path));
}

#[test]
fn record_survives_a_start_that_cannot_see_its_data_directory() {
    let (fixture, other_data) = (Fixture::new(), tempdir().unwrap());
    fixture.create_file();
    let hidden_path = other_data.path().join("hidden");
    fs::rename(fixture.data.path(), &hidden_path).unwrap();

    RecordFile::open(fixture.runtime.path(), "other", other_data.path()).unwrap();

    fs::rename(hidden_path, fixture.data.path()).unwrap();
    assert_eq!(fixture.open_file().unwrap().load_record(), Some(create_record(1)));
}

#[test]
fn record_of_another_mount_namespace_is_never_obsolete() {
    let (fixture, data) = (Fixture::new(), tempdir().unwrap());
    let mut record_file = RecordFile::open(fixture.runtime.path(), "other", data.path()).unwrap();
    drop(data);
    let [path] = fixture.list_files().try_into().unwrap();
    let file = File::open(path).unwrap();
    assert!(is_obsolete(&file));
    record_file.get_content_mut().namespace_hash[0] ^= 1;
    assert!(!is_obsolete(&file));
}

#[test]
fn only_old_files_without_a_data_directory_and_a_process_are_removed() {
    let fixture = Fixture::new();
    let open_other =
        |data: &TempDir| RecordFile::open(fixture.runtime.path(), "other", data.path());
    let [stopped, running, deleted] = [(); 3].map(|_| tempdir().unwrap());
    let _running_file = open_other(&running).unwrap();
    [&stopped, &deleted].into_iter().for_each(|data| drop(open_other(data).unwrap()));
    drop((running, deleted));
    let create_empty_file = |name: &str, age| {
        let path = fixture.runtime.path().join(name);
        let file = open_private_file(&path, OFlags::CREATE).unwrap();
        file.set_modified(SystemTime::now() - age).unwrap();
        path
    };
    let abandoned = create_empty_file("vsrlog-restart-abandoned", MAX_CREATION_TIME * 2);
    create_empty_file("unrelated", MAX_CREATION_TIME * 2);
    assert_eq!(fixture.list_files().len(), 5);
    for path in fixture.list_files() {
        File::open(path).unwrap().set_modified(SystemTime::now() - MAX_CREATION_TIME * 4).unwrap();
    }
    for index in 0..RETAINED_FILE_COUNT {
        create_empty_file(&format!("vsrlog-restart-{index}"), MAX_CREATION_TIME * 2);
    }

    fixture.open_file().unwrap();

    assert_eq!(fixture.list_files().len(), 4 + RETAINED_FILE_COUNT);
    assert!(!abandoned.exists());
}

#[test]
fn file_that_another_user_could_write_is_refused() {
    let changes: [fn(&Path); 3] = [
        |path| fs::set_permissions(path, Permissions::from_mode(0o620)).unwrap(),
        |path| fs::hard_link(path, path.with_file_name("link")).unwrap(),
        |path| {
            fs::rename(path, path.with_file_name("target")).unwrap();
            symlink("target", path).unwrap();
        },
    ];
    for change in changes {
        let fixture = Fixture::new();
        change(&fixture.create_file());
        assert!(fixture.open_file().is_err());
    }
}

#[test]
fn file_in_use_and_directory_outside_tmpfs_are_refused() {
    let fixture = Fixture::new();
    let _file = fixture.open_file().unwrap();
    assert!(fixture.open_file().is_err());

    let error = RecordFile::open(Path::new("/proc"), "owner", fixture.data.path()).err().unwrap();
    assert_eq!(error.to_string(), "its file system is not tmpfs");
}

#[test]
fn index_has_the_listed_and_the_inserted_files_of_an_owner() {
    let (runtime, data) = (tempdir_in("/dev/shm").unwrap(), [(); 2].map(|()| tempdir().unwrap()));
    let open_file =
        |owner, index: usize| RecordFile::open(runtime.path(), owner, data[index].path()).unwrap();
    let [listed_file, _, _] = ["owner-1", "owner-10", "owner-0"].map(|owner| open_file(owner, 0));
    let index = RecordIndex::list_directory(runtime.path());
    let inserted_file = open_file("owner-1", 1);
    index.insert_file(&inserted_file);
    let mut expected = [listed_file, inserted_file].map(|file| runtime.path().join(file.name));
    expected.sort();
    assert_eq!(index.list_paths("owner-1"), expected);
}
