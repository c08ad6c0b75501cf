//! No output quotes a key or a credential that is malformed, or given in place of something else.

use std::fs;
use std::io::{BufRead, BufReader, Write};
use std::net::{SocketAddr, TcpListener};
use std::process::Command;

use vsrlog::Config;
use vsrlog_transport::{Certificate, Credentials};

use crate::fixture::{TestCluster, build_command_for, create_command, expect_error};

const SECRET: &str = "wJalrXUtnFEMIK7MDENG";
const PASSWORD: &str = "correct-horse";

/// Fails if `output` has the start of `secret`, as text or as a list of bytes.
#[track_caller]
fn assert_absent(output: &str, secret: &str) {
    let (text, bytes) = (&secret[..12], format!("{:?}", &secret.as_bytes()[..12]));
    assert!(!output.contains(text) && !output.contains(bytes.trim_matches(['[', ']'])), "{output}");
}

#[test]
fn key_without_line_breaks_is_not_quoted_as_a_key_certificate_configuration_or_scenario() {
    let cluster = TestCluster::create(1);
    let key = fs::read_to_string(&cluster.config.client_key).unwrap();
    let (path, secret) = (cluster.get_directory().join("joined.key"), key.lines().nth(1).unwrap());
    for separator in [" ", "\\n", ""] {
        fs::write(&path, key.replace('\n', separator)).unwrap();
        let build_command =
            |edit: &dyn Fn(&mut Config)| cluster.build_misconfigured_command("tail", edit);
        for mut command in [
            build_command(&|config| config.client_key = path.clone()),
            build_command(&|config| config.client_certificate = path.clone()),
            build_command(&|config| config.authority_certificate = path.clone()),
            build_command_for(&path, "tail"),
        ] {
            assert_absent(&expect_error(&mut command, "joined.key"), secret);
        }
        let error = vsrlog_harness::scenario::Scenario::load(&path).unwrap_err();
        assert_absent(&format!("{error} {error:?}"), secret);
    }
    fs::write(&path, key.replacen("KEY-----", "KEY", 1).repeat(2)).unwrap();
    assert_absent(&Certificate::load_other_sections(&path).unwrap_err().to_string(), secret);
}

#[test]
fn key_in_place_of_its_path_is_not_quoted() {
    let cluster = TestCluster::create(1);
    let Config { authority_certificate, client_certificate, client_key, .. } = &cluster.config;
    let key = fs::read_to_string(client_key).unwrap();
    let secret = key.lines().nth(1).unwrap();
    let error = Credentials::load(authority_certificate, client_certificate, &key).unwrap_err();
    assert_absent(&format!("{error} {error:?}"), secret);
    let set_key = |config: &mut Config| config.client_key = key.replace('\n', " ").into();
    let mut command = cluster.build_misconfigured_command("tail", set_key);
    assert_absent(&expect_error(&mut command, "client_key"), secret);
}

#[test]
fn secret_in_place_of_an_argument_is_not_quoted() {
    let cluster = TestCluster::create(1);
    let key = fs::read_to_string(&cluster.config.client_key).unwrap();
    let hexadecimal = &*"9f86d081884c7d65".repeat(4);
    for (value, secret) in
        [(SECRET, SECRET), (hexadecimal, hexadecimal), (&key, key.lines().nth(1).unwrap())]
    {
        for prefix in
            ["tail --timeout-ms=", "tail --config=", "tail ", "verify -- ", "backup list -- "]
        {
            let (arguments, option) = prefix.rsplit_once(' ').unwrap();
            let mut command = Command::new(env!("CARGO_BIN_EXE_vsrlog"));
            command.args(arguments.split(' ')).arg(format!("{option}{value}"));
            let output = command.current_dir(cluster.get_directory()).output().unwrap();
            let error = String::from_utf8(output.stderr).unwrap();
            assert!(!output.status.success() && error.starts_with("error: "), "{prefix}: {error}");
            assert_absent(&error, secret);
        }
    }
    let path = cluster.get_directory().join(SECRET);
    expect_error(&mut build_command_for(&path, "tail"), SECRET);
}

/// Returns the error of `tail` if `option` has a password that does not look like a token.
fn run_with_password(option: &str) -> String {
    let output = create_command().args(["tail", option, PASSWORD]).output().unwrap();
    assert!(!output.status.success());
    String::from_utf8(output.stderr).unwrap()
}

#[test]
fn password_in_place_of_a_number_is_not_quoted() {
    let error = run_with_password("--timeout-ms");
    assert!(error.contains("--timeout-ms") && !error.contains(PASSWORD), "{error}");
}

#[test]
fn password_in_place_of_a_path_is_not_quoted() {
    assert!(!run_with_password("--config").contains(PASSWORD), "the error quotes the password");
    let cluster = TestCluster::create(1);
    let error = Config::load(PASSWORD).unwrap_err();
    assert_absent(&format!("{error} {error:?}"), PASSWORD);
    let set_key = |config: &mut Config| config.client_key.set_file_name(PASSWORD);
    let mut command = cluster.build_misconfigured_command("tail", set_key);
    assert_absent(&expect_error(&mut command, "REDACTED"), PASSWORD);
}

#[test]
fn missing_configuration_is_named_if_it_is_the_default_or_has_an_extension() {
    let directory = tempfile::tempdir().unwrap();
    for (arguments, expected) in
        [(&["tail"][..], "vsrlog-cluster"), (&["tail", "--config", "other.toml"], "other.toml")]
    {
        expect_error(create_command().args(arguments).current_dir(&directory), expected);
    }
}

#[test]
fn invalid_line_of_a_configuration_is_not_quoted_with_its_secret() {
    let file = tempfile::NamedTempFile::new().unwrap();
    for (text, expected) in [
        (format!("[default]\naws_secret_access_key = {SECRET}"), "line 2 (`aws_secret_access_key"),
        (format!("[archive]\npassword = '{SECRET}'"), "unknown field `password`"),
        (format!("[archive]\nurl = \"s3://user:{SECRET}@bucket"), "line 2 (`url"),
        (format!("archive = 's3://user:{SECRET}@bucket'"), "invalid type: string"),
        (format!("export AWS_SECRET_ACCESS_KEY={SECRET}"), "line 1"),
        (format!("{{\"private_key\": \"{SECRET}\"}}"), "expected key"),
        (format!("{SECRET}=="), "line 1"),
        (format!("cluster_id = '{SECRET}'"), "32 hexadecimal digits"),
    ] {
        fs::write(&file, text).unwrap();
        assert_absent(&expect_error(&mut build_command_for(file.path(), "tail"), expected), SECRET);
    }
}

/// Starts a server that refuses each request as S3 does for a wrong signature: with a copy of its headers.
fn start_refusing_server() -> SocketAddr {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap();
    std::thread::spawn(move || {
        for mut stream in listener.incoming().flatten() {
            let lines = BufReader::new(&stream).lines().map_while(Result::ok);
            let headers: String = lines.take_while(|line| !line.is_empty()).collect();
            let body = format!(
                "<Error><Code>SignatureDoesNotMatch</Code><Message>{headers}</Message><Bytes>{:?}</Bytes></Error>",
                headers.as_bytes()
            );
            let _ = write!(stream, "HTTP/1.1 403 Forbidden\r\nconnection: close\r\n\r\n{body}");
        }
    });
    address
}

fn build_list_command(url: &str) -> Command {
    let mut command = create_command();
    command.env_clear().env("AWS_ACCESS_KEY_ID", "id").env("AWS_SECRET_ACCESS_KEY", "key");
    command.args(["backup", "list", url]);
    command
}

#[test]
fn error_of_an_object_store_has_no_password_or_token() {
    let address = start_refusing_server();
    let url = format!("s3://bucket/a?endpoint=http://user:{SECRET}@{address}");
    assert_absent(&expect_error(&mut build_list_command(&url), "s3://bucket/a"), SECRET);
    assert_absent(&format!("{:?}", vsrlog::ArchiveConfig::new(url, 1)), SECRET);
    let url = format!("s3://bucket/a?endpoint=http://user:a&{SECRET}@{address}");
    assert_absent(&expect_error(&mut build_list_command(&url), "query key"), SECRET);

    let mut command = build_list_command(&format!("s3://bucket/a?endpoint=http://{address}"));
    let error = expect_error(command.env("AWS_SESSION_TOKEN", SECRET), "SignatureDoesNotMatch");
    assert_absent(&error, SECRET);
}

/// Both fail while the client is created, before any request.
#[test]
fn malformed_service_account_variable_is_not_quoted() {
    let key = format!("{{\"private_key\": \"{SECRET}\"}}");
    for (name, value) in
        [("GOOGLE_SERVICE_ACCOUNT_KEY", format!("{key:?}")), ("GOOGLE_SERVICE_ACCOUNT", key)]
    {
        let mut command = build_list_command("gs://bucket");
        assert_absent(&expect_error(command.env(name, value), "service account"), SECRET);
    }
}

#[test]
fn content_in_place_of_the_path_of_the_configuration_is_not_quoted() {
    for text in [format!("[archive]\nurl = '{SECRET}'"), format!("-----BEGIN KEY----- {SECRET}")] {
        let mut command = create_command();
        command.env("VSRLOG_CONFIG", text).arg("tail");
        assert_absent(&expect_error(&mut command, "expected the path of a file"), SECRET);
    }
}
