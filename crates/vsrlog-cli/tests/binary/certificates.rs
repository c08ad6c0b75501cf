//! `certificate`: expiry, renewal, and the rotation of the authority under a running cluster.

use std::fs;
use std::os::unix::fs::{PermissionsExt, symlink};
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use rcgen::{
    BasicConstraints, CertificateParams, DnType, ExtendedKeyUsagePurpose, IsCa, Issuer, KeyPair,
};
use vsrlog::Config;
use vsrlog::certificates::{Certificate, Credentials};
use vsrlog_harness::launcher::ReplicaProcesses;

use crate::fixture::{TestCluster, build_command_for, expect_error, expect_success, wait_until};
use crate::monitoring::wait_for_response;

const DAY: Duration = Duration::from_secs(86_400);

/// The operator's own authority.
struct ExternalAuthority(Issuer<'static, KeyPair>);

impl ExternalAuthority {
    /// Replaces the authority's files of `cluster`.
    fn install(cluster: &TestCluster) -> Self {
        let (mut parameters, key) = (CertificateParams::default(), KeyPair::generate().unwrap());
        parameters.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
        parameters.not_after = (SystemTime::now() + 1_000 * DAY).into();
        let config = &cluster.config;
        fs::write(&config.authority_certificate, parameters.self_signed(&key).unwrap().pem())
            .unwrap();
        fs::write(&config.authority_key, key.serialize_pem()).unwrap();
        Self(Issuer::new(parameters, key))
    }

    /// Replaces the certificate of replica 0 with a valid one that `edit` has changed.
    fn issue_for_replica(&self, cluster: &TestCluster, edit: impl FnOnce(&mut CertificateParams)) {
        let names = ["0.replica.vsrlog.internal", "vsrlog.internal"].map(str::to_owned);
        let (mut parameters, key) =
            (CertificateParams::new(names).unwrap(), KeyPair::generate().unwrap());
        edit(&mut parameters);
        let replica = &cluster.config.replicas[0];
        fs::write(&replica.certificate, parameters.signed_by(&key, &self.0).unwrap().pem())
            .unwrap();
        fs::write(&replica.key, key.serialize_pem()).unwrap();
    }
}

fn run_command(cluster: &TestCluster, arguments: &str) -> String {
    expect_success(&mut cluster.build_command(arguments))
}

#[test]
fn expiry_is_announced_everywhere_and_a_renewal_needs_no_restart() {
    let cluster = TestCluster::create(1);
    let authority = ExternalAuthority::install(&cluster);
    cluster.run_client("certificate renew");
    let certificate = Certificate::load_all(&cluster.config.client_certificate).unwrap().remove(0);
    assert!(
        certificate.expiry_time <= SystemTime::now() + 1_000 * DAY,
        "it outlives its authority"
    );
    run_command(&cluster, "certificate list");

    let expiry_time = SystemTime::now() + 80 * DAY;
    authority.issue_for_replica(&cluster, |parameters| parameters.not_after = expiry_time.into());
    expect_error(
        &mut cluster.build_command("certificate list"),
        "replica-0.pem is due for renewal",
    );
    let processes = cluster.start_replicas();
    assert!(processes.read_log_tail(0).contains("replica-0.pem expires at"));
    assert!(cluster.run_client("status").contains("warning: its certificate expires at"));
    let expiry_s = expiry_time.duration_since(SystemTime::UNIX_EPOCH).unwrap().as_secs();
    let metric = format!("vsrlog_certificate_expiry_time_seconds {expiry_s}\n");
    wait_for_response(&cluster.config.replicas[0].address, "/metrics", 200, &metric);

    // A short lifetime is not due from its start.
    cluster.run_client("certificate renew --valid-days 30");
    run_command(&cluster, "certificate list");
    wait_until("the warning ends", || {
        (!cluster.run_client("status").contains("warning")).then_some(())
    });
}

#[test]
fn unusable_certificate_is_explained_at_the_start() {
    let cluster = TestCluster::create(1);
    let authority = ExternalAuthority::install(&cluster);
    let cases: [(fn(&mut CertificateParams), _); _] = [
        (
            |params| params.not_after = (SystemTime::now() - DAY).into(),
            "this machine's clock shows",
        ),
        (|params| drop(params.subject_alt_names.pop()), "needs the DNS name vsrlog.internal"),
        (
            |params| params.extended_key_usages = vec![ExtendedKeyUsagePurpose::ClientAuth],
            "serverAuth",
        ),
        (|params| params.subject_alt_names.clear(), "has no DNS name of the form"),
    ];
    for (edit, expected) in cases {
        authority.issue_for_replica(&cluster, edit);
        expect_error(&mut cluster.build_command("start --replica 0"), expected);
    }
}

#[test]
fn pem_files_may_be_indented_or_saved_on_windows() {
    let cluster = TestCluster::create(1);
    let expected = run_command(&cluster, "certificate list");
    let rewrite_file = |path: &Path, convert: fn(String) -> Vec<u8>| {
        fs::write(path, convert(fs::read_to_string(path).unwrap())).unwrap();
    };
    let config = &cluster.config;
    rewrite_file(&config.authority_certificate, |text| {
        format!("\u{feff}{text}").replace('\n', "\r\n").into()
    });
    rewrite_file(&config.client_certificate, |text| {
        format!("subject=x\n{text}").replace('\n', " \n    ").into()
    });
    rewrite_file(&config.client_key, |text| {
        format!("\u{feff}{text}").encode_utf16().flat_map(u16::to_le_bytes).collect()
    });
    assert_eq!(run_command(&cluster, "certificate list"), expected);
    fs::write(&config.client_key, "-----BEGIN ENCRYPTED PRIVATE KEY-----\n").unwrap();
    expect_error(&mut cluster.build_command("certificate list"), "remove the passphrase");
}

#[test]
fn renewal_keeps_a_key_in_the_file_of_its_certificate() {
    let cluster = TestCluster::create(1);
    let Config { authority_certificate, client_certificate, client_key, .. } = &cluster.config;
    let old_certificates = Certificate::load_all(client_certificate).unwrap();
    let text =
        [client_key, client_certificate].map(|path| fs::read_to_string(path).unwrap()).concat();
    let comment: String = text.lines().map(|line| format!("# {line}\n")).collect();
    let text = comment + &text;
    fs::write(client_certificate, format!("\u{feff}{text}").replace('\n', "\r\n  ")).unwrap();

    run_command(&cluster, "certificate renew");

    Credentials::load(authority_certificate, client_certificate, client_certificate).unwrap();
    let certificates = Certificate::load_all(client_certificate).unwrap();
    assert!(certificates.len() == 1 && certificates != old_certificates);
}

#[test]
fn renewal_refuses_the_file_of_the_authorities_under_any_path() {
    let cluster = TestCluster::create(1);
    let Config { authority_certificate, client_certificate, .. } = &cluster.config;
    let paths = [client_certificate, authority_certificate];
    let text = paths.map(|path| fs::read_to_string(path).unwrap()).concat();
    fs::write(authority_certificate, &text).unwrap();
    let mut command = cluster.build_command("certificate renew authority.pem --force");

    command.current_dir(authority_certificate.parent().unwrap());
    expect_error(&mut command, "is also authority_certificate");

    assert_eq!(fs::read_to_string(authority_certificate).unwrap(), text);
}

#[test]
fn renewal_refuses_an_authority_that_would_reject_the_result() {
    let cluster = TestCluster::create(1);
    let Config { authority_certificate, authority_key, client_certificate, .. } = &cluster.config;
    let (mut parameters, key) = (CertificateParams::default(), KeyPair::generate().unwrap());
    parameters.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
    // Both are the attribute type OU.
    parameters.distinguished_name.push(DnType::OrganizationalUnitName, "payments");
    parameters.distinguished_name.push(DnType::CustomDnType(vec![2, 5, 4, 11]), "clearing");
    fs::write(authority_certificate, parameters.self_signed(&key).unwrap().pem()).unwrap();
    fs::write(authority_key, key.serialize_pem()).unwrap();
    let expected = fs::read(client_certificate).unwrap();

    for command in ["certificate renew", "certificate issue --client billing"] {
        expect_error(&mut cluster.build_command(command), "repeats an attribute type");
    }

    assert_eq!(fs::read(client_certificate).unwrap(), expected);
}

#[test]
fn certificate_that_is_appended_without_a_newline_is_read() {
    let cluster = TestCluster::create(1);
    let path = &cluster.config.authority_certificate;
    let text = fs::read_to_string(path).unwrap();
    for separator in ["", "\u{feff}"] {
        fs::write(path, format!("{}{separator}{text}", text.trim_end())).unwrap();
        assert_eq!(Certificate::load_all(path).unwrap().len(), 2);
    }
}

#[test]
fn rotation_refuses_a_key_in_the_file_of_the_authorities() {
    let cluster = TestCluster::create(1);
    let Config { authority_certificate, authority_key, .. } = &cluster.config;
    for step in ["add-authority", "remove-old-authority --force"] {
        let [certificates, key] =
            [authority_certificate, authority_key].map(|path| fs::read_to_string(path).unwrap());
        let text = format!("{certificates}{key}");
        fs::write(authority_certificate, &text).unwrap();
        let command = format!("certificate {step}");

        expect_error(&mut cluster.build_command(&command), "contains a private key");

        assert_eq!(fs::read_to_string(authority_certificate).unwrap(), text);
        fs::write(authority_certificate, certificates).unwrap();
        run_command(&cluster, &command);
        run_command(&cluster, "certificate renew --force");
    }
}

#[test]
fn replaced_files_keep_their_symbolic_links_and_modes() {
    let cluster = TestCluster::create(1);
    let config = &cluster.config;
    let config_path = config.authority_key.with_file_name("copy.toml");
    config.save(&config_path).unwrap();
    let paths = [&config.authority_key, &config.client_certificate, &config_path];
    for path in paths {
        let target_path = path.with_added_extension("target");
        fs::rename(path, &target_path).unwrap();
        fs::set_permissions(&target_path, fs::Permissions::from_mode(0o640)).unwrap();
        symlink(target_path, path).unwrap();
    }

    for step in ["add-authority", "renew --force", "remove-old-authority --force", "list"] {
        run_command(&cluster, &format!("certificate {step}"));
    }
    config.save(&config_path).unwrap();

    for path in paths {
        let mode = fs::metadata(path).unwrap().permissions().mode() & 0o777;
        assert_eq!((path.is_symlink(), mode), (true, 0o640), "{}", path.display());
    }
}

#[test]
fn issued_certificate_connects_and_nothing_is_overwritten() {
    let cluster = TestCluster::create(1);
    let _processes = cluster.start_replicas();
    run_command(&cluster, "certificate issue --client billing");
    assert!(run_command(&cluster, "certificate list").contains("client \"billing\""));
    expect_success(&mut cluster.build_misconfigured_command(
        "append a --timeout-ms 120000",
        |config| {
            config.client_certificate.set_file_name("client-billing.pem");
            config.client_key.set_file_name("client-billing.key");
        },
    ));
    for (arguments, expected) in [
        ("--client billing", "exists"),
        ("--replica 0", "exists"),
        ("--operator ../root", "is not a valid identity"),
    ] {
        expect_error(
            &mut cluster.build_command(&format!("certificate issue {arguments}")),
            expected,
        );
    }
}

/// Copies the files of `cluster` that its replicas and clients need to `directory`, and returns the path
/// of the configuration there.
fn distribute_files(cluster: &TestCluster, directory: &Path) -> PathBuf {
    fs::create_dir_all(directory.join("certificates")).unwrap();
    for entry in fs::read_dir(cluster.get_directory().join("certificates")).unwrap() {
        let entry = entry.unwrap();
        fs::copy(entry.path(), directory.join("certificates").join(entry.file_name())).unwrap();
    }
    let mut config = cluster.config.clone();
    let relocate = |path: &mut PathBuf| {
        *path = directory.join(path.strip_prefix(cluster.get_directory()).unwrap());
    };
    relocate(&mut config.authority_certificate);
    relocate(&mut config.client_certificate);
    relocate(&mut config.client_key);
    for replica in &mut config.replicas {
        relocate(&mut replica.certificate);
        relocate(&mut replica.key);
    }
    config.save(directory.join("cluster.toml")).unwrap();
    directory.join("cluster.toml")
}

#[test]
fn authority_rotates_without_a_restart_and_refuses_a_premature_step() {
    let cluster = TestCluster::create(3);
    let [deployed, stale] = ["deployed", "stale"].map(|name| cluster.get_directory().join(name));
    let config_path = distribute_files(&cluster, &deployed);
    let build_start =
        |replica| build_command_for(&config_path, &format!("start --replica {replica}"));
    let processes =
        ReplicaProcesses::start_all((0..3).map(build_start).collect(), &deployed).unwrap();
    cluster.wait_until_ready(&processes, 3);
    let stale_config_path = distribute_files(&cluster, &stale);
    let expect_refusal = |step: &str, expected: &str| {
        wait_until("a replica answers the probe", || {
            let mut command =
                cluster.build_command(&format!("certificate {step} --timeout-ms 500"));
            expect_error(&mut command, "first, or pass --force").contains(expected).then_some(())
        });
    };

    run_command(&cluster, "certificate add-authority");
    expect_error(&mut cluster.build_command("certificate add-authority"), "previous rotation");
    expect_refusal("renew", "rejected the local certificate");
    distribute_files(&cluster, &deployed);
    expect_error(
        &mut cluster.build_command("certificate remove-old-authority"),
        "from an old authority",
    );
    cluster.run_client("certificate renew");
    cluster.append_record("a");
    expect_refusal("remove-old-authority", "not valid under the configured certificate authority");
    distribute_files(&cluster, &deployed);
    cluster.run_client("certificate remove-old-authority");

    // This client trusts the new authority, and keeps its certificate from the old one.
    fs::copy(deployed.join("certificates/authority.pem"), stale.join("certificates/authority.pem"))
        .unwrap();
    let mut stale_command = build_command_for(&stale_config_path, "status --timeout-ms 120000");
    wait_until("the old certificate is accepted", || {
        stale_command.output().unwrap().status.success().then_some(())
    });
    distribute_files(&cluster, &deployed);
    wait_until("every replica rejects the old certificate", || {
        let output = String::from_utf8(stale_command.output().unwrap().stdout).unwrap();
        (output.matches("unreachable").count() == 3).then_some(())
    });
    processes.kill_replica(1);
    processes.start_replica(1).unwrap();
    cluster.wait_until_ready(&processes, 3);
    assert_eq!(cluster.run_client("tail --replica 1"), "a\n");
}

#[test]
fn add_authority_can_be_repeated_after_a_failed_write_of_the_key() {
    let mut cluster = TestCluster::create(1);
    let key_directory = cluster.get_directory().join("keys");
    cluster.edit_config(|config| config.authority_key = key_directory.join("authority.key"));
    expect_error(&mut cluster.build_command("certificate add-authority"), "cannot write");
    fs::create_dir(key_directory).unwrap();
    run_command(&cluster, "certificate add-authority");
}

#[test]
fn interrupted_rotation_never_removes_the_new_authority() {
    let cluster = TestCluster::create(1);
    let (path, key_path) = (&cluster.config.authority_certificate, &cluster.config.authority_key);
    let old_key = fs::read(key_path).unwrap();
    run_command(&cluster, "certificate add-authority");
    let new_pem = Certificate::load_all(path).unwrap()[1].to_pem();
    // This is the state before the last step of the command.
    fs::rename(key_path, key_path.with_added_extension("new")).unwrap();
    fs::write(key_path, old_key).unwrap();

    let mut removal = cluster.build_command("certificate remove-old-authority --force");
    expect_error(&mut removal, "is the key of an old authority");
    run_command(&cluster, "certificate add-authority");
    run_command(&cluster, "certificate renew --force");
    expect_success(&mut removal);
    assert_eq!(fs::read_to_string(path).unwrap(), new_pem);
}

#[test]
fn rotation_locks_out_a_replica_that_was_removed_through_another_file() {
    for (options, has_client_certificate) in [("", true), (" --force", true), (" --force", false)] {
        let mut cluster = TestCluster::create(1);
        let _processes = cluster.start_replicas();
        drop(crate::member::add_replica(&mut cluster, "member add --standby", 1));
        let config_path = cluster.get_directory().join("cluster.toml");
        let config_text = fs::read(&config_path).unwrap();
        cluster.run_client("member remove 1");
        fs::write(&config_path, config_text).unwrap();
        let removed_certificate = fs::read(&cluster.config.replicas[1].certificate).unwrap();

        run_command(&cluster, "certificate add-authority");
        if !has_client_certificate {
            fs::remove_file(&cluster.config.client_certificate).unwrap();
        }
        cluster.run_client(&format!("certificate renew{options}"));
        cluster.run_client("certificate remove-old-authority");

        let certificate = fs::read(&cluster.config.replicas[1].certificate).unwrap();
        assert!(certificate == removed_certificate, "the removed replica was renewed");
    }
}

#[test]
fn rotation_locks_out_a_removed_replica() {
    let mut cluster = TestCluster::create(3);
    cluster.edit_config(|config| config.replicas[2].is_removed = true);
    for step in ["add-authority", "renew --force", "remove-old-authority --force"] {
        run_command(&cluster, &format!("certificate {step}"));
    }
    let authority = Certificate::load_all(&cluster.config.authority_certificate).unwrap().remove(0);
    let is_trusted = |index| {
        let path = cluster.get_directory().join(format!("certificates/replica-{index}.pem"));
        Certificate::load_all(path).unwrap()[0].issuer == authority.subject
    };
    assert_eq!([0, 1, 2].map(is_trusted), [true, true, false]);
}
