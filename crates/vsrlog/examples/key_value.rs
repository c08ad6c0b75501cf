//! A durable, replicated key-value store that continues through the failure of its primary.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use vsrlog::testing::TestCluster;
use vsrlog::{ApplyContext, TypedClient, TypedStateMachine};

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
struct Store(BTreeMap<String, String>);

#[derive(PartialEq, Serialize, Deserialize)]
enum Request {
    Put { key: String, value: String },
    Delete { key: String },
}

impl TypedStateMachine for Store {
    const NAME: &'static str = "store";

    type Request = Request;
    /// The previous value.
    type Reply = Option<String>;
    /// A key.
    type Query = String;
    type Answer = Option<String>;

    fn apply_request(&mut self, _context: &ApplyContext, request: Request) -> Option<String> {
        match request {
            Request::Put { key, value } => self.0.insert(key, value),
            Request::Delete { key } => self.0.remove(&key),
        }
    }

    fn answer_query(&self, key: String) -> Option<String> {
        self.0.get(&key).cloned()
    }
}

#[tokio::main]
async fn main() -> Result<(), Box<dyn std::error::Error>> {
    // Three replicas in this process. In production, each machine calls `Replica::start`.
    let mut cluster = TestCluster::start(3, Store::default)?;
    let client = TypedClient::<Store>::connect(cluster.get_config()).await?;
    let key = "color".to_owned();
    client.submit(&Request::Put { key: key.clone(), value: "green".into() }).await?;

    let primary = cluster.stop_primary()?;
    assert_eq!(client.read(&key).await?.value.as_deref(), Some("green"));
    let reply = client.submit(&Request::Delete { key: key.clone() }).await?;
    assert_eq!(reply.value.as_deref(), Some("green"));

    // The old primary restarts from its disk, and catches up before it answers.
    cluster.start_replica(primary)?;
    assert_eq!(client.read_from(primary, &key).await?.value, None);
    println!("the store survived the failure of replica {primary}");
    Ok(())
}
