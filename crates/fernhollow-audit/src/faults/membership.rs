//! An operator's changes. A voter is demoted only while five are verified, so that four remain even
//! with an automatic demotion. Three would not survive an erased disk and a power loss together.
//!
//! Other faults interrupt these calls, so all but the demotion are repeated until they have an effect.

use anyhow::{Context, Result};
use fastrand::Rng;
use vsrlog::certificates::{CertificateAuthority, Identity};
use vsrlog::operator::MemberRole;
use vsrlog::{ClientError, Config, Membership, ReplicaId, Wait};

use super::{Fault, Scheduler, disk};
use crate::print_event;

pub(super) const FAULTS: &[Fault] = &[("handover", hand_over_primary), ("demotion", demote_voter)];
pub(super) const REPLACEMENT: &[Fault] = &[("replacement", replace_voter)];

fn hand_over_primary(scheduler: &Scheduler, rng: &mut Rng) -> Result<()> {
    let successor = rng.choice(scheduler.list_members()).map(|member| member.id);
    // Another fault may prevent it, which violates no promise.
    let result = scheduler.operator.hand_over_primary(successor).wait();
    print_event(format_args!("fault: handover to {successor:?}, with the result {result:?}"));
    Ok(())
}

fn demote_voter(scheduler: &Scheduler, rng: &mut Rng) -> Result<()> {
    let _lock = scheduler.membership_lock.lock().unwrap();
    // The previous demotion may have taken effect after its timeout.
    promote_members(scheduler)?;
    let voter = scheduler.sample_target(rng).id;
    let may_demote = if scheduler.is_shared() {
        scheduler.wait_for_turn()?
    } else {
        let members: Vec<_> = scheduler.list_members().iter().map(|member| member.id).collect();
        let has_enough_voters = || scheduler.count_verified_voters(&members) + 1 >= members.len();
        scheduler.wait_until("five members are verified voters", has_enough_voters)?;
        true
    };
    if may_demote {
        let result = scheduler.operator.change_voters(&[], &[voter], false).wait().map(drop);
        scheduler.hold_fault(
            rng,
            format_args!("replica {} is demoted, with the result {result:?}", voter.0),
        )?;
    }
    promote_members(scheduler)
}

/// Promotes the scheduler's members that are standbys. The primary promotes those that it has demoted.
pub(super) fn restore_voters(scheduler: &Scheduler) -> Result<()> {
    let _lock = scheduler.membership_lock.lock().unwrap();
    promote_members(scheduler)
}

fn promote_members(scheduler: &Scheduler) -> Result<()> {
    scheduler
        .list_members()
        .iter()
        .try_for_each(|member| change_voters(scheduler, &[member.id], &[]))
}

/// Replaces a voter by the spare of its zone. The voter becomes that spare, so ids are reused.
fn replace_voter(scheduler: &Scheduler, rng: &mut Rng) -> Result<()> {
    let _lock = scheduler.membership_lock.lock().unwrap();
    let old = scheduler.sample_target(rng);
    let members = scheduler.members.lock().unwrap().clone();
    let new = (scheduler.replicas.iter())
        .find(|replica| replica.zone == old.zone && !members.contains(&replica.id))
        .with_context(|| format!("zone {} has no spare replica", old.zone))?;
    print_event(format_args!("fault: replica {} replaces replica {}", new.id.0, old.id.0));
    change_membership(
        scheduler,
        &format!("replica {} is added", new.id.0),
        |membership| membership.contains(new.id),
        || scheduler.operator.add_standby(new.id, None, new.zone).wait(),
    )?;
    scheduler.change_members(|members| _ = members.insert(new.id))?;
    change_voters(scheduler, &[new.id], &[old.id])?;

    // A rolled-back disk counts until its replica is verified, also if that is removed meanwhile.
    let _disk_lock = scheduler.disk_lock.lock().unwrap();
    scheduler.change_members(|members| _ = members.remove(&old.id))?;
    change_membership(
        scheduler,
        &format!("replica {} is removed", old.id.0),
        |membership| !membership.contains(old.id),
        || scheduler.operator.remove_standby(old.id).wait(),
    )?;
    scheduler.run_while_stopped(old, || {
        replace_key(&scheduler.config, old.id)?;
        disk::discard_directory(&old.data_directory, None)
    })
}

/// The members revoke the key of a removed replica, so it needs a new one before it is added again.
fn replace_key(config: &Config, id: ReplicaId) -> Result<()> {
    let replica = &config.replicas[id.to_index()];
    let issued = CertificateAuthority::load(&config.authority_certificate, &config.authority_key)?
        .issue_certificate(&Identity::Replica(id))?;
    std::fs::remove_file(&replica.certificate)?;
    std::fs::remove_file(&replica.key)?;
    Ok(issued.save(&replica.certificate, &replica.key)?)
}

fn change_voters(
    scheduler: &Scheduler,
    promoted: &[ReplicaId],
    demoted: &[ReplicaId],
) -> Result<()> {
    let is_done = |membership: &Membership| {
        let is_standby = |id: &ReplicaId| {
            membership.find_member(*id).map(|member| member.role == MemberRole::Standby)
        };
        promoted.iter().all(|id| is_standby(id) == Some(false))
            && demoted.iter().all(|id| is_standby(id) == Some(true))
    };
    let condition = format!("{promoted:?} are voters and {demoted:?} are standbys");
    let change = || scheduler.operator.change_voters(promoted, demoted, false).wait();
    change_membership(scheduler, &condition, is_done, change)
}

fn change_membership(
    scheduler: &Scheduler,
    condition: &str,
    is_done: impl Fn(&Membership) -> bool,
    change: impl Fn() -> Result<Membership, ClientError>,
) -> Result<()> {
    scheduler.wait_until(condition, || {
        let is_done =
            |result: Result<Membership, _>| result.is_ok_and(|membership| is_done(&membership));
        is_done(scheduler.operator.get_membership().wait()) || is_done(change())
    })
}
