//! `member` changes the replicas of a running cluster, and keeps the configuration file in step.
//!
//! Every step is idempotent, so a command that was interrupted continues when it is run again.

use std::io::Write;
use std::time::{Duration, Instant};

use anyhow::{Context, anyhow, ensure};
use vsrlog::operator::OperatorError;
use vsrlog::{
    CallError, ChangeRefusal, Client, ClientError, Membership, ReplicaId, ReplicaLocation,
    ReplicaStatus,
};

use crate::arguments::{ClientArguments, format_command};
use crate::locked_config::LockedConfig;
use crate::output::{format_list, format_mib};
use crate::status::list_storage_notes;

const PROGRESS_INTERVAL: Duration = Duration::from_secs(2);

#[derive(clap::Subcommand)]
pub enum Command {
    /// Add a replica, wait until it has caught up, and make it a voter.
    Add {
        /// Leave it a standby, which serves reads and never votes.
        #[arg(long)]
        standby: bool,
        #[command(flatten)]
        location: LocationArguments,
        #[command(flatten)]
        common: CommonArguments,
    },
    /// Add a replica, wait until it has caught up, give it the role of a dead or running one, and
    /// remove that one.
    Replace {
        /// The replica to remove.
        id: u8,
        #[command(flatten)]
        location: LocationArguments,
        #[command(flatten)]
        common: CommonArguments,
    },
    /// Remove voters or standbys. Running ones stop.
    Remove(IdArguments),
    /// Make voters of standbys that have synced the log.
    Promote(IdArguments),
    /// Make standbys of voters.
    Demote(IdArguments),
    /// Set how many disks may be silently rolled back at the same time.
    SetRollbackTolerance {
        /// The number of disks. Each needs one more vote after restarts.
        #[arg(value_parser = clap::value_parser!(u8).range(..=9))]
        count: u8,
        #[command(flatten)]
        common: CommonArguments,
    },
}

#[derive(clap::Args)]
pub struct LocationArguments {
    /// Where others reach the new replica.
    #[arg(value_name = "HOST:PORT")]
    address: String,
    /// Its zone [default: that of the replaced replica, or the cluster's only one].
    #[arg(long)]
    zone: Option<u8>,
    /// The address that it binds, if that is another one.
    #[arg(long, value_name = "HOST:PORT")]
    listen_address: Option<String>,
}

#[derive(clap::Args)]
pub struct IdArguments {
    /// The replicas.
    #[arg(value_name = "ID", required = true)]
    ids: Vec<u8>,
    #[command(flatten)]
    common: CommonArguments,
}

#[derive(clap::Args)]
pub struct CommonArguments {
    /// Continue although fewer than three voters remain, one zone gets a majority of them or a commit
    /// needs all of them, so that one failure would stop the cluster. It implies --allow-fewer-copies.
    #[arg(long)]
    allow_single_point_of_failure: bool,
    /// Continue although a reply then proves fewer copies of a request, or copies in fewer zones.
    #[arg(long)]
    allow_fewer_copies: bool,
    /// Do not wait until the remaining voters have the history. Whatever only a removed member has is
    /// lost, so pass this only if its disk is gone.
    #[arg(long)]
    allow_history_loss: bool,
    #[command(flatten)]
    client: ClientArguments,
}

/// One command's connection and progress.
struct Operator<'a> {
    client: Client,
    /// The last membership that a quorum has confirmed.
    membership: Membership,
    arguments: &'a CommonArguments,
}

pub(crate) fn run_command(command: &Command) -> anyhow::Result<()> {
    let arguments = match command {
        Command::Add { common, .. }
        | Command::Replace { common, .. }
        | Command::SetRollbackTolerance { common, .. } => common,
        Command::Remove(selection) | Command::Promote(selection) | Command::Demote(selection) => {
            &selection.common
        }
    };
    let config = arguments.client.config.load_cluster_config()?;
    arguments.client.run_with_config(&config.to_operator_config(), async |client| {
        let mut client = client.clone();
        if arguments.allow_history_loss {
            client = client.with_history_loss_allowed();
        }
        if arguments.allow_fewer_copies {
            client = client.with_fewer_copies_allowed();
        }
        let membership = client.get_membership().await?;
        let first_epoch = membership.get_epoch();
        let mut operator = Operator { client, membership, arguments };
        match operator.execute_command(command).await {
            Ok(()) => print_membership(&operator.membership),
            Err(error) if operator.membership.get_epoch() == first_epoch => Err(add_remedy(error)),
            // The execution that a `CallError` states is that of the last step only.
            Err(error) => match error.downcast_ref() {
                Some(ClientError::Call(CallError::Timeout { .. })) => {
                    Err(anyhow!("no reply before the deadline"))
                }
                _ => Err(add_remedy(error)),
            }
            .context("the command may have executed in part, and continues when it is run again"),
        }
    })
}

impl IdArguments {
    fn list_ids(&self) -> Vec<ReplicaId> {
        self.ids.iter().copied().map(ReplicaId).collect()
    }
}

impl Operator<'_> {
    async fn execute_command(&mut self, command: &Command) -> anyhow::Result<()> {
        match command {
            Command::Add { standby, location, .. } => {
                let id = self.add_standby(location, None).await?;
                if *standby { Ok(()) } else { self.promote_after_copy(id, None).await }
            }
            Command::Replace { id, location, .. } => {
                self.replace_member(ReplicaId(*id), location).await
            }
            Command::Remove(selection) => self.remove_members(&selection.list_ids()).await,
            Command::Promote(selection) => self.change_voters(&selection.list_ids(), &[]).await,
            Command::SetRollbackTolerance { count, .. } => {
                self.membership = self.client.set_rollback_tolerance(*count).await?;
                Ok(())
            }
            Command::Demote(selection) => self.change_voters(&[], &selection.list_ids()).await,
        }
    }

    /// Locks the configuration file and then reads the membership, which is thus at least as new as the file.
    async fn lock_config(&mut self) -> anyhow::Result<LockedConfig> {
        let file = LockedConfig::load_file(self.arguments.client.config.get_file_path()).await?;
        self.membership = self.client.get_membership().await?;
        Ok(file)
    }

    /// Returns the id of the standby at `location`, once it has caught up.
    async fn add_standby(
        &mut self,
        location: &LocationArguments,
        replaced: Option<ReplicaId>,
    ) -> anyhow::Result<ReplicaId> {
        let mut file = self.lock_config().await?;
        let (membership, address) = (&self.membership, &location.address);
        let members = membership.get_members();
        let existing = members.iter().find(|member| member.address.as_ref() == Some(address));
        if let Some(id) = replaced.filter(|_| existing.is_none()) {
            ensure!(membership.contains(id), "replica {id} is not a member");
        }
        let zone = (location.zone.or(existing.map(|member| member.zone)))
            .or(replaced.and_then(|id| membership.find_zone(id)))
            .or(members
                .iter()
                .all(|member| member.zone == members[0].zone)
                .then_some(members[0].zone))
            .context("the cluster has several zones; pass --zone")?;
        let listen_address = location.listen_address.clone();
        let location = ReplicaLocation { listen_address, ..ReplicaLocation::new(address, zone) };
        let path = self.arguments.client.config.get_file_path();
        let id = file.config.add_replica(location, membership, &file.get_directory())?;
        ensure!(
            Some(id) != replaced && (existing.is_some() || !membership.contains(id)),
            "{address} is the address of replica {id}; to replace its disk or its machine and keep \
             the address, start it with an empty data directory"
        );
        if let Some(old) = replaced {
            check_replacement(membership, old, id)?;
        }
        self.membership = self.client.add_standby(id, Some(address), zone).await?;
        let config = file.save_changes()?;
        let replica = &config.replicas[id.to_index()];
        let files = [&path, &config.authority_certificate, &replica.certificate, &replica.key];
        print_line(&format!(
            "Replica {id} is a member at {address}. Copy these files to its machine: {}\nRun there: {}",
            format_list(files.map(|path| path.display())),
            format_command(&format!("start --replica {id}"), &self.arguments.client.config.path)
        ))?;
        let (mut last_progress, mut report_time) = (String::new(), Instant::now());
        let report_progress = |status: Option<&ReplicaStatus>| {
            let progress = describe_progress(status);
            if progress != last_progress && Instant::now() >= report_time {
                let _ = print_line(&format!("Replica {id}: {progress}"));
                (last_progress, report_time) = (progress, Instant::now() + PROGRESS_INTERVAL);
            }
        };
        self.client.wait_until_caught_up(id, report_progress).await?;
        Ok(id)
    }

    /// Promotes the standby `id`, or gives it the role of `replaced`. The timeout starts again while the
    /// promotion waits for its copy of the history and that copy advances.
    async fn promote_after_copy(
        &mut self,
        id: ReplicaId,
        replaced: Option<ReplicaId>,
    ) -> anyhow::Result<()> {
        let is_allowed = self.arguments.allow_single_point_of_failure;
        let mut last_missing_bytes = u64::MAX;
        loop {
            let result = match replaced {
                Some(old) => self.client.replace_voter(old, id, is_allowed).await,
                None => self.client.change_voters(&[id], &[], is_allowed).await,
            };
            let error = match result {
                Ok(membership) => {
                    self.membership = membership;
                    return Ok(());
                }
                Err(error) => error,
            };
            if !matches!(find_refusal(&error), Some(ChangeRefusal::VotersLackHistory { .. })) {
                return Err(error.into());
            }
            let missing_bytes =
                self.client.get_status(id).await?.history.unwrap_or_default().missing_bytes;
            if missing_bytes >= std::mem::replace(&mut last_missing_bytes, missing_bytes) {
                return Err(error.into());
            }
            let size = format_mib(missing_bytes);
            print_line(&format!("Replica {id}: its promotion waits for {size} of the history"))?;
        }
    }

    async fn replace_member(
        &mut self,
        old: ReplicaId,
        location: &LocationArguments,
    ) -> anyhow::Result<()> {
        let new = self.add_standby(location, Some(old)).await?;
        self.promote_after_copy(new, Some(old)).await?;
        // Another command may have promoted `new` meanwhile.
        check_replacement(&self.membership, old, new)?;
        self.remove_members(&[old]).await
    }

    /// Removes the standby `id`, and says why if that takes long.
    async fn remove_standby(&self, id: ReplicaId) -> anyhow::Result<Membership> {
        let mut removal = std::pin::pin!(self.client.remove_standby(id));
        if let Ok(result) = tokio::time::timeout(PROGRESS_INTERVAL, &mut removal).await {
            return Ok(result?);
        }
        print_line(&format!(
            "Replica {id}: its removal waits until the remaining copies are verified"
        ))?;
        Ok(removal.await?)
    }

    async fn remove_members(&mut self, ids: &[ReplicaId]) -> anyhow::Result<()> {
        let mut file = self.lock_config().await?;
        file.config.merge_members(&self.membership, &file.get_directory());
        // A configured replica that is no member may be left from an interrupted command.
        let is_known = |id: ReplicaId| {
            self.membership.contains(id) || id.to_index() < file.config.replicas.len()
        };
        if let Some(id) = ids.iter().find(|&&id| !is_known(id)) {
            anyhow::bail!("replica {id} is not a member");
        }
        // After an interruption, the file must name a member that remains.
        file.save_changes()?;
        let voters: Vec<_> =
            ids.iter().copied().filter(|&id| self.membership.is_voter(id)).collect();
        self.change_voters(&[], &voters).await?;
        for &id in ids {
            self.membership = self.remove_standby(id).await?;
            let mut file = self.lock_config().await?;
            ensure!(!self.membership.contains(id), "another command has added replica {id} again");
            file.config.merge_members(&self.membership, &file.get_directory());
            if let Some(replica) = file.config.replicas.get_mut(id.to_index()) {
                replica.is_removed = true;
            }
            file.save_changes()?;
            print_line(&format!(
                "Replica {id} is removed. Stop it, and erase its data directory."
            ))?;
        }
        if self.membership.get_voter_count() <= 2 {
            for voter in self.membership.get_voters().iter() {
                print_line(&format!(
                    "Copy {} to replica {voter} now. With fewer than three voters, it may wait after a \
                     restart for every replica that its copy lists without `is_removed`.",
                    self.arguments.client.config.get_file_path().display()
                ))?;
            }
        }
        Ok(())
    }

    async fn change_voters(
        &mut self,
        promoted: &[ReplicaId],
        demoted: &[ReplicaId],
    ) -> anyhow::Result<()> {
        let is_allowed = self.arguments.allow_single_point_of_failure;
        self.membership = self.client.change_voters(promoted, demoted, is_allowed).await?;
        Ok(())
    }
}

/// Fails if `old` and `new` are both voters, which no step of a replacement makes them.
fn check_replacement(
    membership: &Membership,
    old: ReplicaId,
    new: ReplicaId,
) -> anyhow::Result<()> {
    ensure!(
        ![old, new].iter().all(|&id| membership.is_voter(id) || membership.is_demoted(id)),
        "replica {new} has that address and is already a voter, so it cannot replace replica {old}"
    );
    Ok(())
}

/// Appends the option that waives the refusal in `error`, if there is one.
fn add_remedy(error: anyhow::Error) -> anyhow::Error {
    let remedy = match error.downcast_ref().and_then(find_refusal) {
        Some(ChangeRefusal::LowerDurability { .. }) => "pass --allow-fewer-copies to accept that",
        Some(
            ChangeRefusal::ZoneMajority
            | ChangeRefusal::ZoneRequired { .. }
            | ChangeRefusal::TooFewVoters { .. }
            | ChangeRefusal::AllVotersRequired { .. },
        ) => "pass --allow-single-point-of-failure to accept that",
        Some(ChangeRefusal::HistoryNotCopied { .. } | ChangeRefusal::LogNotImported { .. }) => {
            "if its disk is gone or its copy is permanently damaged, pass --allow-history-loss"
        }
        Some(ChangeRefusal::CopiesNotVerified { .. }) => {
            "--allow-history-loss omits that verification"
        }
        Some(ChangeRefusal::VotersLackHistory { .. }) => {
            "if no copy is left, pass --allow-history-loss"
        }
        _ => return error,
    };
    anyhow!("{error}; {remedy}")
}

pub(crate) fn print_membership(membership: &Membership) -> anyhow::Result<()> {
    let (voters, standbys): (Vec<_>, Vec<_>) =
        membership.iter_replicas().partition(|&id| membership.is_voter(id));
    let standbys = if standbys.is_empty() { "none".to_owned() } else { format_list(standbys) };
    let (epoch, voters) = (membership.get_epoch(), format_list(voters));
    let tolerance = (membership.find_rollback_tolerance())
        .map_or(String::new(), |count| format!("; rollback tolerance {count}"));
    let far_region = membership.find_far_region().map_or(String::new(), |region| {
        let standbys = format_list(region.replicas.iter());
        format!("; far region {standbys}, at most {} ops behind", region.max_lag_ops)
    });
    print_line(&format!(
        "Epoch {epoch}: voters {voters}; standbys {standbys}{tolerance}{far_region}"
    ))
}

fn find_refusal(error: &ClientError) -> Option<&ChangeRefusal> {
    match error {
        ClientError::Operator(OperatorError::ChangeRefused(refusal)) => Some(refusal),
        ClientError::UnknownOutcome { cause } => find_refusal(cause),
        _ => None,
    }
}

fn describe_progress(status: Option<&ReplicaStatus>) -> String {
    let Some(status) = status else { return "waiting for it to start".to_owned() };
    list_storage_notes(status).next().unwrap_or_else(|| match status.wait_reason {
        Some(reason) => format!("at op {}; {reason}", status.synced_op),
        None => format!("applied op {} of {}", status.applied_op, status.commit),
    })
}

fn print_line(line: &str) -> anyhow::Result<()> {
    Ok(writeln!(std::io::stdout(), "{line}")?)
}
