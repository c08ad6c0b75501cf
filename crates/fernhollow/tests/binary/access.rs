//! Grants, revoked keys and the audit log, as `docs/access.md` describes them.

use std::path::{Path, PathBuf};

use fernhollow::{
    Account, AccountResult, AccountUpdate, AuditQuery, LedgerClient, LedgerError, StatementQuery,
    Transfer, TransferResult, TransferState, generate_transfer_id,
};
use serde_json::Value;
use vsrlog::testing::find_free_address;
use vsrlog::{CallError, ClientError, Config, Execution, OpNumber};
use vsrlog_harness::launcher::ReplicaProcesses;

use crate::fixture::{
    TIMEOUT, TestCluster, build_command_for, create_command, expect_error, expect_success,
    wait_until,
};

const REVOCATION_MESSAGE: &str = "an operator has revoked the key of the local certificate";

fn build_command(config_path: &Path, arguments: &str) -> std::process::Command {
    let mut command = build_command_for(config_path, arguments);
    command.env("VSRLOG_TIMEOUT_MS", TIMEOUT.as_millis().to_string());
    command
}

/// Issues a certificate for `role` and `name`, and returns its path and that of a configuration with it.
fn issue_certificate(directory: &Path, role: &str, name: &str) -> (PathBuf, PathBuf) {
    expect_success(&mut build_command(directory, &format!("certificate issue --{role} {name}")));
    let certificate = Config::load(directory)
        .unwrap()
        .authority_certificate
        .with_file_name(format!("{role}-{name}.pem"));
    let text = std::fs::read_to_string(directory.join("cluster.toml")).unwrap();
    let lines = text
        .lines()
        .filter(|line| !line.starts_with("client_certificate") && !line.starts_with("client_key"));
    let (key, other_lines) = (certificate.with_extension("key"), Vec::from_iter(lines).join("\n"));
    let path = directory.join(format!("{role}-{name}.toml"));
    std::fs::write(
        &path,
        format!("client_certificate = {certificate:?}\nclient_key = {key:?}\n{other_lines}"),
    )
    .unwrap();
    (certificate, path)
}

async fn connect_as(cluster: &TestCluster, role: &str, name: &str) -> LedgerClient {
    let (_, path) = issue_certificate(cluster.get_directory(), role, name);
    LedgerClient::connect(&Config::load(path).unwrap()).await.unwrap().with_timeout(TIMEOUT)
}

#[track_caller]
fn assert_not_granted<T>(result: Result<T, LedgerError>) {
    let error = result.err().expect("the call is refused");
    assert!(
        matches!(error, LedgerError::Client(ClientError::Call(CallError::NotGranted))),
        "{error}"
    );
    assert_eq!(error.get_execution(), Execution::NotExecuted);
}

/// Pays 10 from the account `10 * ledger + 1` to the limited account after it.
fn build_transfer(ledger: u32, flags: u16) -> Transfer {
    let (id, debit_account_id) = (generate_transfer_id(), 10 * u128::from(ledger) + 1);
    Transfer {
        id,
        debit_account_id,
        credit_account_id: debit_account_id + 1,
        amount: 10,
        ledger,
        flags,
        ..Transfer::default()
    }
}

fn start_ledgers(replica_count: usize) -> (TestCluster, ReplicaProcesses) {
    let cluster = TestCluster::create(replica_count);
    let processes = cluster.start_replicas();
    for ledger in [1, 2] {
        cluster.run_client(&format!("create-account {ledger}1 --ledger {ledger}"));
        cluster.run_client(&format!(
            "create-account {ledger}2 --ledger {ledger} --no-overdraft --accepts-overdraft"
        ));
    }
    (cluster, processes)
}

#[tokio::test]
async fn grant_limits_the_writes_of_an_open_session() {
    use TransferResult::{Exists, NotGranted, Ok as Paid, PendingHasDifferentFields};
    let (cluster, _processes) = start_ledgers(1);
    let (service, unlimited) =
        (connect_as(&cluster, "client", "cards").await, cluster.connect_ledger().await);
    let submit = async |transfers: &[Transfer]| {
        service.create_transfers(transfers).await.map(|reply| reply.results)
    };
    let [other_hold, own_hold] = [2, 1].map(|ledger| build_transfer(ledger, Transfer::PENDING));
    assert_eq!(submit(&[other_hold, own_hold]).await.unwrap(), [Paid, Paid]);
    cluster.run_client("grant set client:cards --allow transfers --ledgers 0,1");

    let (permitted, forbidden) = (build_transfer(1, 0), build_transfer(2, 0));
    let build_post = |hold: Transfer, ledger| Transfer {
        id: generate_transfer_id(),
        pending_id: hold.id,
        amount: 1,
        ledger,
        flags: Transfer::POST_PENDING,
        ..Transfer::default()
    };
    let chain = [build_transfer(1, Transfer::LINKED), build_transfer(2, 0)];
    let cases = [
        (permitted, Paid),
        (forbidden, NotGranted),
        (Transfer { id: forbidden.id, ..permitted }, NotGranted),
        (Transfer { id: permitted.id, ..forbidden }, NotGranted),
        (other_hold, NotGranted),
        (own_hold, Exists),
        (Transfer { ledger: 1, ..build_transfer(2, 0) }, TransferResult::LedgerMismatch),
        (build_transfer(1, Transfer::ALLOW_OVERDRAFT), NotGranted),
        (chain[0], NotGranted),
        (chain[1], NotGranted),
        (build_post(other_hold, 0), NotGranted),
        (build_post(other_hold, 1), PendingHasDifferentFields),
        (build_post(own_hold, 1), Paid),
    ];
    assert_eq!(submit(&cases.map(|case| case.0)).await.unwrap(), cases.map(|case| case.1));
    // A large batch is prepared on another thread.
    let large_batch = Vec::from_iter((0..4_000).map(|_| build_transfer(2, 0)));
    assert_not_granted(submit(&large_batch).await);
    let reply = unlimited.create_transfers(&[forbidden, chain[0], chain[1]]).await.unwrap();
    assert_eq!(reply.results, [Paid; 3], "a refusal decides no id");
    assert_eq!((cluster.get_balance("12"), cluster.get_balance("22")), (21, 20));

    let build_account = |id, ledger| Account { id, ledger, ..Account::default() };
    let build_update =
        |id, overdraft_limit| AccountUpdate { id, overdraft_limit, expected_version: 0, flags: 1 };
    assert_not_granted(service.create_accounts(&[build_account(13, 1)]).await);
    assert_not_granted(service.update_accounts(&[build_update(12, 0)]).await);
    let error = service.remove_grant("client:cards".parse().unwrap()).await.unwrap_err();
    assert!(error.to_string().contains("operator role"), "{error}");
    let file = cluster.get_directory().join("rows.csv");
    std::fs::write(&file, "from,to,amount\n11,12,5\n").unwrap();
    let import = "import transfers --name first --no-control-sum";
    expect_error(
        build_command(&cluster.get_directory().join("client-cards.toml"), import).arg(file),
        "does not permit",
    );

    cluster.run_client("grant set client:cards --allow accounts,controls --ledgers 1");
    assert_not_granted(submit(&Vec::from_iter((0..4_000).map(|_| build_transfer(1, 0)))).await);
    assert_not_granted(
        service.create_accounts(&[build_account(13, 1), build_account(23, 2)]).await,
    );
    assert_eq!(
        service.create_accounts(&[build_account(13, 1)]).await.unwrap().results,
        [AccountResult::Ok]
    );
    let updates = [build_update(22, 0), build_update(12, 500), build_update(12, 0)];
    assert_eq!(
        service.update_accounts(&updates).await.unwrap().results,
        [AccountResult::AccountNotFound, AccountResult::OverdraftNotPermitted, AccountResult::Ok]
    );

    cluster.run_client("grant remove client:cards");
    assert_eq!(submit(&large_batch[..1]).await.unwrap(), [Paid]);
    cluster.run_client("grant set default --allow none");
    assert_not_granted(submit(&large_batch[1..2]).await);
    cluster.run_client("grant set client:cards --allow all");
    assert_eq!(submit(&large_batch[1..2]).await.unwrap(), [Paid]);
    assert_eq!(
        cluster.run_client("grant list --csv"),
        "subject,permissions,ledgers\ndefault,none,all\nclient:cards,reads transfers accounts controls overdraft,all\n"
    );
}

#[tokio::test]
async fn reader_sees_only_its_ledgers_in_memory_and_in_the_history() {
    let (cluster, _processes) = start_ledgers(1);
    let writer = cluster.connect_ledger().await;
    let holds = [1, 2].map(|ledger| Transfer {
        reference: 7,
        ..build_transfer(ledger, Transfer::PENDING | Transfer::UNIQUE_REFERENCE)
    });
    let first_op = writer.create_transfers(&holds).await.unwrap().op;
    let payments = [1, 2].map(|ledger| build_transfer(ledger, 0));
    let failed_post = Transfer {
        id: generate_transfer_id(),
        pending_id: holds[1].id,
        amount: 99,
        flags: Transfer::POST_PENDING,
        ..Transfer::default()
    };
    let last_op =
        writer.create_transfers(&[payments[0], payments[1], failed_post]).await.unwrap().op;
    let (reader, other_reader) =
        (connect_as(&cluster, "reader", "euro").await, connect_as(&cluster, "reader", "all").await);
    cluster.run_client("grant set reader:euro --allow reads --ledgers 0,1");

    for is_stored in [false, true] {
        if is_stored {
            cluster.take_checkpoint().await;
        }
        let list_ids = |states: Vec<Option<fernhollow::AccountState>>| {
            Vec::from_iter(states.iter().flatten().map(|state| state.account.id))
        };
        assert_eq!(list_ids(reader.lookup_accounts(&[12, 22]).await.unwrap().results), [12]);
        assert_eq!(
            list_ids(reader.lookup_accounts_at(first_op, &[12, 22]).await.unwrap().results),
            [12]
        );
        assert_eq!(
            list_ids(other_reader.lookup_accounts(&[12, 22]).await.unwrap().results),
            [12, 22]
        );
        let states = reader
            .lookup_transfers(&[payments[0].id, payments[1].id, failed_post.id])
            .await
            .unwrap()
            .results;
        assert!(
            matches!(
                states[..],
                [TransferState::Found { .. }, TransferState::NotFound, TransferState::NotFound]
            ),
            "{states:?}"
        );
        let found_holds = reader.lookup_holds(&holds.map(|hold| hold.id)).await.unwrap().results;
        assert!(matches!(found_holds[..], [Some(_), None]), "{found_holds:?}");
        assert_eq!(reader.list_holds(0, 0, 10).await.unwrap(), [found_holds[0].unwrap()]);
        assert_eq!(reader.list_holds(22, 0, 10).await.unwrap(), []);
        assert_eq!(reader.lookup_references(1, &[7]).await.unwrap().results, [Some(holds[0].id)]);
        assert_eq!(reader.lookup_references(2, &[7]).await.unwrap().results, [None]);
        let (mut export, mut exported_ids) = (reader.export_transfers(OpNumber(1)), Vec::new());
        while let Some(transfers) = export.next_batch_until(last_op).await.unwrap() {
            exported_ids.extend(transfers.iter().map(|exported| exported.transfer.id));
        }
        assert_eq!(exported_ids, [holds[0].id, payments[0].id]);
        for op in [first_op, last_op] {
            assert_eq!(
                reader.get_trial_balance(op).await.unwrap(),
                other_reader.get_trial_balance(op).await.unwrap()[..1]
            );
        }
        let read_statement = async |account_id| {
            reader
                .get_statement(StatementQuery { account_id, ..StatementQuery::default() }, 10)
                .await
        };
        assert_eq!(read_statement(12).await.unwrap().rows.len(), 2);
        assert!(matches!(read_statement(22).await, Err(LedgerError::AccountNotFound { .. })));
    }
    assert_eq!(reader.get_summary().await.unwrap().summary.total_debits, 0);
    assert_not_granted(reader.get_table_usage().await);
    assert_not_granted(reader.list_grants().await);
    assert_not_granted(reader.list_events(&AuditQuery::default()).await);
    assert_not_granted(reader.lookup_callers(&[last_op]).await);
    let read_log = async |client: &LedgerClient| {
        client.get_log_client().subscribe(last_op).next_record().await.map_err(LedgerError::from)
    };
    assert_not_granted(read_log(&reader).await);
    read_log(&other_reader).await.unwrap();

    cluster.run_client("grant set default --allow transfers");
    assert_not_granted(read_log(&other_reader).await);
    assert_not_granted(other_reader.lookup_accounts(&[12]).await);
    assert_not_granted(other_reader.export_transfers(OpNumber(1)).next_batch().await);
}

fn list_changes(cluster: &TestCluster, options: &str) -> Vec<String> {
    let describe_line = |line| {
        let object: Value = serde_json::from_str(line).unwrap();
        format!("{} {}", object["caller"].as_str().unwrap(), object["action"].as_str().unwrap())
    };
    cluster.run_client(&format!("audit {options}")).lines().map(describe_line).collect()
}

#[tokio::test]
async fn audit_log_grants_and_revocations_survive_a_restore() {
    let (cluster, processes) = start_ledgers(3);
    let directory = cluster.get_directory();
    let (certificate, config_path) = issue_certificate(directory, "client", "cards");
    for arguments in [
        "update-account 12 --debits-frozen true",
        "transfer --from 11 --to 12 --amount 5 --pending --expires-after 1s",
    ] {
        expect_success(&mut build_command(&config_path, arguments));
    }
    wait_until("the hold expires", || {
        (list_changes(&cluster, "--transfers --caller ledger").len() == 1).then_some(())
    });
    cluster.take_checkpoint().await;
    let middle_ns =
        cluster.connect_ledger().await.get_summary().await.unwrap().time.timestamp_ns + 1;
    cluster.run_client("grant set reader:euro --allow reads --ledgers 1");
    cluster.run_client("limits --max-holds 100");
    cluster.run_client("member demote 2 --allow-single-point-of-failure");
    expect_success(cluster.build_client_command("certificate revoke").arg(certificate));
    wait_until("every replica refuses the key", || {
        let output =
            build_command(&config_path, "transfer --from 11 --to 12 --amount 1 --timeout-ms 1000")
                .output()
                .unwrap();
        assert!(!output.status.success());
        String::from_utf8_lossy(&output.stderr).contains(REVOCATION_MESSAGE).then_some(())
    });
    for (path, expected) in [
        (&cluster.config.operator_certificate, "has the key of operator_certificate"),
        (&cluster.config.replicas[1].certificate, "replica 1 is a member"),
        (&cluster.config.authority_certificate, "names no owner"),
    ] {
        expect_error(cluster.build_client_command("certificate revoke").arg(path), expected);
    }

    let changes = list_changes(&cluster, "--transfers");
    let expected = ["client:cards update_account", "client:cards transfer", "ledger transfer"];
    assert!(
        changes[..4]
            .iter()
            .all(|change| change.starts_with("client:") && change.ends_with(" create_account")),
        "{changes:?}"
    );
    assert_eq!(changes[4..7], expected);
    let actions = Vec::from_iter(
        changes[7..]
            .iter()
            .map(|change| change.strip_prefix("operator:").unwrap().split_once(' ').unwrap().1),
    );
    assert_eq!(actions, ["set_grant", "set_limits", "run_command", "revoke_key"]);
    assert_eq!(list_changes(&cluster, "--account 12"), [&changes[1], expected[0]]);
    assert_eq!(list_changes(&cluster, "--account 99"), [""; 0]);
    assert_eq!(list_changes(&cluster, "--caller client:cards --transfers"), expected[..2]);
    assert_eq!(list_changes(&cluster, &format!("--transfers --to-time {middle_ns}")), changes[..7]);
    assert_eq!(
        list_changes(&cluster, &format!("--transfers --from-time {middle_ns}")),
        changes[7..]
    );

    let outputs = ["audit --transfers", "grant list", "certificate list-revoked"]
        .map(|arguments| (arguments, cluster.run_client(arguments)));
    assert!(outputs[2].1.contains("client:cards"), "{}", outputs[2].1);
    let backups = directory.join("backups");
    expect_success(&mut cluster.build_backup_command(0, &backups));
    drop(processes);
    let restored = TestCluster::create_with(1, create_command().arg("restore").arg(&backups));
    let _processes = restored.start_replicas();
    for (arguments, output) in outputs {
        assert_eq!(restored.run_client(arguments), output);
    }
}

#[test]
fn revocation_in_a_deployment_applies_to_one_group_or_to_all() {
    let directory = tempfile::tempdir().unwrap();
    let (path, locations) = (
        directory.path(),
        (0..4).map(|zone| format!("--node={},zone={}", find_free_address().unwrap(), zone % 3)),
    );
    expect_success(create_command().args(["deployment", "init"]).arg(path).args(locations));
    let commands =
        (0..4).map(|id| build_command_for(path, &format!("node start --node {id}"))).collect();
    let _processes = ReplicaProcesses::start_all(commands, path).unwrap();
    let run_command = |arguments: &str| expect_success(&mut build_command(path, arguments));
    run_command("group create east west");
    let (certificate, config_path) = issue_certificate(path, "client", "cards");
    let create_account =
        |group| build_command(&config_path, &format!("create-account 1 --group {group}"));

    run_command("grant set client:cards --allow reads --group east");
    expect_error(&mut create_account("east"), "does not permit");
    run_command(&format!("certificate revoke {} --group east", certificate.display()));
    wait_until("the group refuses the key", || {
        let output = create_account("east").args(["--timeout-ms", "1000"]).output().unwrap();
        String::from_utf8_lossy(&output.stderr).contains(REVOCATION_MESSAGE).then_some(())
    });
    expect_success(&mut create_account("west"));

    // A client that has its route needs no catalog.
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let config = Config::load(&config_path).unwrap();
    let connect =
        async { vsrlog::DeploymentClient::connect(&config).await?.open_group("west").await };
    let client = runtime.block_on(connect).unwrap();
    run_command(&format!("certificate revoke {}", certificate.display()));
    for id in (0..3).map(vsrlog::ReplicaId) {
        wait_until("the node refuses the key", || {
            let error = runtime.block_on(client.get_status(id)).err()?;
            error.to_string().contains(REVOCATION_MESSAGE).then_some(())
        });
    }
    for node in &config.nodes {
        wait_until("the node has saved the key", || {
            node.data_directory.join("revoked-keys").exists().then_some(())
        });
    }
}
