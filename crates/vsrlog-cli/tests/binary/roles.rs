//! The commands under the certificates of a reader and a client.

use vsrlog::Config;

use crate::fixture::{TestCluster, expect_error, expect_success};

#[test]
fn commands_need_their_role() {
    let cluster = TestCluster::create(1);
    let _processes = cluster.start_replicas();
    let trim = format!("trim --before-op {}", cluster.append_record("kept") + 1);
    expect_success(&mut cluster.build_command("certificate issue --reader reports"));
    let certificates = expect_success(&mut cluster.build_command("certificate list"));
    assert!(certificates.contains(r#"reader "reports""#), "{certificates}");

    let use_reader = |config: &mut Config| {
        config.client_certificate.set_file_name("reader-reports.pem");
        config.client_key.set_file_name("reader-reports.key");
    };
    let mut append = cluster.build_misconfigured_command("append refused", use_reader);
    expect_error(&mut append, "needs a certificate with the client role");

    for arguments in [&trim, "retention --max-mib 1", "retention --unlimited"] {
        let mut command = cluster.build_misconfigured_command(arguments, |config| {
            config.operator_certificate = config.client_certificate.clone();
            config.operator_key = config.client_key.clone();
        });
        expect_error(&mut command, "needs a certificate with the operator role");
    }
    std::fs::remove_file(&cluster.config.operator_key).unwrap();
    expect_error(&mut cluster.build_client_command(&trim), "needs an operator certificate");

    assert!(cluster.run_client("retention").contains("size limit: none"));
    let mut tail = cluster.build_misconfigured_command("tail", use_reader);
    assert_eq!(expect_success(&mut tail).trim(), "kept");
}
