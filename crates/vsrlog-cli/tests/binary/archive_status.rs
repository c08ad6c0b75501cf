//! What `status` says about an archive that only readers use.

use crate::archive_fixture::BUDGET_MIB;
use crate::fixture::{TestCluster, wait_until};
use crate::store_fixture::{Availability, run_on_each_store};

#[test]
fn failed_read_of_the_archive_is_reported_until_the_archive_is_back() {
    run_on_each_store(|store| {
        let cluster = TestCluster::create_with_archive(3, &store.url);
        let _processes = cluster.start_replicas();
        cluster.append_history("a", 2 * BUDGET_MIB as usize);
        cluster.wait_until_archived();
        let count_warnings = || cluster.run_client("status").matches("the archive fails").count();
        store.run_during(Availability::Down, || {
            // An idle backup neither uploads nor scrubs, so only a read can find the outage.
            for replica in 0..3 {
                let arguments = format!("tail --timeout-ms 1000 --replica {replica}");
                assert!(!cluster.build_command(&arguments).output().unwrap().status.success());
            }
            wait_until("each replica reports the outage", || (count_warnings() == 3).then_some(()));
        });
        wait_until("no replica reports the outage", || (count_warnings() == 0).then_some(()));
    });
}
