//! Clients that append numbered records to groups, and verify them afterwards.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::thread::JoinHandle;
use std::time::Duration;

use vsrlog::{ClientOptions, Config, DeploymentClient, LogClient, OpNumber, Wait};

use crate::fixture::{TIMEOUT, wait_until};

const APPEND_INTERVAL: Duration = Duration::from_millis(10);

pub(crate) fn connect_client(config: &Config) -> DeploymentClient {
    let options =
        ClientOptions { timeout: TIMEOUT, connect_timeout: TIMEOUT, ..Default::default() };
    DeploymentClient::new(config, options).unwrap()
}

pub(crate) fn read_log(client: &DeploymentClient, name: &str) -> Vec<String> {
    let log = LogClient::new(client.open_group(name).wait().unwrap());
    let records = log.read_records(OpNumber(1), usize::MAX).wait().unwrap();
    records.iter().map(|record| String::from_utf8(record.body.to_vec()).unwrap()).collect()
}

/// One client for each group, which stays open through all moves and failures. None of its appends may fail.
pub(crate) struct Load {
    is_stopping: Arc<AtomicBool>,
    writers: Vec<(String, Arc<AtomicUsize>, JoinHandle<()>)>,
}

impl Load {
    pub(crate) fn start(client: &DeploymentClient, names: &[String]) -> Self {
        let is_stopping = Arc::new(AtomicBool::new(false));
        let start_writer = |name: &String| {
            let log = LogClient::new(client.open_group(name).wait().unwrap());
            let (count, is_stopping) = (Arc::new(AtomicUsize::new(0)), Arc::clone(&is_stopping));
            let (prefix, thread_count) = (name.clone(), Arc::clone(&count));
            let thread = std::thread::spawn(move || {
                for index in (0..).take_while(|_| !is_stopping.load(Ordering::Relaxed)) {
                    log.append(format!("{prefix} {index}")).wait().unwrap();
                    thread_count.store(index + 1, Ordering::Relaxed);
                    std::thread::sleep(APPEND_INTERVAL);
                }
            });
            (name.clone(), count, thread)
        };
        Self { writers: names.iter().map(start_writer).collect(), is_stopping }
    }

    /// Waits until each group has confirmed an append that started during this call.
    pub(crate) fn wait_for_progress(&self) {
        for (name, count, thread) in &self.writers {
            let expected_count = count.load(Ordering::Relaxed) + 2;
            wait_until("each group commits", || {
                assert!(!thread.is_finished(), "an append to {name} has failed");
                (count.load(Ordering::Relaxed) >= expected_count).then_some(())
            });
        }
    }

    /// Checks that each group has its confirmed records, once and in order.
    pub(crate) fn verify_records(self, client: &DeploymentClient) {
        self.wait_for_progress();
        self.is_stopping.store(true, Ordering::Relaxed);
        for (name, count, thread) in self.writers {
            thread.join().unwrap();
            let expected =
                (0..count.load(Ordering::Relaxed)).map(|index| format!("{name} {index}"));
            assert_eq!(read_log(client, &name), Vec::from_iter(expected));
        }
    }
}
