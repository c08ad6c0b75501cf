//! A write of a checkpoint that every disk loses.

use vsrlog::storage::CHUNK_FILE_NAME;
use vsrlog::testing::TestCluster;
use vsrlog::{LogClient, PlainLog, ReplicaId};

use crate::fatal_errors::{Fault, FaultSwitch, create_faulty_options};
use crate::survivors::take_checkpoint;

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn checkpoint_has_an_intact_copy_although_every_disk_loses_the_same_write() {
    for (prefix, size) in [("history/0", 64 << 10), (CHUNK_FILE_NAME, 0)] {
        let mut cluster = TestCluster::create(3, PlainLog::default).unwrap();
        cluster.get_config_mut().storage.log_retention_mib = 0;
        cluster.get_config_mut().protocol.scrub_interval_ms = 3_600_000;
        let switches = [0, 1, 2].map(|id| {
            let (id, switch) =
                (ReplicaId(id), FaultSwitch::new(Some(Fault::LostWrite(prefix, size)).into()));
            let options = create_faulty_options(cluster.get_data_directory(id), &switch);
            cluster.start_replica_with(id, options, PlainLog::default()).unwrap();
            switch
        });
        cluster.wait_until_ready().unwrap();
        let record = Vec::from_iter((0..128 << 10).map(|_| rand::random::<u8>()));
        let log = LogClient::new(cluster.connect_client().await.unwrap());
        let op = log.append(record.clone()).await.unwrap().op;

        take_checkpoint(&cluster, op).await;
        cluster.stop_all_replicas().unwrap();

        assert!(
            switches.iter().all(|switch| switch.lock().unwrap().is_none()),
            "no write to {prefix} was lost"
        );
        let is_intact = |id| {
            let mut reader = vsrlog::read_log(cluster.get_data_directory(id)).unwrap();
            let result = reader.verify_data().unwrap();
            result.damaged_chunks.is_empty()
                && result.history.segment_count > 0
                && result.history.damaged_segments.is_empty()
        };
        assert!(
            cluster.get_config().iter_replica_ids().any(is_intact),
            "every copy in {prefix} is damaged"
        );
    }
}
