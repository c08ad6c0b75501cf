//! The commands of a failover to a far region, and the listing of the transfers that it has lost.

use crate::fixture::{TestCluster, create_command, expect_error, expect_success, wait_until};

const MAIN_REGION: [usize; 3] = [0, 2, 4];
const FAR_REGION: [usize; 3] = [1, 3, 5];

#[test]
fn transfers_of_only_the_old_site_are_listed_after_a_failover() {
    let cluster = TestCluster::create(6);
    let processes = cluster.start_replicas();
    let kill_region = |region: [usize; 3]| {
        region.into_iter().for_each(|replica| processes.kill_replica(replica));
        region.into_iter().for_each(|replica| processes.reap_replica(replica));
    };
    cluster.run_client("member demote 1 3 5 --allow-fewer-copies");
    let output = cluster.run_client("far-region attach 1 3 5 --max-lag-ops 0");
    assert!(output.ends_with("far region 1, 3, 5, at most 0 ops behind\n"), "{output}");
    cluster.create_initial_balance();
    wait_until("`status` shows the far region", || {
        let output = String::from_utf8(cluster.build_command("status").output().unwrap().stdout);
        output.unwrap().contains("replicas 1, 3, 5, is 0 ops behind; its bound is 0").then_some(())
    });
    expect_error(
        &mut cluster.build_command("failover --timeout-ms 60000"),
        "a primary that serves",
    );

    // A detachment of which the standbys never learn loses transfers without any dependence on timing.
    kill_region(FAR_REGION);
    cluster.run_client("far-region detach");
    let [lost_id, repeated_id] = [(); 2].map(|()| fernhollow::generate_transfer_id());
    let submit_transfer =
        |id| cluster.run_client(&format!("transfer --from 2 --to 1 --amount 10 --id {id}"));
    submit_transfer(lost_id);
    submit_transfer(repeated_id);
    kill_region(MAIN_REGION);
    FAR_REGION.into_iter().for_each(|replica| processes.start_replica(replica).unwrap());

    let output = wait_until("the standbys have started", || {
        let output = cluster.build_client_command("failover").output().unwrap();
        output.status.success().then(|| String::from_utf8(output.stdout).unwrap())
    });

    assert!(output.contains("voters 1, 3, 5; standbys 0, 2, 4"), "{output}");
    assert!(output.contains("is kept up to op"), "{output}");
    assert_eq!(cluster.get_balance("2"), 100);
    submit_transfer(repeated_id);
    let backups = cluster.get_directory().join("old-site");
    for replica in MAIN_REGION {
        expect_success(cluster.build_backup_command(replica, &backups).arg("--offline"));
    }
    let old_site = TestCluster::create_with(1, create_command().arg("restore").arg(&backups));
    let _old_processes = old_site.start_replicas();
    let mut export = old_site.build_client_command("export");
    export.arg("--missing-from").arg(cluster.get_directory().join("cluster.toml"));
    let output = expect_success(&mut export);
    assert!(output.lines().count() == 1 && output.contains(&lost_id.to_string()), "{output}");

    // Neither a backup location nor a forced cluster combines the logs of both sites.
    kill_region(FAR_REGION);
    let new_backups = cluster.get_directory().join("new-site");
    let build_backup_command = |replica, location| {
        let mut command = cluster.build_backup_command(replica, location);
        command.arg("--offline");
        command
    };
    let promoted = FAR_REGION
        .into_iter()
        .find(|&replica| {
            let output = build_backup_command(replica, &backups).output().unwrap();
            String::from_utf8_lossy(&output.stderr).contains("this replica is in generation 1")
        })
        .expect("a promoted replica is refused");
    expect_success(&mut build_backup_command(promoted, &new_backups));
    expect_success(&mut build_backup_command(MAIN_REGION[0], &backups));
    let mut command = build_backup_command(MAIN_REGION[0], &new_backups);
    expect_error(&mut command, "this replica is in generation 0");
    let mut command = cluster.build_command("force-new-cluster");
    for replica in [MAIN_REGION[0], promoted] {
        command.arg("--data-directory").arg(&cluster.config.replicas[replica].data_directory);
    }
    expect_error(command.arg(cluster.get_directory().join("forced")), "directories of one site");
}
