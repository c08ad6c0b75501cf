//! A consumer that follows a plain log through a failover and through its own restart.

use vsrlog::testing::TestCluster;
use vsrlog::{CallError, ClientError, LogClient, OpNumber, PlainLog, Position};

/// Store the result and the position in one transaction, and each record takes effect once.
#[derive(Default)]
struct Progress {
    events: Vec<String>,
    /// The position of the last record. It identifies its history, so a rollback of all disks is an error.
    last_position: Option<Position>,
}

async fn consume_events(
    log: &LogClient,
    progress: &mut Progress,
    event_count: usize,
) -> Result<(), ClientError> {
    let mut subscription =
        log.subscribe(progress.last_position.map_or(OpNumber(1).into(), Position::to_next));
    while progress.events.len() < event_count {
        let record = subscription.next_record().await?;
        progress.events.push(String::from_utf8_lossy(&record.body).into_owned());
        progress.last_position = Some(record.position);
    }
    Ok(())
}

#[tokio::main]
async fn main() -> Result<(), Box<dyn std::error::Error>> {
    let mut cluster = TestCluster::start(3, PlainLog::default)?;
    let log = LogClient::connect(cluster.get_config()).await?;
    let events: Vec<String> = (0..1000).map(|number| format!("event {number}")).collect();

    // The consumer stops in the middle of a batch, and the primary fails.
    let mut progress = Progress::default();
    log.append_batch(&events[..600]).await?;
    consume_events(&log, &mut progress, 500).await?;
    cluster.stop_primary()?;

    let appends: Vec<_> = events[600..].iter().map(|event| log.append(event)).collect();
    consume_events(&log, &mut progress, 1000).await?;
    assert_eq!(progress.events, events);
    for append in appends {
        append.await?;
    }

    // The log keeps every record until an operator removes it.
    let operator = LogClient::connect(&cluster.get_config().to_operator_config()).await?;
    let last_position = progress.last_position.ok_or("the consumer has no record")?;
    operator.trim(last_position.op).await?;
    let bounds = log.get_bounds().await?;
    let primary = cluster.wait_until_ready()?;
    let result = log.subscribe(OpNumber(1)).with_replica(primary).next_record().await;
    let Err(ClientError::Call(CallError::Trimmed { first_op })) = result else {
        return Err(format!("expected a trimmed position, got {result:?}").into());
    };
    assert_eq!(first_op, bounds.first_op);
    println!("consumed 1000 events in order; the log now starts at op {first_op}");
    Ok(())
}
