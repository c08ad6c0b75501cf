//! An open-loop load for a ledger. Usage: `ledger_load CONFIG KEY=VALUE...`
//!
//! It prints one JSON line per second with the calls that ended in that second. A call's latency starts at its
//! intended send time.
//!
//! | Key | Default | Meaning |
//! |---|---|---|
//! | `mode` | `transfer` | `accounts`, `transfer`, `lookup` or `statement` |
//! | `accounts` | 10000 | The account count |
//! | `clients`, `connectors` | 12, 1 | The session count, and the count of connectors that they share |
//! | `rate`, `batch` | 100, 1 | Calls per second, and items per call |
//! | `in_flight` | 0 | If not 0, each client instead keeps this many calls in flight |
//! | `duration_s`, `timeout_ms` | 10, 30000 | The duration of the load, and the timeout of a call |
//! | `attempts` | 1 | The most attempts of a batch, without a backoff |
//! | `threads`, `sockets` | 2, 8 | The runtime's thread count, and each connector's socket count |

use std::collections::{BTreeMap, HashMap};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use fernhollow::{Account, LedgerClient, StatementQuery, Transfer, generate_transfer_id};
use vsrlog::{ClientOptions, Config, Connector};

#[derive(Default)]
struct Interval {
    latencies_us: Vec<u64>,
    item_count: u64,
    errors: BTreeMap<String, u64>,
}

struct Load {
    options: HashMap<String, String>,
    interval: Mutex<Interval>,
}

impl Load {
    fn get_number(&self, key: &str, default: u64) -> u64 {
        self.options.get(key).map_or(default, |value| value.parse().expect(key))
    }

    fn get_mode(&self) -> &str {
        self.options.get("mode").map_or("transfer", String::as_str)
    }

    fn record_success(&self, started_at: Instant, item_count: u64) {
        let mut interval = self.interval.lock().unwrap();
        interval.latencies_us.push(started_at.elapsed().as_micros() as u64);
        interval.item_count += item_count;
    }

    fn record_error(&self, error: impl std::fmt::Display) {
        let text = error.to_string().chars().filter(|c| !c.is_ascii_digit()).take(110).collect();
        *self.interval.lock().unwrap().errors.entry(text).or_default() += 1;
    }

    fn print_interval(&self, second: u64) {
        let mut interval = std::mem::take(&mut *self.interval.lock().unwrap());
        interval.latencies_us.sort_unstable();
        let latencies = &interval.latencies_us;
        let get_percentile = |percent: usize| {
            let index = (latencies.len() * percent / 100).min(latencies.len().saturating_sub(1));
            latencies.get(index).map(|&us| (us / 100) as f64 / 10.0)
        };
        let line = serde_json::json!({
            "second": second, "calls": latencies.len(), "items": interval.item_count, "errors": interval.errors,
            "p50_ms": get_percentile(50), "p90_ms": get_percentile(90), "p99_ms": get_percentile(99), "max_ms": get_percentile(100),
        });
        println!("{line}");
    }

    async fn run_call(&self, client: &LedgerClient, started_at: Instant) {
        let (account_count, batch) =
            (self.get_number("accounts", 10_000), self.get_number("batch", 1));
        let draw_account = || u128::from(1 + rand::random::<u64>() % account_count);
        let is_write = self.get_mode() == "transfer";
        let transfers = Vec::from_iter((0..batch * u64::from(is_write)).map(|_| {
            let debit_account_id = draw_account();
            let credit_account_id = debit_account_id % u128::from(account_count) + 1;
            let id = generate_transfer_id();
            Transfer {
                id,
                debit_account_id,
                credit_account_id,
                amount: 1,
                ledger: 1,
                ..Transfer::default()
            }
        }));
        for _ in 0..self.get_number("attempts", 1) {
            let result = match self.get_mode() {
                "lookup" => {
                    let ids = Vec::from_iter((0..batch).map(|_| draw_account()));
                    client.lookup_accounts(&ids).await.map(drop)
                }
                "statement" => {
                    let query = StatementQuery {
                        account_id: draw_account(),
                        from_time_ns: None,
                        to_time_ns: None,
                        is_newest_first: true,
                    };
                    client.get_statement(query, 20).await.map(drop)
                }
                _ => client.create_transfers(&transfers).await.map(drop),
            };
            match result {
                Ok(()) => return self.record_success(started_at, batch),
                Err(error) => self.record_error(error),
            }
            tokio::task::yield_now().await;
        }
    }
}

async fn run_load(config: Config, load: Arc<Load>) {
    let timeout = Duration::from_millis(load.get_number("timeout_ms", 30_000));
    let options = ClientOptions {
        timeout,
        socket_count: load.get_number("sockets", 8) as usize,
        ..ClientOptions::default()
    };
    let create_connector = move || Connector::new(&config, options.clone()).unwrap();
    let connectors =
        Vec::from_iter((0..load.get_number("connectors", 1)).map(|_| create_connector()));
    let client_count = load.get_number("clients", 12) as usize;
    let mut clients = Vec::new();
    for index in 0..client_count {
        clients.push(LedgerClient::new(
            connectors[index % connectors.len()].connect_in_background().unwrap(),
        ));
        if index % 4 == 3 {
            tokio::time::sleep(Duration::from_millis(4)).await;
        }
    }
    if load.get_mode() == "accounts" {
        let ids = Vec::from_iter(1..=u128::from(load.get_number("accounts", 10_000)));
        for ids in ids.chunks(8000) {
            let accounts = Vec::from_iter(ids.iter().map(|&id| Account {
                id,
                ledger: 1,
                ..Account::default()
            }));
            clients[0].create_accounts(&accounts).await.unwrap();
        }
        return;
    }
    let (start, in_flight) = (Instant::now(), load.get_number("in_flight", 0));
    if in_flight > 0 {
        for client in clients
            .iter()
            .flat_map(|client| std::iter::repeat_n(client.clone(), in_flight as usize))
        {
            let load = load.clone();
            tokio::spawn(async move {
                loop {
                    load.run_call(&client, Instant::now()).await;
                }
            });
        }
    } else {
        let (load, runtime) = (load.clone(), tokio::runtime::Handle::current());
        std::thread::spawn(move || {
            let (rate, mut send_at) = (load.get_number("rate", 100) as f64, start);
            loop {
                send_at += Duration::from_secs_f64(-(1.0 - rand::random::<f64>()).ln() / rate);
                std::thread::sleep(send_at.saturating_duration_since(Instant::now()));
                let load = load.clone();
                let client = clients[rand::random_range(0..clients.len())].clone();
                runtime.spawn(async move { load.run_call(&client, send_at).await });
            }
        });
    }
    println!("{{\"second\": 0}}");
    tokio::task::block_in_place(|| {
        for second in 1..=load.get_number("duration_s", 10) {
            std::thread::sleep(
                (start + Duration::from_secs(second)).saturating_duration_since(Instant::now()),
            );
            load.print_interval(second);
        }
    });
    std::process::exit(0);
}

fn main() {
    let mut arguments = std::env::args().skip(1);
    let config =
        Config::load(arguments.next().expect("the first argument is the configuration")).unwrap();
    let options = arguments.map(|argument| {
        let (key, value) = argument.split_once('=').expect("an argument has the form KEY=VALUE");
        (key.to_owned(), value.to_owned())
    });
    let load = Arc::new(Load { options: options.collect(), interval: Mutex::default() });
    let mut builder = tokio::runtime::Builder::new_multi_thread();
    let runtime = builder
        .worker_threads(load.get_number("threads", 2) as usize)
        .enable_all()
        .build()
        .unwrap();
    runtime.block_on(run_load(config, load));
}
