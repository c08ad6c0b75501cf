//! The location of an archive or of backups: a directory, or a prefix on the S3 server that
//! `scripts/with-s3-server.sh` starts. The product reaches that server through a relay, so each test has
//! outages of its own.

use std::collections::BTreeMap;
use std::fs;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use futures_util::TryStreamExt;
use object_store::aws::AmazonS3Builder;
use object_store::local::LocalFileSystem;
use object_store::prefix::PrefixStore;
use object_store::{ObjectStore, ObjectStoreExt};
use tempfile::TempDir;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::Runtime;
use tokio::sync::watch;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Availability {
    Up,
    /// Every call fails at once.
    Down,
    /// No call is answered. In a directory, that applies to reads of the current objects.
    Hung,
}

pub(crate) struct TestStore {
    /// What the product is given.
    pub(crate) url: String,
    objects: Arc<dyn ObjectStore>,
    /// `None` for a directory.
    relay: Option<watch::Sender<Availability>>,
    uploaded_bytes: Arc<AtomicU64>,
    directory: TempDir,
    runtime: Runtime,
}

/// Runs `test` on a directory, and on S3 if there is a server.
pub(crate) fn run_on_each_store(test: impl Fn(&TestStore) + Sync) {
    std::thread::scope(|scope| {
        if let Ok(address) = std::env::var("VSRLOG_TEST_S3_ADDRESS") {
            let thread = std::thread::Builder::new().name("the test on S3".to_owned());
            let test = &test;
            thread.spawn_scoped(scope, move || test(&TestStore::create_on_s3(address))).unwrap();
        }
        test(&TestStore::create_in_directory());
    });
}

impl TestStore {
    pub(crate) fn create_in_directory() -> Self {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("store");
        fs::create_dir(&path).unwrap();
        let objects = Arc::new(LocalFileSystem::new_with_prefix(&path).unwrap());
        let (url, runtime) = (format!("file://{}", path.display()), Runtime::new().unwrap());
        Self { url, objects, relay: None, uploaded_bytes: Arc::default(), directory, runtime }
    }

    /// The product inherits the credentials. Without them it would ask a metadata service.
    fn create_on_s3(address: String) -> Self {
        let (directory, runtime) = (tempfile::tempdir().unwrap(), Runtime::new().unwrap());
        let prefix = format!("test{}", directory.path().file_name().unwrap().display());
        let builder = (AmazonS3Builder::new().with_bucket_name("vsrlog"))
            .with_endpoint(format!("http://{address}"))
            .with_allow_http(true)
            .with_access_key_id(std::env::var("AWS_ACCESS_KEY_ID").unwrap())
            .with_secret_access_key(std::env::var("AWS_SECRET_ACCESS_KEY").unwrap());
        let objects = Arc::new(PrefixStore::new(builder.build().unwrap(), &*prefix));
        let listener = runtime.block_on(TcpListener::bind("127.0.0.1:0")).unwrap();
        let url =
            format!("s3://vsrlog/{prefix}?endpoint=http://{}", listener.local_addr().unwrap());
        let (relay, availability) = watch::channel(Availability::Up);
        let uploaded_bytes = Arc::<AtomicU64>::default();
        let counter = Arc::clone(&uploaded_bytes);
        runtime.spawn(async move {
            while let Ok((client, _)) = listener.accept().await {
                let (availability, counter) = (availability.clone(), counter.clone());
                tokio::spawn(relay_connection(client, address.clone(), availability, counter));
            }
        });
        Self { url, objects, relay: Some(relay), uploaded_bytes, directory, runtime }
    }

    pub(crate) fn is_s3(&self) -> bool {
        self.relay.is_some()
    }

    /// Returns what the product has sent to the S3 server.
    pub(crate) fn get_uploaded_bytes(&self) -> u64 {
        self.uploaded_bytes.load(Ordering::Relaxed)
    }

    /// Returns the URL of `name` in this store.
    pub(crate) fn join_url(&self, name: &str) -> String {
        let (path, query) = self.url.split_at(self.url.find('?').unwrap_or(self.url.len()));
        format!("{path}/{name}{query}")
    }

    /// Returns the size of each object below `prefix`.
    pub(crate) fn list_objects(&self, prefix: &str) -> BTreeMap<String, u64> {
        let objects = self.objects.list(Some(&prefix.into()));
        let objects = objects.map_ok(|object| (object.location.into(), object.size));
        self.runtime.block_on(objects.try_collect()).unwrap()
    }

    pub(crate) fn read_object(&self, name: &str) -> Option<Vec<u8>> {
        let bytes = async { self.objects.get(&name.into()).await?.bytes().await };
        match self.runtime.block_on(bytes) {
            Err(object_store::Error::NotFound { .. }) => None,
            result => Some(result.unwrap().into()),
        }
    }

    pub(crate) fn write_object(&self, name: &str, bytes: &[u8]) {
        self.runtime.block_on(self.objects.put(&name.into(), bytes.to_vec().into())).unwrap();
    }

    pub(crate) fn delete_object(&self, name: &str) {
        self.runtime.block_on(self.objects.delete(&name.into())).unwrap();
    }

    /// A second call repairs the object.
    pub(crate) fn flip_bit(&self, name: &str) {
        let mut bytes = self.read_object(name).unwrap();
        let index = bytes.len() / 2;
        bytes[index] ^= 1;
        self.write_object(name, &bytes);
    }

    /// Calls `action` during an outage.
    pub(crate) fn run_during<T>(&self, outage: Availability, action: impl FnOnce() -> T) -> T {
        if let Some(relay) = &self.relay {
            relay.send_replace(outage);
            let result = action();
            relay.send_replace(Availability::Up);
            return result;
        }
        let [path, saved] = ["store", "saved"].map(|name| self.directory.path().join(name));
        if outage == Availability::Down {
            fs::rename(&path, &saved).unwrap();
            let result = action();
            fs::rename(&saved, &path).unwrap();
            return result;
        }
        // Each object becomes a FIFO, and opening that blocks until it has a writer.
        let objects: Vec<_> =
            self.list_objects("").into_keys().map(|name| path.join(name)).collect();
        let get_path =
            |kind: &str, index: usize| self.directory.path().join(format!("{kind}{index}"));
        for (index, object) in objects.iter().enumerate() {
            let (fifo, mode) = (get_path("fifo", index), rustix::fs::Mode::RWXU);
            rustix::fs::mkfifoat(rustix::fs::CWD, &fifo, mode).unwrap();
            fs::hard_link(object, get_path("original", index)).unwrap();
            fs::hard_link(&fifo, &saved).unwrap();
            fs::rename(&saved, object).unwrap();
        }
        let result = action();
        for (index, object) in objects.iter().enumerate() {
            fs::rename(get_path("original", index), object).unwrap();
            drop(fs::File::options().read(true).write(true).open(get_path("fifo", index)).unwrap());
        }
        result
    }
}

async fn relay_connection(
    mut client: TcpStream,
    server_address: String,
    mut availability: watch::Receiver<Availability>,
    uploaded_bytes: Arc<AtomicU64>,
) {
    let forward = async {
        let mut server = TcpStream::connect(server_address).await?;
        let ((mut requests, mut to_client), (mut replies, mut to_server)) =
            (client.split(), server.split());
        let upload = async {
            let mut buffer = vec![0; 1 << 16];
            while let size @ 1.. = requests.read(&mut buffer).await? {
                uploaded_bytes.fetch_add(size as u64, Ordering::Relaxed);
                to_server.write_all(&buffer[..size]).await?;
            }
            Ok(0)
        };
        tokio::select! {
            result = upload => result,
            result = tokio::io::copy(&mut replies, &mut to_client) => result,
        }
    };
    tokio::select! {
        biased;
        _ = availability.wait_for(|availability| *availability != Availability::Up) => {}
        _ = forward => return,
    }
    let _ = availability.wait_for(|availability| *availability != Availability::Hung).await;
}
