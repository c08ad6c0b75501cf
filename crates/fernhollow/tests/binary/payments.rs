//! The commands of `docs/payments.md`.

use serde_json::Value;

use crate::fixture::{TestCluster, expect_error, wait_until};

impl TestCluster {
    /// Returns the id that a `transfer` with `arguments` prints.
    fn submit_transfer(&self, arguments: &str) -> String {
        self.run_client(&format!("transfer {arguments}")).split(' ').nth(1).unwrap().to_owned()
    }

    fn get_pending_debits(&self, id: u128) -> u128 {
        let table = self.run_client(&format!("balance {id} --details"));
        table.lines().last().unwrap().split_whitespace().nth(5).unwrap().parse().unwrap()
    }

    fn expect_failure(&self, arguments: &str, expected: &str) {
        expect_error(&mut self.build_client_command(arguments), expected);
    }
}

#[test]
fn hold_is_posted_in_parts_voided_or_expired_across_a_restart() {
    let cluster = TestCluster::create(1);
    let processes = cluster.start_replicas();
    cluster.create_initial_balance();
    let hold =
        cluster.submit_transfer("--from 2 --to 1 --amount 60 --pending --expires-after 7days");
    cluster.expect_failure("transfer --from 2 --to 1 --amount 41", "exceeds_credits");
    assert!(
        cluster.run_client(&format!("post {hold} --amount 20 --keep-open")).contains("amount 20")
    );
    let voided = cluster.submit_transfer("--from 2 --to 1 --amount 5 --pending");
    cluster.submit_transfer("--from 2 --to 1 --amount 7 --pending --expires-after 2s");
    drop(processes);

    let _processes = cluster.start_replicas();
    wait_until("the third hold expires", || (cluster.get_pending_debits(2) == 45).then_some(()));
    assert!(cluster.run_client(&format!("lookup-hold {hold}")).trim_end().ends_with(" 40"));
    cluster.expect_failure(&format!("post {hold} --amount 41"), "exceeds_pending_amount");
    assert!(cluster.run_client(&format!("post {hold}")).contains("amount 40"));
    assert!(cluster.run_client(&format!("void {voided}")).contains("amount 5"));
    cluster.expect_failure(&format!("void {hold}"), "pending_not_open");
    assert_eq!((cluster.get_balance("2"), cluster.get_pending_debits(2)), (40, 0));
    let lines = cluster.run_client("export");
    let released_amounts =
        lines.lines().filter_map(|line| line.parse::<Value>().unwrap()["released_amount"].as_u64());
    assert_eq!(released_amounts.sum::<u64>(), 60 + 5 + 7);
    assert!(cluster.run_client("limits").contains("Expired holds: 1"));
}

#[test]
fn reference_is_paid_once_and_limits_refuse_new_ones() {
    let cluster = TestCluster::create(1);
    let _processes = cluster.start_replicas();
    cluster.create_initial_balance();
    let (payment, uetr) = (
        "transfer --from 1 --to 2 --amount 5 --unique-reference",
        "eb6305c9-1f7f-49de-aed0-16487c27b42d",
    );
    cluster.run_client(&format!("{payment} {uetr} --value-date 2027-01-31"));
    cluster.expect_failure(&format!("{payment} {uetr}"), "duplicate_reference");
    let line: Value =
        cluster.run_client(&format!("lookup-transfer --by-reference {uetr}")).parse().unwrap();
    assert_eq!(line["value_date"], 20_270_131);
    cluster.run_client("limits --max-references 1 --max-holds 0");
    cluster.expect_failure(&format!("{payment} 7"), "reference_limit_reached");
    cluster.expect_failure("transfer --from 1 --to 2 --amount 5 --pending", "hold_limit_reached");
    assert_eq!(cluster.get_balance("2"), 105);
}

#[test]
fn account_is_frozen_swept_and_closed() {
    let cluster = TestCluster::create(1);
    let _processes = cluster.start_replicas();
    cluster.create_initial_balance();
    cluster.run_client("update-account 2 --overdraft-limit 50");
    cluster.run_client("transfer --from 2 --to 1 --amount 150");
    cluster.expect_failure("transfer --from 2 --to 1 --amount 1", "exceeds_credits");
    cluster.run_client("transfer --from 1 --to 2 --amount 80");
    cluster.run_client("update-account 2 --credits-frozen true");
    cluster.expect_failure("transfer --from 1 --to 2 --amount 1", "credits_frozen");
    cluster.expect_failure("update-account 2 --closed true", "balance_must_be_zero");
    assert!(
        cluster
            .run_client("transfer --from 2 --to 1 --amount 999 --balancing-debit")
            .contains("amount 30")
    );
    cluster
        .expect_failure("update-account 2 --closed true --expected-version 0", "version_mismatch");
    cluster.run_client("update-account 2 --closed true");
    cluster.expect_failure(
        "transfer --from 2 --to 1 --amount 1 --allow-overdraft",
        "debit_account_closed",
    );
}
