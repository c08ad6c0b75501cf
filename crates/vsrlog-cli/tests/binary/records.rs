//! `append`, `tail`, `trim` and `retention`.

use std::ffi::OsStr;
use std::io::{BufRead, BufReader, Write};
use std::os::unix::ffi::OsStrExt;
use std::process::{Child, Output, Stdio};

use rustix::process::Signal;
use serde_json::Value;
use vsrlog::LogClient;

use crate::fixture::{TestCluster, expect_error, expect_success, send_signal, wait_until};

/// A byte order mark, CRLF, an empty line, spaces, Latin-1, NUL, and decomposed Unicode.
const LINES: &[u8] = b"\xef\xbb\xbfa;b\r\n\n  c\t \nZ\xfcrich\n\0\\n\"\ne\xcc\x81\xe2\x80\xa8\n";

fn spawn_with_pipes(cluster: &TestCluster, arguments: &str) -> Child {
    let mut command = cluster.build_client_command(arguments);
    command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap()
}

/// Unlike `wait_with_output`, this leaves standard input open, and has a timeout.
fn wait_for_exit(mut child: Child) -> (Option<i32>, String) {
    wait_until("the command exits", || child.try_wait().unwrap());
    let Output { status, stderr, .. } = child.wait_with_output().unwrap();
    (status.code(), String::from_utf8(stderr).unwrap())
}

#[tokio::test]
async fn bytes_survive_every_format() {
    let cluster = TestCluster::create(1);
    let _processes = cluster.start_replicas();
    let all_bytes = Vec::from_iter(0..=u8::MAX);
    assert_eq!(cluster.read_output("tail"), b"");
    expect_success(&mut cluster.build_input_command("append", LINES));
    assert_eq!(cluster.read_output("tail"), LINES);
    expect_success(&mut cluster.build_input_command("append", b""));
    expect_success(&mut cluster.build_input_command("append", b"unterminated"));
    expect_success(&mut cluster.build_input_command("append -z", b"two\nlines\0\0"));
    assert_eq!(cluster.read_output("tail -z -n 3"), b"unterminated\0two\nlines\0\0");
    expect_success(&mut cluster.build_input_command("append --raw", &all_bytes));
    assert_eq!(cluster.read_output("tail --raw -n 1"), all_bytes);
    let arguments = [b"--", &b"-\xff"[..], b""].map(OsStr::from_bytes);
    expect_success(cluster.build_client_command("append").args(arguments));

    let mut expected: Vec<&[u8]> = LINES[..LINES.len() - 1].split(|&byte| byte == b'\n').collect();
    expected.extend([&b"unterminated"[..], b"two\nlines", b"", &all_bytes, b"-\xff", b""]);
    expect_success(
        &mut cluster.build_input_command("append --json", &cluster.read_output("tail --json")),
    );
    let mut subscription =
        LogClient::new(cluster.connect_client().await).subscribe(vsrlog::OpNumber(1));
    for record in expected.iter().chain(&expected) {
        assert_eq!(subscription.next_record().await.unwrap().body, record);
    }
    let warning = cluster.build_client_command("tail").output().unwrap().stderr;
    assert_eq!(String::from_utf8(warning).unwrap().matches("contains the delimiter").count(), 1);
}

#[test]
fn invalid_input_keeps_the_records_before_it_and_says_so() {
    let mut cluster = TestCluster::create(1);
    cluster.edit_config(|config| config.protocol.max_request_bytes = 4096);
    let _processes = cluster.start_replicas();
    let input = format!("a\nb\n{}\nc\n", "x".repeat(4096));
    let error = expect_error(
        &mut cluster.build_input_command("append", input.as_bytes()),
        "record 3 exceeds",
    );
    assert!(error.contains("appended 2 records"), "{error}");
    let json =
        "\u{feff}{\"text\":\"d\"}\r\n\r\n{\"base64\":\"ZQ==\"}\n{\"txet\":\"f\"}\n{\"text\":\"g\"}";
    expect_error(
        &mut cluster.build_input_command("append --json", json.as_bytes()),
        "line 4 is invalid",
    );
    let endless_input = std::fs::File::open("/dev/zero").unwrap();
    expect_error(cluster.build_client_command("append").stdin(endless_input), "record 1 exceeds");
    assert_eq!(cluster.run_client("tail"), "a\nb\nd\ne\n");

    let limit =
        error.split("limit of ").nth(1).unwrap().split(' ').next().unwrap().parse().unwrap();
    let input = format!("{}\n{}", "y".repeat(limit), "\n".repeat(5_000));
    expect_success(&mut cluster.build_input_command("append", input.as_bytes()));
    assert_eq!(cluster.run_client("tail -n 5001"), input);
}

#[test]
fn tail_starts_at_a_position_and_reports_a_trimmed_one() {
    let cluster = TestCluster::create(1);
    let _processes = cluster.start_replicas();
    let (first_op, op) = (cluster.append_record("a"), cluster.append_record("b c"));
    for (options, expected) in [
        (format!("--from {op}"), "b\nc\n"),
        (format!("--from {op}.1"), "c\n"),
        (format!("--from {op}.2"), ""),
        (format!("--from {}", op + 100), ""),
        ("-n 0".to_owned(), ""),
        ("-n 9 --replica 0".to_owned(), "a\nb\nc\n"),
    ] {
        assert_eq!(cluster.run_client(&format!("tail {options}")), expected, "{options}");
    }
    let line: Value = serde_json::from_str(&cluster.run_client("tail -n 1 --json")).unwrap();
    assert_eq!((&line["op"], &line["index"], &line["text"]), (&op.into(), &1.into(), &"c".into()));

    expect_error(&mut cluster.build_client_command("trim --before-op 1000"), "is after the log");
    cluster.run_client(&format!("trim --before-op {op}"));
    assert_eq!(cluster.run_client("tail"), "b\nc\n");
    let expected = format!("the first available op is {op}");
    expect_error(&mut cluster.build_client_command(&format!("tail --from {first_op}")), &expected);
    cluster.run_client("retention --max-mib 1");
    assert!(
        cluster.run_client("retention --max-age 2h").ends_with("1048576 bytes\nage limit: 2h\n")
    );
    assert!(cluster.run_client("retention --unlimited").ends_with("none\nage limit: none\n"));
}

#[test]
fn closed_pipe_ends_tail_silently_even_while_the_log_is_idle() {
    let cluster = TestCluster::create(1);
    let _processes = cluster.start_replicas();
    cluster.append_lines("", 300);
    for arguments in ["tail", "tail --follow -n 1", "status --watch"] {
        let mut child = spawn_with_pipes(&cluster, arguments);
        BufReader::new(child.stdout.take().unwrap()).lines().next().unwrap().unwrap();
        assert_eq!(wait_for_exit(child), (Some(141), String::new()), "{arguments}");
    }
}

#[test]
fn ctrl_c_reports_what_was_appended_and_drops_a_partial_line() {
    let cluster = TestCluster::create(1);
    let _processes = cluster.start_replicas();
    let mut child = spawn_with_pipes(&cluster, "append");
    child.stdin.as_mut().unwrap().write_all(b"a\nb\n").unwrap();
    wait_until("the lines are appended", || (cluster.run_client("tail") == "a\nb\n").then_some(()));
    // The next batch proves that the command has the reply to the first.
    child.stdin.as_mut().unwrap().write_all(b"c\npartial").unwrap();
    wait_until("the line is appended", || cluster.run_client("tail").contains('c').then_some(()));
    send_signal(child.id(), Signal::INT);
    let (code, error) = wait_for_exit(child);
    assert_eq!(code, Some(130), "{error}");
    let has_unknown_result = error.contains("appended 2 records") && error.contains("the next 1 ");
    assert!(error.contains("appended 3 records") || has_unknown_result, "{error}");
    assert_eq!(cluster.run_client("tail"), "a\nb\nc\n");
}

#[test]
fn append_and_tail_continue_across_a_failover() {
    let cluster = TestCluster::create(3);
    let processes = cluster.start_replicas();
    let mut tail = spawn_with_pipes(&cluster, "tail --follow");
    let mut append = spawn_with_pipes(&cluster, "append");
    let mut lines = BufReader::new(tail.stdout.take().unwrap()).lines();
    for round in 0..3 {
        let primary = cluster.wait_until_ready(&processes, 3);
        let numbers = round * 1_000..(round + 1) * 1_000;
        for number in numbers.clone() {
            writeln!(append.stdin.as_mut().unwrap(), "{number}").unwrap();
        }
        processes.kill_replica(primary);
        processes.start_replica(primary).unwrap();
        numbers.for_each(|number| assert_eq!(lines.next().unwrap().unwrap(), number.to_string()));
    }
    let summary = append.wait_with_output().unwrap().stdout;
    assert!(summary.starts_with(b"appended 3000 records"));
    drop(lines);
    wait_for_exit(tail);
}

/// The command is paused, so that it sees the end of its input and the signal at the same time.
#[test]
fn append_discards_a_partial_record_when_the_interrupt_also_ends_its_input() {
    let cluster = TestCluster::create(1);
    let _processes = cluster.start_replicas();
    for number in 0..100 {
        let mut child = spawn_with_pipes(&cluster, "append");
        let line = format!("line {number}\n");
        write!(child.stdin.as_mut().unwrap(), "{line}partial").unwrap();
        wait_until("the line is appended", || {
            (cluster.run_client("tail -n 1") == line).then_some(())
        });
        send_signal(child.id(), Signal::STOP);
        send_signal(child.id(), Signal::INT);
        drop(child.stdin.take());
        send_signal(child.id(), Signal::CONT);
        let (code, error) = wait_for_exit(child);
        assert_eq!(code, Some(130), "{error}");
    }
    assert!(!cluster.run_client("tail").contains("partial"));
}

#[test]
fn append_names_its_records_when_the_output_fails() {
    let cluster = TestCluster::create(1);
    let _processes = cluster.start_replicas();
    let output = std::fs::File::create("/dev/full").unwrap();
    expect_error(cluster.build_client_command("append a").stdout(output), "appended 1 record");
}

#[test]
fn concurrent_retention_commands_keep_both_limits() {
    let cluster = TestCluster::create(1);
    let _processes = cluster.start_replicas();
    for round in 1..=40u64 {
        let children =
            [format!("--max-mib {round}"), format!("--max-age {round}m")].map(|option| {
                let mut command = cluster.build_client_command(&format!("retention {option}"));
                command.stdout(Stdio::null()).spawn().unwrap()
            });
        assert!(children.map(|mut child| child.wait().unwrap().success()) == [true; 2]);
        let expected = format!("size limit: {} bytes\nage limit: {round}m\n", round << 20);
        let output = cluster.run_client("retention");
        assert!(output.ends_with(&expected), "round {round}: {output}");
    }
}

#[test]
fn fenced_and_conditional_appends_refuse_other_writers() {
    let cluster = TestCluster::create(1);
    let _processes = cluster.start_replicas();
    let summary = cluster.run_client("append --after none a b");
    let last = summary.split_whitespace().last().unwrap();
    expect_error(&mut cluster.build_client_command("append --after none lost"), last);
    cluster.run_client(&format!("append --after {last} c"));

    let mut deposed = spawn_with_pipes(&cluster, "append --fence");
    deposed.stdin.as_mut().unwrap().write_all(b"d\n").unwrap();
    wait_until("the writer appends", || (cluster.read_output("tail -n 1") == b"d\n").then_some(()));
    expect_error(&mut cluster.build_client_command("append lost"), "another writer");
    cluster.run_client("append --fence e");
    deposed.stdin.as_mut().unwrap().write_all(b"lost\n").unwrap();
    let (code, message) = wait_for_exit(deposed);
    assert!(code == Some(1) && message.contains("another writer"), "{message}");
    cluster.run_client("append f");
    assert_eq!(cluster.read_output("read 1 -n 100"), b"a\nb\nc\nd\ne\nf\n");
}

#[test]
fn read_continues_at_a_stored_offset() {
    let cluster = TestCluster::create(1);
    let _processes = cluster.start_replicas();
    let summary = cluster.run_client("append a b");
    let last = summary.split_whitespace().last().unwrap();
    cluster.run_client("append c d");
    cluster.run_client(&format!("offset Zürich --set {last}"));
    assert_eq!(cluster.run_client("offset Zürich").trim(), last);
    assert_eq!(cluster.run_client("offset").trim(), format!("{last}\tZürich"));
    assert_eq!(cluster.read_output(&format!("read {last} --raw")), b"b");
    assert_eq!(cluster.read_output(&format!("read {last} -n 2")), b"b\nc\n");
    cluster.run_client("offset Zürich --delete");
    for (arguments, expected) in [
        ("offset Zürich", "has no stored offset"),
        ("offset Zürich --set 9999", "after the end of the log"),
        ("read 1", "no record at position 1.0"),
    ] {
        expect_error(&mut cluster.build_client_command(arguments), expected);
    }
}
