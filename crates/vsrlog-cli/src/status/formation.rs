//! `status` for a configuration without a cluster id.

use std::io::Write;
use std::time::{Duration, Instant};

use anyhow::bail;
use vsrlog::formation::{FormationState, query_formation_states};
use vsrlog::{ClusterId, Config};

use super::{Arguments, WATCH_INTERVAL};
use crate::arguments::format_command;

/// Returns the cluster id that most replicas have. While none has one, it reports their states instead.
pub(super) async fn find_cluster_id(
    config: &Config,
    arguments: &Arguments,
) -> anyhow::Result<ClusterId> {
    let deadline = Instant::now() + Duration::from_secs(arguments.wait_s.unwrap_or(0).into());
    let command = format_command("bootstrap", &arguments.config.path);
    let explanation = format!("the cluster is not formed; start every replica, and run: {command}");
    loop {
        let (mut ids, mut lines) = (Vec::new(), Vec::new());
        for (replica, result) in query_formation_states(config).await? {
            match result {
                Ok(FormationState::Formed(cluster_id)) => ids.push(cluster_id),
                Ok(state) => lines.push(format!("replica {replica} {state}")),
                Err(error) => lines.push(error.to_string()),
            }
        }
        if let Some(&id) =
            ids.iter().max_by_key(|&id| ids.iter().filter(|&other| other == id).count())
        {
            return Ok(id);
        }
        let is_last = !arguments.watch && Instant::now() >= deadline;
        if is_last || arguments.watch {
            let report = match arguments.json {
                true => serde_json::json!({
                    "cluster_id": null,
                    "is_serving": false,
                    "explanation": format!("{explanation} ({})", lines.join("; ")),
                    "replicas": [],
                })
                .to_string(),
                false => lines.join("\n"),
            };
            writeln!(std::io::stdout(), "{report}")?;
        }
        if is_last {
            bail!("{explanation}");
        }
        tokio::time::sleep(WATCH_INTERVAL).await;
    }
}
