//! A typed service that builds with release 0.1.0 too, once the line with `NAME` is removed.
//! With `SERVICE=reordered`, the two fields of its state are declared in the opposite order.
//!
//! `PROGRAM submit DEBIT CREDIT COUNT` submits both amounts and then COUNT requests of 1 MB without amounts.
//! `PROGRAM read` prints the totals. Every other command line goes to `vsrlog_cli::run_server`.

use std::process::ExitCode;

use serde::{Deserialize, Serialize};
use vsrlog::{ApplyContext, Config, TypedClient, TypedStateMachine, Wait};

macro_rules! define_totals {
    ($name:ident { $($field:ident),* }) => {
        #[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
        struct $name {
            $($field: u64,)*
        }

        impl TypedStateMachine for $name {
            const NAME: &'static str = "totals";
            type Request = (u64, u64, String);
            type Reply = ();
            type Query = ();
            type Answer = String;

            fn apply_request(&mut self, _: &ApplyContext, (debit, credit, _): Self::Request) {
                self.debits += debit;
                self.credits += credit;
            }

            fn answer_query(&self, (): ()) -> String {
                format!("debits={} credits={}", self.debits, self.credits)
            }
        }
    };
}
define_totals!(Totals { debits, credits });
define_totals!(ReorderedTotals { credits, debits });

fn run_client(arguments: &[String]) -> anyhow::Result<()> {
    let config = Config::load(format!("{}/cluster.toml", std::env::var("VSRLOG_CONFIG")?))?;
    let client = TypedClient::<Totals>::connect(&config).wait()?;
    if let [_, debit, credit, count] = arguments {
        client.submit(&(debit.parse()?, credit.parse()?, String::new())).wait()?;
        for _ in 0..count.parse()? {
            client.submit(&(0, 0, "x".repeat(1_000_000))).wait()?;
        }
    }
    println!("{}", client.read(&()).wait()?.value);
    Ok(())
}

fn main() -> ExitCode {
    let arguments: Vec<_> = std::env::args().skip(1).collect();
    if matches!(arguments.first().map(String::as_str), Some("submit" | "read")) {
        run_client(&arguments)
            .map_or_else(|error| vsrlog_cli::report_error(&error), |()| ExitCode::SUCCESS)
    } else if std::env::var("SERVICE").is_ok_and(|name| name == "reordered") {
        vsrlog_cli::run_server(ReorderedTotals::default)
    } else {
        vsrlog_cli::run_server(Totals::default)
    }
}
