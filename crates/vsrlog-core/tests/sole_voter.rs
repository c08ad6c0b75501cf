//! One or two restarted voters check that their membership is current. The simulator has no configuration
//! files. The disks here sync at once, and nothing is executed.

use vsrlog_core::{Action, FatalError, Now, Replica, ReplicaOptions, WaitReason};
use vsrlog_format::message::{Payload, RecoveryState, Role};
use vsrlog_format::quorum::{INITIAL_VERSION, Member, MemberRole, Membership};
use vsrlog_format::storage::{DurableState, StoredState, WriteOperation};
use vsrlog_format::types::{BootId, Epoch, Instant, ReplicaId, Timestamp};

use MemberRole::{Standby, Voter};

/// The default `membership_check_ms` is half of this.
const RUN_DURATION_MS: u64 = 4000;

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
        memory_estimator: Default::default(),
        frees_space: |_| true,
        config: Default::default(),
        boot_id: BootId(u64::from(id) + 1),
        trust_disk: false,
        restart_record: None,
    }
}

fn start_replica(options: ReplicaOptions, is_empty: bool) -> Replica {
    restart_replica(options, DurableState { is_empty, ..Default::default() }, 0)
}

fn restart_replica(options: ReplicaOptions, durable_state: DurableState, time_ms: u64) -> Replica {
    let boot_id = BootId(options.boot_id.0 + time_ms);
    let stored = StoredState { durable_state, ..Default::default() };
    Replica::new(ReplicaOptions { boot_id, ..options }, stored, create_now(time_ms))
}

/// Runs the replicas 0 and 1 from `start_ms` on, and returns their last saved states. No entry reaches an empty
/// replica, so it stays empty.
fn run_replicas(replicas: &mut [Replica; 2], start_ms: u64) -> [DurableState; 2] {
    let mut saved_states = [DurableState::default(); 2];
    for time_ms in start_ms + 1..=start_ms + RUN_DURATION_MS {
        for index in 0..replicas.len() {
            replicas[index].handle_time(create_now(time_ms));
            while let Some(action) = replicas[index].poll_action() {
                match action {
                    Action::SendToReplica(id, message) if id.to_index() < replicas.len() => {
                        let receiver = &mut replicas[id.to_index()];
                        if !matches!(message.payload, Payload::Prepare(..))
                            || receiver.get_status().standing != RecoveryState::Empty
                        {
                            receiver.handle_replica_message(message);
                        }
                    }
                    Action::Write(command) => {
                        if let WriteOperation::SaveState(state)
                        | WriteOperation::SaveMembership(_, state) = command.operation
                        {
                            saved_states[index] = state;
                        }
                        replicas[index].handle_write_completed(command.id);
                    }
                    Action::Stop(FatalError::Removed { .. }) => return saved_states,
                    _ => {}
                }
            }
        }
    }
    saved_states
}

/// Replica 0 stores members with `roles`. Replica 1 may have become a voter since, and has an empty directory.
fn assert_wait_for_empty_replica(roles: &[MemberRole]) {
    let mut replicas = [
        start_replica(create_options(0, roles, 2), false),
        start_replica(create_options(1, &[Voter, Voter], 2), true),
    ];

    run_replicas(&mut replicas, 0);

    assert_wait_for_second_replica(&replicas[0]);
}

fn assert_wait_for_second_replica(voter: &Replica) {
    let expected = WaitReason::MembershipCheck { replica: ReplicaId(1) };
    let wait_reason = voter.get_status().wait_reason;
    assert_eq!(wait_reason, Some(expected), "an empty replica confirmed the epoch");
}

/// Both directories store epoch 1, with one voter and one standby.
fn create_options_with_standby(id: u8) -> ReplicaOptions {
    let options = create_options(id, &[Voter, Standby], 2);
    let members = options.membership.get_members().to_vec();
    ReplicaOptions { membership: Membership::from_members(Epoch(1), members).unwrap(), ..options }
}

/// Returns a primary, a standby that it has admitted and that is still empty, and their saved states.
fn start_copy_to_standby() -> ([Replica; 2], [DurableState; 2]) {
    let mut replicas = [
        start_replica(ReplicaOptions { trust_disk: true, ..create_options_with_standby(0) }, false),
        start_replica(create_options(1, &[Voter, Voter], 2), true),
    ];
    let saved_states = run_replicas(&mut replicas, 0);
    assert_eq!(replicas[0].get_status().role, Role::Primary);
    assert_eq!(replicas[1].get_status().standing, RecoveryState::Empty);
    (replicas, saved_states)
}

#[test]
fn empty_replica_that_is_no_member_confirms_no_epoch() {
    assert_wait_for_empty_replica(&[Voter]);
}

#[test]
fn empty_standby_confirms_no_epoch() {
    assert_wait_for_empty_replica(&[Voter, Standby]);
}

#[test]
fn standby_that_is_copying_the_log_confirms_the_epoch() {
    for restarted_count in [1, 2] {
        let (mut replicas, saved_states) = start_copy_to_standby();
        for index in 0..restarted_count {
            let options = create_options_with_standby(index as u8);
            replicas[index] = restart_replica(options, saved_states[index], RUN_DURATION_MS);
        }

        run_replicas(&mut replicas, RUN_DURATION_MS);

        assert_eq!(replicas[0].get_status().role, Role::Primary, "{restarted_count} restarts");
    }
}

/// The new directory gets the membership, and the admission of the old directory's boot, from the voter.
#[test]
fn erased_standby_confirms_no_epoch_after_a_further_restart() {
    let (_, [voter_state, _]) = start_copy_to_standby();
    let empty_state = DurableState { is_empty: true, ..Default::default() };
    let mut replicas = [
        restart_replica(create_options_with_standby(0), voter_state, RUN_DURATION_MS),
        restart_replica(create_options(1, &[Voter, Voter], 2), empty_state, RUN_DURATION_MS),
    ];
    let [_, standby_state] = run_replicas(&mut replicas, RUN_DURATION_MS);
    assert_eq!(standby_state.boot_records, voter_state.boot_records);

    let time_ms = 2 * RUN_DURATION_MS;
    replicas[1] = restart_replica(create_options_with_standby(1), standby_state, time_ms);
    run_replicas(&mut replicas, time_ms);

    assert_wait_for_second_replica(&replicas[0]);
}

/// The first process of the standby keeps running, and may have missed the growth that its successor took part in.
#[test]
fn superseded_standby_confirms_no_epoch() {
    let ([voter, superseded], _) = start_copy_to_standby();
    let empty_state = DurableState { is_empty: true, ..Default::default() };
    let successor =
        restart_replica(create_options(1, &[Voter, Voter], 2), empty_state, RUN_DURATION_MS);
    let [voter_state, _] = run_replicas(&mut [voter, successor], RUN_DURATION_MS);

    let time_ms = 2 * RUN_DURATION_MS;
    let mut replicas =
        [restart_replica(create_options_with_standby(0), voter_state, time_ms), superseded];
    // Its first heartbeat leaves before it learns of the successor from the voter.
    replicas[1].handle_time(create_now(time_ms));
    while let Some(action) = replicas[1].poll_action() {
        if let Action::SendToReplica(_, message) = action {
            replicas[0].handle_replica_message(message);
        }
    }
    run_replicas(&mut replicas, time_ms);

    assert_wait_for_second_replica(&replicas[0]);
}

#[test]
fn one_trusted_disk_of_two_voters_waives_the_check_for_both() {
    let mut replicas = [0, 1].map(|id| {
        let options = create_options(id, &[Voter, Voter, Standby], 3);
        start_replica(ReplicaOptions { trust_disk: id == 0, ..options }, false)
    });

    run_replicas(&mut replicas, 0);

    assert!(
        replicas.iter().any(|replica| replica.get_status().role == Role::Primary),
        "no view started"
    );
}

#[test]
fn key_revocation_of_an_earlier_epoch_prevents_no_view() {
    for (epoch, has_view) in [(0, true), (1, false), (2, false)] {
        let mut replicas = [0, 1].map(|id| start_replica(create_options_with_standby(id), false));

        replicas[0].handle_key_revocation(Epoch(epoch));
        run_replicas(&mut replicas, 0);

        assert_eq!(replicas[0].get_status().role == Role::Primary, has_view, "epoch {epoch}");
    }
}

#[test]
fn only_a_removal_notification_of_a_later_epoch_prevents_a_view() {
    for (epoch, has_view) in [(1, true), (2, false)] {
        let mut replicas = [0, 1].map(|id| start_replica(create_options_with_standby(id), false));

        replicas[0].handle_removal_notification(Epoch(epoch));
        run_replicas(&mut replicas, 0);

        assert_eq!(replicas[0].get_status().role == Role::Primary, has_view, "epoch {epoch}");
    }
}
