//! The location of an archive or of backups: a directory, or a prefix on the S3 server that
//! `scripts/with-s3-server.sh` starts. The product reaches that server through a relay, so each test has
//! outages of its own.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::Arc;

use futures_util::TryStreamExt;
use object_store::aws::AmazonS3Builder;
use object_store::local::LocalFileSystem;
use object_store::prefix::PrefixStore;
use object_store::{ObjectStore, ObjectStoreExt};
use tempfile::TempDir;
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
        std::fs::create_dir(&path).unwrap();
        let objects = Arc::new(LocalFileSystem::new_with_prefix(&path).unwrap());
        let (url, runtime) = (format!("file://{}", path.display()), Runtime::new().unwrap());
        Self { url, objects, relay: None, directory, runtime }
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
        runtime.spawn(async move {
            while let Ok((client, _)) = listener.accept().await {
                tokio::spawn(relay_connection(client, address.clone(), availability.clone()));
            }
        });
        Self { url, objects, relay: Some(relay), directory, runtime }
    }

    pub(crate) fn is_s3(&self) -> bool {
        self.relay.is_some()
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
        let [path, saved, hung] =
            ["store", "saved", "hung"].map(|it| self.directory.path().join(it));
        let mut fifo_paths = Vec::<PathBuf>::new();
        if outage == Availability::Hung {
            fifo_paths.extend(self.list_objects("").into_keys().map(|name| hung.join(name)));
        }
        for path in &fifo_paths {
            std::fs::create_dir_all(path.parent().unwrap()).unwrap();
            // Opening a FIFO blocks until it has a writer.
            rustix::fs::mkfifoat(rustix::fs::CWD, path, rustix::fs::Mode::RWXU).unwrap();
        }
        std::fs::rename(&path, &saved).unwrap();
        if outage == Availability::Hung {
            std::fs::rename(&hung, &path).unwrap();
        }
        let result = action();
        if outage == Availability::Hung {
            std::fs::rename(&path, &hung).unwrap();
            for path in &fifo_paths {
                drop(std::fs::File::options().read(true).write(true).open(path).unwrap());
            }
            std::fs::remove_dir_all(&hung).unwrap();
        }
        std::fs::rename(&saved, &path).unwrap();
        result
    }
}

async fn relay_connection(
    mut client: TcpStream,
    server_address: String,
    mut availability: watch::Receiver<Availability>,
) {
    let forward = async {
        let mut server = TcpStream::connect(server_address).await?;
        tokio::io::copy_bidirectional(&mut client, &mut server).await
    };
    tokio::select! {
        biased;
        _ = availability.wait_for(|it| *it != Availability::Up) => {}
        _ = forward => return,
    }
    let _ = availability.wait_for(|it| *it != Availability::Hung).await;
}
