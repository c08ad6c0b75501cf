use std::net::SocketAddr;

use super::*;

const VALID_FILE: &str = r#"cluster_id = "000102030405060708090a0b0c0d0e0f"

[[replicas]]
address = "localhost:7000"
listen_address = "0.0.0.0:7000"
data_directory = "data/first"

[[replicas]]
address = "[::1]:7001"
zone = 1
key = "/keys/second.key"
"#;

fn load_bytes(bytes: impl AsRef<[u8]>) -> Result<(Config, PathBuf), String> {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("test.toml");
    fs::write(&path, bytes).unwrap();
    let config = Config::load(&path).map_err(|error| error.to_string())?;
    Ok((config, directory.path().to_owned()))
}

#[test]
fn paths_are_relative_to_the_file_and_have_defaults() {
    let (config, directory) = load_bytes(VALID_FILE).unwrap();
    assert_eq!(config.cluster_id.to_string(), "000102030405060708090a0b0c0d0e0f");
    assert_eq!(config.authority_certificate, directory.join("certificates/authority.pem"));
    assert_eq!(config.replicas[0].data_directory, directory.join("data/first"));
    assert_eq!(config.replicas[1].data_directory, directory.join("replica-1"));
    assert_eq!(config.replicas[1].key, Path::new("/keys/second.key"));
}

#[test]
fn removed_keys_are_ignored_and_errors_keep_their_line_number() {
    let text = format!("{VALID_FILE}[protocol]\nmax_pipeline_ops = 0\nmax_sessions = 9\n");
    let expected = ProtocolConfig { max_sessions: 9, ..Default::default() };
    assert_eq!(load_bytes(&text).unwrap().0.protocol, expected);

    let error = load_bytes(text + "[storage]\nmax_pipeline_ops = 1\n").unwrap_err();
    assert!(error.contains("line 16") && error.contains("unknown field"), "{error}");
}

#[test]
fn each_removed_key_loads_and_has_no_effect() {
    for (table, key) in super::removed_keys::REMOVED_KEYS {
        let text = format!("{VALID_FILE}[{table}]\n{key} = 3\n");
        let (config, _) = load_bytes(&text).unwrap();
        assert_eq!((config.protocol, config.storage, config.network), Default::default());
        // Otherwise a saved file could have the key, and the next load would drop its value.
        let error = toml::from_str::<Config>(&text).unwrap_err().to_string();
        assert!(error.contains(&format!("unknown field `{key}`")), "{error}");
    }
}

#[test]
fn host_names_and_ipv6_addresses_resolve() {
    let (config, _) = load_bytes(VALID_FILE).unwrap();
    let expected: [SocketAddr; 2] = ["127.0.0.1:7000", "[::1]:7001"].map(|a| a.parse().unwrap());
    let peers = crate::peer_addresses::PeerAddresses::resolve_configured(&config, None).unwrap();
    assert_eq!(peers.list_addresses().into_iter().flatten().collect::<Vec<_>>(), expected);
}

#[test]
fn byte_order_marks_and_crlf_are_accepted() {
    let text = format!("\u{feff}# Zürich\n{}", VALID_FILE.trim_end()).replace('\n', "\r\n");
    let little_endian: Vec<u8> = text.encode_utf16().flat_map(u16::to_le_bytes).collect();
    let big_endian: Vec<u8> = text.encode_utf16().flat_map(u16::to_be_bytes).collect();
    for bytes in [text.into_bytes(), little_endian, big_endian] {
        assert_eq!(load_bytes(bytes).unwrap().0.replicas[1].address, "[::1]:7001");
    }
    assert!(load_bytes(b"\n# Z\xfcrich").unwrap_err().contains("line 2 is not valid UTF-8"));
}

#[test]
fn saved_file_loads_equal_and_moves_with_its_directory() {
    let (mut config, directory) = load_bytes(VALID_FILE).unwrap();
    config.network.client_thread_count = Some(2);
    config.storage.segment_size_mib = 1;
    config.protocol.max_request_bytes = 4096;
    let moved = tempfile::tempdir().unwrap();
    fs::create_dir(&directory).unwrap();
    config.save(directory.join("saved.toml")).unwrap();
    assert_eq!(Config::load(directory.join("saved.toml")).unwrap(), config);
    fs::rename(&directory, moved.path()).unwrap();
    let loaded = Config::load(moved.path().join("saved.toml")).unwrap();
    assert_eq!(loaded.replicas[0].data_directory, moved.path().join("data/first"));
    assert_eq!(loaded.replicas[1].key, config.replicas[1].key);
}

#[test]
fn absolute_path_below_the_file_stays_absolute_after_a_save() {
    let (directory, other_directory) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
    let [path, copy_path] =
        [&directory, &other_directory].map(|directory| directory.path().join("cluster.toml"));
    let data_directory = directory.path().join("data/first");
    fs::write(&path, VALID_FILE.replace("data/first", data_directory.to_str().unwrap())).unwrap();

    Config::load(&path).unwrap().save(&path).unwrap();

    fs::copy(path, &copy_path).unwrap();
    let replicas = Config::load(copy_path).unwrap().replicas;
    assert_eq!(replicas[0].data_directory, data_directory);
    assert_eq!(replicas[1].data_directory, other_directory.path().join("replica-1"));
}

#[test]
fn errors_name_the_file_the_key_and_the_value() {
    let replace = |from: &str, to: &str| VALID_FILE.replacen(from, to, 1);
    let append = |text: &str| format!("{VALID_FILE}{text}");
    let cases = [
        (replace("zone", "zones"), "unknown field `zones`"),
        (replace("zone = 1", "zone = 256"), "zone = 256"),
        (replace("0e0f", "0e"), "is not 32 hexadecimal digits"),
        (replace("localhost:7000", "localhost"), r#"replicas[0].address = "localhost" is not"#),
        (replace("localhost:7000", "localhost:0"), "a port from 1 to 65535"),
        (replace("localhost:7000", "10.0.0.256:1"), r#""10.0.0.256:1" is not"#),
        (replace("[::1]:7001", "::1:7001"), r#"replicas[1].address = "::1:7001" is not"#),
        (replace("[::1]:7001", "[::]:7001"), "is a wildcard"),
        (replace("[::1]:7001", "LOCALHOST:7000"), "is also the address of replicas[0]"),
        (replace("0.0.0.0:7000", ":7000"), r#"replicas[0].listen_address = ":7000""#),
        (
            append(&"[[replicas]]\naddress = \"a:1\"\n".repeat(14)),
            "replicas has 16 entries, expected 1 to 15",
        ),
        (append("[protocol]\nheartbeat = 1"), "unknown field `heartbeat`"),
        (
            append("[protocol]\nmax_request_bytes = 100000000"),
            "protocol.max_request_bytes is 100000000",
        ),
        (append("[storage]\nsegment_size_mib = 0"), "storage.segment_size_mib is 0"),
        (append("[storage]\ncheckpoint_interval_mib = 0"), "storage.checkpoint_interval_mib is 0"),
        (
            append(
                "[storage]\ncheckpoint_interval_mib = 1\n[protocol]\ncheckpoint_interval_bytes = 9",
            ),
            "expected only one of them",
        ),
        (append("[storage]\ntransfer_rate_mib_s = 1"), "storage.transfer_rate_mib_s is 1"),
        (append("[archive]\nurl = '/a'"), "missing field `local_budget_mib`"),
        (append("[archive]\nurl = '/a'\nlocal_budget_mib = 0"), "archive.local_budget_mib is 0"),
        (append("[archive]\nurl = 'a'\nlocal_budget_mib = 1"), "a URL or an absolute path"),
        (append("[archive]\nurl = 's4://a'\nlocal_budget_mib = 1"), "archive.url: the URL has"),
        (append("[network]\nsocket_buffer_bytes = 576"), "network.socket_buffer_bytes is 576"),
        (replace("data/first", "~/data"), r#"line 6 (`data_directory = "~/...`): `~` and"#),
        (replace("data/first", ""), "the path is empty"),
        (replace("zone = 1", "zone =\u{a0}1"), r"line 10 (`zone =\u{a0}1`)"),
        (replace("zone = 1", "zone = '1'"), "`zone = '1'`): invalid type: string"),
        (String::new(), "missing field `replicas`"),
    ];
    for (text, expected) in cases {
        let message = load_bytes(text).unwrap_err();
        assert!(message.contains("test.toml") && message.contains(expected), "{message}");
    }
}
