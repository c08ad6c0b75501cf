//! One or two restarted voters check that their membership is current. The simulator has no configuration
//! files. The disks here sync at once, and nothing is executed.

use vsrlog_core::message::Role;
use vsrlog_core::quorum::{INITIAL_VERSION, Member, MemberRole, Membership};
use vsrlog_core::storage::StoredState;
use vsrlog_core::types::{BootId, Epoch, Instant, ReplicaId, Timestamp};
use vsrlog_core::{Action, Now, Replica, ReplicaOptions, WaitReason};

use MemberRole::{Standby, Voter};

fn create_now(time_ms: u64) -> Now {
    Now { monotonic: Instant(time_ms * 1_000_000), wall: Timestamp(time_ms * 1_000_000) }
}

/// The directory stores members with `roles`, and the configuration file lists `configured_count` replicas.
fn create_options(id: u8, roles: &[MemberRole], configured_count: u8) -> ReplicaOptions {
    let create_member = |(id, &role)| Member { id: ReplicaId(id), zone: 0, role, address: None };
    let members = (0..).zip(roles).map(create_member).collect();
    ReplicaOptions {
        id: ReplicaId(id),
        membership: Membership::from_members(Epoch(0), members).unwrap(),
        address: None,
        configured_replicas: (0..configured_count).map(ReplicaId).collect(),
        state_machine_version: INITIAL_VERSION,
        request_validator: None,
        frees_space: |_| true,
        config: Default::default(),
        boot_id: BootId(u64::from(id) + 1),
        trust_disk: false,
        restart_record: None,
    }
}

fn start_replica(options: ReplicaOptions, is_empty: bool) -> Replica {
    let mut stored = StoredState::default();
    stored.durable_state.is_empty = is_empty;
    Replica::new(options, stored, create_now(0))
}

/// Runs the replicas 0 and 1 for two seconds.
fn run_replicas(replicas: &mut [Replica; 2]) {
    for time_ms in 1..=2000 {
        for index in 0..replicas.len() {
            replicas[index].handle_time(create_now(time_ms));
            while let Some(action) = replicas[index].poll_action() {
                match action {
                    Action::SendToReplica(id, message) if id.to_index() < replicas.len() => {
                        replicas[id.to_index()].handle_replica_message(message);
                    }
                    Action::Write(command) => replicas[index].handle_write_completed(command.id),
                    _ => {}
                }
            }
        }
    }
}

/// Replica 0 stores members with `roles`. Replica 1 may have become a voter since, and has an empty directory.
fn assert_wait_for_empty_replica(roles: &[MemberRole]) {
    let mut replicas = [
        start_replica(create_options(0, roles, 2), false),
        start_replica(create_options(1, &[Voter, Voter], 2), true),
    ];

    run_replicas(&mut replicas);

    let expected = WaitReason::MembershipCheck { replica: ReplicaId(1) };
    let wait_reason = replicas[0].get_status().wait_reason;
    assert_eq!(wait_reason, Some(expected), "an empty replica confirmed the epoch");
}

#[test]
#[should_panic(expected = "an empty replica confirmed the epoch")]
fn empty_replica_that_is_no_member_confirms_no_epoch() {
    assert_wait_for_empty_replica(&[Voter]);
}

#[test]
#[should_panic(expected = "an empty replica confirmed the epoch")]
fn empty_standby_confirms_no_epoch() {
    assert_wait_for_empty_replica(&[Voter, Standby]);
}

#[test]
fn one_trusted_disk_of_two_voters_waives_the_check_for_both() {
    let mut replicas = [0, 1].map(|id| {
        let options = create_options(id, &[Voter, Voter, Standby], 3);
        start_replica(ReplicaOptions { trust_disk: id == 0, ..options }, false)
    });

    run_replicas(&mut replicas);

    assert!(replicas.iter().any(|it| it.get_status().role == Role::Primary), "no view started");
}
