//! Connects CLIENT_COUNT clients to a plain log, and prints `ready`. After a line on standard input, each
//! keeps DEPTH appends of SIZE bytes in flight for DURATION_S, or until it has sent DEPTH * REQUEST_COUNT.
//! With SUBSCRIBES=1 it reads the log from op 1 instead.
//! It prints the replies, the errors and the highest latency in ms of each second.

use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::time::Duration;

use vsrlog::{Bytes, ClientOptions, Config, Connector, LogClient, OpNumber};

static REPLY_COUNT: AtomicU64 = AtomicU64::new(0);
static MAX_LATENCY_MS: AtomicU64 = AtomicU64::new(0);
static ERROR_COUNT: AtomicU64 = AtomicU64::new(0);

fn read_parameter(name: &str, default: usize) -> usize {
    std::env::var(name).map_or(default, |value| value.parse().unwrap())
}

fn create_append(size: usize) -> Bytes {
    [b"vL1\0", &(size as u32).to_le_bytes()[..], &vec![b'x'; size]].concat().into()
}

#[tokio::main(worker_threads = 2)]
async fn main() -> anyhow::Result<()> {
    let config = Config::load(std::env::var("VSRLOG_CONFIG")?)?;
    let connector = Connector::new(
        &config,
        ClientOptions {
            timeout: Duration::from_secs(read_parameter("TIMEOUT_S", 30) as u64),
            ..Default::default()
        },
    )?;
    let client_count = read_parameter("CLIENT_COUNT", 1);
    let clients: Vec<_> =
        (0..client_count).map(|_| connector.connect_in_background()).collect::<Result<_, _>>()?;
    for call in clients.iter().map(|client| client.submit(create_append(1))).collect::<Vec<_>>() {
        call.await?;
    }
    println!("ready");
    std::io::stdin().read_line(&mut String::new())?;
    let request = create_append(read_parameter("SIZE", 100));
    for client in clients.iter().cycle().take(client_count * read_parameter("DEPTH", 1)) {
        let (client, request) = (client.clone(), request.clone());
        tokio::spawn(async move {
            if read_parameter("SUBSCRIBES", 0) == 1 {
                let mut subscription = LogClient::new(client).subscribe(OpNumber(1));
                loop {
                    let is_ok = subscription.next_batch().await.is_ok();
                    if is_ok { &REPLY_COUNT } else { &ERROR_COUNT }.fetch_add(1, SeqCst);
                }
            }
            for _ in 0..read_parameter("REQUEST_COUNT", usize::MAX) {
                let start = std::time::Instant::now();
                let is_ok = client.submit(request.clone()).await.is_ok()
                    && (read_parameter("READS", 0) == 0
                        || client.read(&b"vL1\x01"[..]).await.is_ok());
                MAX_LATENCY_MS.fetch_max(start.elapsed().as_millis() as u64, SeqCst);
                tokio::time::sleep(Duration::from_millis(read_parameter("PAUSE_MS", 0) as u64))
                    .await;
                if is_ok { &REPLY_COUNT } else { &ERROR_COUNT }.fetch_add(1, SeqCst);
            }
        });
    }
    for _ in 0..read_parameter("DURATION_S", 30) {
        std::thread::sleep(Duration::from_secs(1));
        println!(
            "{} {} {}",
            REPLY_COUNT.swap(0, SeqCst),
            ERROR_COUNT.swap(0, SeqCst),
            MAX_LATENCY_MS.swap(0, SeqCst)
        );
    }
    std::process::exit(0)
}
