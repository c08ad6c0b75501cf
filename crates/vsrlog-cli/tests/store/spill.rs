//! Small requests whose changes exceed the memory limit.

mod old_checkpoints;

use std::process::Command;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::{env, fs, io};

use vsrlog::store::{KeyValueStore, MemoryStore, StoreSnapshot, Stored};
use vsrlog::testing::{TestCluster, check_conformance, simulate_application};
use vsrlog::{
    ApplyContext, Checkpoint, CheckpointWriter, OpNumber, ReplicaId, StateMachine, Timestamp,
    TypedClient, Wait, decode_output, encode_input,
};
use vsrlog_checkpoint::checkpoint::{ExternalChunkStore, MemoryChunkStore};

use crate::cluster::{TIMEOUT, wait_until};
use crate::map::{Change, Map, MapWorkload};

const KEYS_PER_REQUEST: u32 = 200;

fn create_map(limit_bytes: u64) -> Stored<Map> {
    let mut map = Stored::default();
    map.fit_memory(limit_bytes);
    map
}

fn create_change(index: u32, value_size: u32) -> Change {
    let (first_key, suffix) = (index * KEYS_PER_REQUEST, Some(("x".to_owned(), value_size)));
    Change { first_key, key_count: KEYS_PER_REQUEST as u8, suffix }
}

fn list_sizes(request_count: u32, value_size: usize) -> Vec<(u32, usize)> {
    (0..request_count * KEYS_PER_REQUEST).map(|key| (key, value_size)).collect()
}

#[test]
fn spilling_changes_no_reply_and_no_checkpoint() {
    static INSTANCE_COUNT: AtomicUsize = AtomicUsize::new(0);
    let create_instance = || {
        create_map([100_000, u64::MAX, 800_000][INSTANCE_COUNT.fetch_add(1, Ordering::Relaxed) % 3])
    };
    for seed in 0..3 {
        check_conformance(seed, create_instance, MapWorkload::with_model()).unwrap();
    }
    assert!(simulate_application(0..10, create_instance, MapWorkload::default).unwrap() > 0);
}

/// One of its writes fails, after a number of successful ones.
struct FailingStore(MemoryStore, AtomicUsize);

impl KeyValueStore for FailingStore {
    fn open_snapshot(&self) -> io::Result<Arc<dyn StoreSnapshot>> {
        self.0.open_snapshot()
    }

    fn write_batch(
        &self,
        changes: &mut dyn Iterator<Item = (&[u8], Option<&[u8]>)>,
    ) -> io::Result<()> {
        match self.1.fetch_sub(1, Ordering::Relaxed) {
            0 => Err(io::Error::other("injected write failure")),
            _ => self.0.write_batch(changes),
        }
    }
}

#[test]
fn crash_between_the_batches_of_spilled_changes_needs_no_peer() {
    for batch_count in 0..3 {
        let store = Arc::new(FailingStore(MemoryStore::default(), usize::MAX.into()));
        let disk = Arc::new(MemoryChunkStore::default());
        let open_chunks = || {
            let store = Arc::clone(&store);
            Arc::new(ExternalChunkStore::new(disk.clone(), move |_, _| Ok(store.clone())))
        };
        let (mut map, initial) = (create_map(8 << 20), Checkpoint::new(open_chunks()));
        for index in 0..10 {
            let context = ApplyContext::new(OpNumber(u64::from(index) + 1), Timestamp(0));
            map.apply(&context, &encode_input(&create_change(index, 20_000)).unwrap());
        }
        let mut writer = CheckpointWriter::new(&initial);
        map.capture().write_to(&mut writer).unwrap();
        let (checkpoint, root) = writer.finish_checkpoint().unwrap();
        map.finish_checkpoint();
        store.1.store(batch_count, Ordering::Relaxed);
        map.capture().write_to(&mut CheckpointWriter::new(&checkpoint)).unwrap_err();

        let mut map = create_map(8 << 20);
        map.restore(&Checkpoint::open(open_chunks(), root).unwrap()).unwrap();
        let answer = map.read(&encode_input(&(0u32, u32::MAX)).unwrap());
        assert_eq!(decode_output(&answer), Ok(list_sizes(10, 20_000)));
    }
}

fn read_peak_memory_mib() -> u64 {
    let status = fs::read_to_string("/proc/self/status").unwrap();
    let value = status.split_whitespace().skip_while(|&word| word != "VmHWM:").nth(1);
    value.unwrap().parse::<u64>().unwrap() >> 10
}

#[test]
fn burst_of_large_changes_and_its_restart_stay_within_the_memory_limit() {
    const CHILD_VARIABLE: &str = "VSRLOG_TEST_IS_CHILD";
    const LIMIT_MIB: u64 = 256;
    const REQUEST_COUNT: u32 = 100;
    // The peak is that of a process, so no other test may share it.
    if env::var_os(CHILD_VARIABLE).is_none() {
        let mut command = Command::new(env::current_exe().unwrap());
        command.args(["--exact", std::thread::current().name().unwrap()]).env(CHILD_VARIABLE, "1");
        let output = String::from_utf8(command.output().unwrap().stdout).unwrap();
        return assert!(output.contains("ok. 1 passed"), "{output}");
    }
    let mut cluster = TestCluster::create(1, Stored::<Map>::default).unwrap();
    cluster.get_config_mut().storage.memory_limit_mib = Some(LIMIT_MIB);
    cluster.get_config_mut().protocol.idle_checkpoint_interval_ms = 3_600_000;
    cluster.start_stopped_replicas().unwrap();
    let client = cluster.connect_client().wait().unwrap();
    let client = TypedClient::<Stored<Map>>::new(client).with_timeout(TIMEOUT);
    let submit_burst = |value_size| {
        let changes = (0..REQUEST_COUNT).map(|index| create_change(index, value_size));
        let calls = Vec::from_iter(changes.map(|change| client.submit(&change)));
        calls.into_iter().map(|call| call.wait().unwrap().op).min().unwrap()
    };
    submit_burst(1);
    let first_op = submit_burst(15_000);
    wait_until("the size of the changes has caused a checkpoint", || {
        cluster
            .iter_replicas()
            .all(|(_, replica)| replica.get_status().checkpoint.head.op > first_op)
    });
    for value_size in [15_002, 15_003] {
        cluster.stop_replica(ReplicaId(0)).unwrap();
        cluster.start_stopped_replicas().unwrap();
        submit_burst(1);
        let sizes = client.read(&(0, u32::MAX)).wait().unwrap().value;
        assert!(sizes == list_sizes(REQUEST_COUNT, value_size));
    }
    let peak_mib = read_peak_memory_mib();
    println!("the peak is {peak_mib} MiB");
    assert!(peak_mib < LIMIT_MIB);
}
