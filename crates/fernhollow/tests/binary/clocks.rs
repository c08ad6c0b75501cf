//! The ledger while log time is in the future, and after `reset-time`.

use std::io::{BufRead, BufReader};
use std::process::Stdio;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use fernhollow::{compose_transfer_id, generate_transfer_id};

use crate::clock_fixture::{OffsetClock, YEAR_S};
use crate::fixture::{TestCluster, expect_error, expect_success, wait_until};

fn format_transfer(id: u128) -> String {
    format!("transfer --from 1 --to 2 --amount 1 --id {id}")
}

#[test]
fn wrong_clocks_at_boot_and_a_reset_execute_no_transfer_twice() {
    let (cluster, clock) = (TestCluster::create(3), OffsetClock::create());
    let processes = cluster.start_replicas();
    cluster.create_initial_balance();
    let earlier = format_transfer(generate_transfer_id());
    cluster.run_client(&earlier);
    drop(processes);

    clock.set_offset(3 * YEAR_S);
    let processes = clock.start_replicas(&cluster, 3);
    let refused = format_transfer(generate_transfer_id());
    expect_error(&mut cluster.build_client_command(&refused), "id_out_of_window");
    let now_ms = SystemTime::now().duration_since(UNIX_EPOCH).unwrap().as_millis() as u64;
    let future = format_transfer(compose_transfer_id(now_ms + 3_000 * YEAR_S as u64, 1));
    cluster.run_client(&future);
    assert_eq!(cluster.get_balance("2"), 102);

    clock.set_offset(0);
    cluster.run_client("reset-time");
    for transfer in [&earlier, &refused, &refused] {
        cluster.run_client(transfer);
    }
    assert_eq!(cluster.get_balance("2"), 103);
    drop(processes);

    // The time of the future id arrives a second time.
    let _processes = clock.start_replicas(&cluster, 3);
    cluster.run_client(&earlier);
    clock.set_offset(3 * YEAR_S);
    expect_success(&mut clock.attach_to(cluster.build_client_command("reset-time")));
    cluster.run_client(&future);
    assert_eq!(cluster.get_balance("2"), 103);
}

#[test]
fn statement_and_past_balance_include_the_transfers_after_a_reset() {
    let (cluster, clock) = (TestCluster::create(1), OffsetClock::create());
    let _processes = clock.start_replicas(&cluster, 1);
    cluster.create_initial_balance();
    for offset_s in [YEAR_S, 0] {
        clock.set_offset(offset_s);
        for arguments in ["reset-time", "transfer --from 1 --to 2 --amount 1"] {
            expect_success(&mut clock.attach_to(cluster.build_client_command(arguments)));
        }
    }
    for amount in [4, 8] {
        cluster.run_client(&format!("transfer --from 1 --to 2 --amount {amount}"));
    }
    let read_column = |arguments: &str, column: &str| {
        Vec::from_iter(cluster.run_client(&format!("{arguments} --json")).lines().map(|line| {
            line.parse::<serde_json::Value>().unwrap()[column].as_str().unwrap().to_owned()
        }))
    };
    let times = read_column("statement 2", "time");
    let (start, end) = (&times[3], &times[4]);
    assert_eq!(
        read_column(&format!("statement 2 --from-time {start} --to-time {end}"), "balance"),
        ["106"]
    );
    assert_eq!(read_column(&format!("trial-balance --at-time {end}"), "credits"), ["106"]);
}

#[test]
fn time_that_has_passed_only_on_the_callers_clock_is_refused() {
    let (cluster, clock) = (TestCluster::create(1), OffsetClock::create());
    let _processes = cluster.start_replicas();
    cluster.create_initial_balance();
    clock.set_offset(2 * YEAR_S);
    let time = format!("{}000000000", UNIX_EPOCH.elapsed().unwrap().as_secs() + YEAR_S as u64);
    for command in [
        "trial-balance --at-time",
        "export-accounts --at-time",
        "balance 2 --at-time",
        "statement 2 --to-time",
    ] {
        let command = cluster.build_client_command(&format!("{command} {time}"));
        expect_error(&mut clock.attach_to(command), "in the future");
    }
}

#[test]
fn time_after_a_reset_is_in_the_future_although_the_latest_write_is_later() {
    let (cluster, clock) = (TestCluster::create(1), OffsetClock::create());
    let _processes = clock.start_replicas(&cluster, 1);
    cluster.create_initial_balance();
    clock.set_offset(2 * YEAR_S);
    for arguments in ["reset-time", "transfer --from 1 --to 2 --amount 1"] {
        expect_success(&mut clock.attach_to(cluster.build_client_command(arguments)));
    }
    clock.set_offset(0);
    cluster.run_client("reset-time");

    let time = format!("{}000000000", UNIX_EPOCH.elapsed().unwrap().as_secs() + YEAR_S as u64);
    let mut command = cluster.build_client_command(&format!("trial-balance --at-time {time}"));
    expect_error(&mut command, "in the future");
}

#[test]
fn reader_gets_the_totals_of_a_time_after_the_last_entry_of_an_idle_ledger() {
    let cluster = TestCluster::create(3);
    let _processes = cluster.start_replicas();
    cluster.create_initial_balance();
    expect_success(&mut cluster.build_command("certificate issue --reader reports"));
    for _ in 0..5 {
        let time_ns = UNIX_EPOCH.elapsed().unwrap().as_nanos();
        let arguments = format!("trial-balance --json --at-time {time_ns}");
        let mut command = cluster.build_misconfigured_command(&arguments, |config| {
            config.client_certificate.set_file_name("reader-reports.pem");
            config.client_key.set_file_name("reader-reports.key");
        });
        let totals: serde_json::Value = expect_success(&mut command).parse().unwrap();
        assert_eq!(totals["credits"], "100");
    }
}

#[test]
fn deletion_after_log_time_is_refused_although_the_operator_clock_is_ahead() {
    let (cluster, clock) = (TestCluster::create(1), OffsetClock::create());
    let _processes = cluster.start_replicas();
    cluster.create_initial_balance();
    let transfers = cluster.run_client("export");
    clock.set_offset(2 * YEAR_S);
    let bound_s = UNIX_EPOCH.elapsed().unwrap().as_secs() + YEAR_S as u64;
    let deletion = format!("delete-history --before-time {bound_s}000000000");
    expect_error(&mut clock.attach_to(cluster.build_client_command(&deletion)), "in the future");
    assert_eq!(cluster.run_client("export"), transfers);
}

#[test]
fn export_that_follows_from_a_future_time_prints_no_earlier_transfer() {
    let cluster = TestCluster::create(1);
    let _processes = cluster.start_replicas();
    cluster.create_initial_balance();
    let start_ns = (UNIX_EPOCH.elapsed().unwrap() + Duration::from_secs(3)).as_nanos() as u64;
    let mut export = cluster.build_client_command(&format!("export -f --from-time {start_ns}"));
    let mut child = export.stdout(Stdio::piped()).spawn().unwrap();
    let mut lines = BufReader::new(child.stdout.take().unwrap()).lines();
    let reader = std::thread::spawn(move || lines.next().unwrap().unwrap());
    wait_until("the export prints a transfer", || {
        cluster.run_client("transfer --from 1 --to 2 --amount 1");
        reader.is_finished().then_some(())
    });
    child.wait().unwrap();
    let transfer: serde_json::Value = reader.join().unwrap().parse().unwrap();
    assert!(
        transfer["timestamp_ns"].as_str().unwrap().parse::<u64>().unwrap() >= start_ns,
        "{transfer}"
    );
}
