//! A service with a replicated key-value store for each tenant. The library places, repairs and balances the stores.
//!
//! ```sh
//! tenants deployment run &
//! tenants put acme color green
//! tenants get acme color
//! ```

use std::collections::BTreeMap;

use clap::Parser;
use serde::{Deserialize, Serialize};
use vsrlog::{ApplyContext, DeploymentClient, GroupOptions, TypedClient, TypedStateMachine, Wait};
use vsrlog_cli::{ConfigArguments, DeploymentCommand};

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
struct Store(BTreeMap<String, String>);

impl TypedStateMachine for Store {
    const NAME: &'static str = "tenant-store";

    /// A key and its new value.
    type Request = (String, String);
    type Reply = ();
    type Query = String;
    type Answer = Option<String>;

    fn apply_request(&mut self, _context: &ApplyContext, (key, value): (String, String)) {
        self.0.insert(key, value);
    }

    fn answer_query(&self, key: String) -> Option<String> {
        self.0.get(&key).cloned()
    }
}

#[derive(clap::Args)]
struct Entry {
    tenant: String,
    key: String,
    #[command(flatten)]
    config: ConfigArguments,
}

#[derive(Parser)]
enum Command {
    /// Store a value, and create the tenant if it is new.
    Put {
        #[command(flatten)]
        entry: Entry,
        value: String,
    },
    /// Print a value.
    Get(Entry),
    #[command(flatten)]
    Deployment(DeploymentCommand),
}

fn main() -> anyhow::Result<()> {
    match Command::parse() {
        Command::Put { entry: Entry { tenant, key, config }, value } => {
            let deployment = DeploymentClient::connect(&config.load_config()?).wait()?;
            deployment.create_group::<Store>(&tenant, GroupOptions::default()).wait()?;
            let store = TypedClient::<Store>::new(deployment.open_group(&tenant).wait()?);
            store.submit(&(key, value)).wait()?;
        }
        Command::Get(Entry { tenant, key, config }) => {
            let deployment = DeploymentClient::connect(&config.load_config()?).wait()?;
            let store = TypedClient::<Store>::new(deployment.open_group(&tenant).wait()?);
            println!("{}", store.read(&key).wait()?.value.as_deref().unwrap_or("(none)"));
        }
        Command::Deployment(command) => command.run_command(|| Ok(Store::default()))?,
    }
    Ok(())
}
