//! Releases of one typed service that add a field to its state or its reply. `RELEASE` selects one.
//!
//! Client commands: `submit FIRST_ID COUNT`, which prints each id and its index, `read null REPLICA` and
//! `checkpoint`. Every other command line goes to `vsrlog_cli::run_server`.

use std::process::ExitCode;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use vsrlog::{ApplyContext, Client, Config, ReplicaId, TypedClient, TypedStateMachine, Wait};

/// Defines a release whose jobs and receipts have the given additional fields and values.
macro_rules! define_release {
    (
        $module:ident,
        Job { $($(#[$attribute:meta])? $job_field:ident: $job_value:expr)? },
        Receipt { $($reply_field:ident: $reply_value:expr)? }
    ) => {
        mod $module {
            use super::*;

            #[derive(Clone, PartialEq, Serialize, Deserialize)]
            struct Job {
                $(#[serde(default)] $(#[$attribute])? $job_field: u64,)?
                id: u64,
            }

            #[derive(PartialEq, Serialize, Deserialize)]
            pub(super) struct Receipt {
                pub(super) index: usize,
                $(#[serde(default)] $reply_field: u64,)?
            }

            #[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
            pub(super) struct Jobs(Vec<Job>);

            impl TypedStateMachine for Jobs {
                const NAME: &'static str = "jobs";
                type Request = u64;
                type Reply = Receipt;
                type Query = ();
                type Answer = Vec<u64>;

                fn apply_request(&mut self, _: &ApplyContext, id: u64) -> Receipt {
                    self.0.push(Job { $($job_field: $job_value,)? id });
                    Receipt { index: self.0.len() - 1, $($reply_field: $reply_value)? }
                }

                fn answer_query(&self, (): ()) -> Vec<u64> {
                    self.0.iter().map(|job| job.id).collect()
                }
            }
        }
    };
}

define_release!(old, Job {}, Receipt {});
define_release!(state_field, Job { fee: 0 }, Receipt {});
define_release!(reply_field, Job {}, Receipt { fee: 0 });
define_release!(state_value, Job { fee: 5 }, Receipt {});
define_release!(reply_value, Job {}, Receipt { fee: 5 });
define_release!(
    omitted_field,
    Job {
        #[serde(skip_serializing_if = "is_zero")]
        fee: 0
    },
    Receipt {}
);

fn is_zero(fee: &u64) -> bool {
    *fee == 0
}

fn run_client(command: &str, arguments: &[String]) -> anyhow::Result<()> {
    let config = Config::load(format!("{}/cluster.toml", std::env::var("VSRLOG_CONFIG")?))?;
    let mut client = Client::connect(&config.to_operator_config()).wait()?;
    if let Ok(timeout_ms) = std::env::var("VSRLOG_TIMEOUT_MS") {
        client = client.with_timeout(Duration::from_millis(timeout_ms.parse()?));
    }
    let jobs = TypedClient::<old::Jobs>::new(client.clone());
    match command {
        "checkpoint" => client.request_checkpoint().wait()?,
        "submit" => {
            for id in (arguments[0].parse()?..u64::MAX).take(arguments[1].parse()?) {
                println!("{id} {}", jobs.submit(&id).wait()?.value.index);
                std::thread::sleep(Duration::from_millis(5));
            }
        }
        _ => println!("{:?}", jobs.read_from(ReplicaId(arguments[1].parse()?), &()).wait()?.value),
    }
    client.close().wait();
    Ok(())
}

fn main() -> ExitCode {
    if let [command, arguments @ ..] = &Vec::from_iter(std::env::args().skip(1))[..]
        && matches!(command.as_str(), "submit" | "read" | "checkpoint")
    {
        return run_client(command, arguments)
            .map_or_else(|error| vsrlog_cli::report_error(&error), |()| ExitCode::SUCCESS);
    }
    match std::env::var("RELEASE").unwrap_or_default().as_str() {
        "old" => vsrlog_cli::run_server(old::Jobs::default),
        "state_field" => vsrlog_cli::run_server(state_field::Jobs::default),
        "reply_field" => vsrlog_cli::run_server(reply_field::Jobs::default),
        "state_value" => vsrlog_cli::run_server(state_value::Jobs::default),
        "reply_value" => vsrlog_cli::run_server(reply_value::Jobs::default),
        "omitted_field" => vsrlog_cli::run_server(omitted_field::Jobs::default),
        name => panic!("RELEASE has the unknown value {name:?}"),
    }
}
