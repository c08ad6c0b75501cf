use super::*;

fn get_error(text: &str) -> String {
    Scenario::parse(text).expect_err(text).to_string()
}

fn load_scenario(name: &str) -> Scenario {
    let directory = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../scenarios");
    Scenario::load(&directory.join(name)).unwrap()
}

#[test]
fn every_scenario_file_is_valid() {
    let directory = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../scenarios");
    let paths = std::fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().path());
    let paths: Vec<_> = paths.filter(|path| path.extension() == Some("toml".as_ref())).collect();
    assert!(paths.len() >= 31);
    for path in paths {
        let scenario = Scenario::load(&path).unwrap_or_else(|error| panic!("{path:?}: {error}"));
        assert!(!scenario.expect.is_empty(), "{path:?}");
    }
}

#[test]
fn empty_file_has_the_documented_defaults() {
    let documented = "
        seed = 1
        warmup_s = 5
        duration_s = 60
        replicas = 6
        verify_history = false
        [network]
        zone_rtt_ms = [2.0, 2.0, 2.0]
        jitter_ms = 0.2
        mtu = 1500
        [cluster]
        [load]
        accounts = 40_000_000
        transfers_per_s = 150_000
        batch_sizes = [[1, 10, 60], [11, 500, 35], [501, 8000, 5]]
        clients = 120
        client_zones = [0, 1, 2]
        zipf_exponent = 1.0
        limited_account_fraction = 0.2
        duplicate_fraction = 0.001
        id_delay_ms = [0, 0]
        id_history = 0
        id_history_age_s = 72_000
        exporters = 0";
    assert_eq!(Scenario::parse("").unwrap(), Scenario::parse(documented).unwrap());
}

#[test]
fn byte_order_mark_and_crlf_are_accepted() {
    let scenario = Scenario::parse("\u{feff}seed = 7\r\n# comment\r\n[load]\r\nclients = 3\r\n");
    let scenario = scenario.unwrap();
    assert_eq!((scenario.seed, scenario.load.clients), (7, 3));
}

#[test]
fn errors_name_the_key() {
    for (text, expected) in [
        ("sede = 1", "sede"),
        ("[network]\nrtt = 1", "rtt"),
        ("[load]\nacounts = 1", "acounts"),
        ("[load]\nclients = \"many\"", "clients"),
        ("[load]\nclients = -1", "clients"),
        ("[load]\nclients = 0", "`load.clients` is 0"),
        ("duration_s = nan", "`duration_s` is NaN"),
        ("[network]\nzone_rtt_ms = [1.0, 2.0]", "zone_rtt_ms"),
        ("[network]\nzone_rtt_ms = [1, 2, 3, 4]", "zone_rtt_ms"),
        ("[network]\nmtu = 500", "`network.mtu` is 500"),
        ("network.replica_egress_mbit_s = 0", "`network.replica_egress_mbit_s` is 0"),
        ("load.exporters = 1", "`load.exporters` needs an `id_history`"),
        ("archive.local_budget_mib = 0", "`archive.local_budget_mib` is 0"),
        ("replicas = 4", "`replicas` is 4"),
        ("load.id_delay_ms = [5, 4]", "`load.id_delay_ms[1]` is 4"),
        ("load.id_delay_ms = [1, 2, 3]", "id_delay_ms"),
        ("[load]\nbatch_sizes = []", "`load.batch_sizes` is empty"),
        ("[load]\nbatch_sizes = [[1, 2, 3, 4]]", "batch_sizes"),
        ("[load]\nbatch_sizes = [[5, 4, 1]]", "`load.batch_sizes[0].max` is 4"),
        ("[load]\nbatch_sizes = [[1, 8001, 1]]", "`load.batch_sizes[0].max` is 8001"),
        ("[load]\nclient_zones = [3]", "`load.client_zones` is 3"),
        ("[expect]\np98_ms = { max = 1 }", "`expect.p98_ms` is not a figure"),
        ("[expect]\np99_ms = { maximum = 1 }", "maximum"),
        ("[expect]\np99_ms = {}", "`expect.p99_ms` needs"),
        ("[expect]\np99_ms = { min = 2, max = 1 }", "`expect.p99_ms` allows no value"),
    ] {
        let error = get_error(text);
        assert!(error.contains(expected), "{text:?} gave {error:?}");
    }
}

#[test]
fn fault_errors_name_the_key() {
    for (keys, expected) in [
        ("kind = 'explode'", "explode"),
        ("kind = 'kill'", "`faults[0].target` is required"),
        ("kind = 'kill', target = 'leader'", "leader"),
        ("kind = 'kill', target = 'clients'", "`faults[0].target` cannot be clients"),
        ("kind = 'kill', target = 'primary', delay_ms = 1", "`faults[0].delay_ms` does not apply"),
        ("kind = 'kill', target = 'primary', colour = 1", "colour"),
        ("kind = 'kill', target = 'primary', disk = 'old_copy'", "`faults[0].copy_at_s`"),
        ("kind = 'kill', target = 'backup', disk = 'old_copy', copy_at_s = 9", "copy_at_s` is 9"),
        ("kind = 'pause', target = 'primary', count = 2", "`faults[0].every_s`"),
        ("kind = 'pause', target = 'primary', every_s = 30, count = 3", "`faults[0].count`"),
        ("kind = 'flap', target = 'all', down_ms = 1", "`faults[0].up_ms` is required"),
        ("kind = 'drop', target = 'all', probability = 30", "`faults[0].probability` is 30"),
        ("kind = 'mtu', target = 'all'", "`faults[0].bytes` is required"),
        ("kind = 'load', target = 'all', factor = 2", "`faults[0].target` does not apply"),
    ] {
        let error = get_error(&format!("faults = [{{ at_s = 5, {keys} }}]"));
        assert!(error.contains(expected), "{keys:?} gave {error:?}");
    }
}

#[test]
fn overlapping_load_faults_multiply() {
    let scenario = Scenario::parse(
        "warmup_s = 1
        duration_s = 10
        load.transfers_per_s = 100
        faults = [
            { at_s = 1, kind = 'load', factor = 2, for_s = 1, every_s = 4, count = 2 },
            { at_s = 5.5, kind = 'load', factor = 3 },
        ]",
    );
    let scenario = scenario.unwrap();
    let expected = [(0.0, 1.0), (2.0, 2.0), (3.0, 1.0), (6.0, 2.0), (6.5, 6.0), (7.0, 3.0)];
    assert_eq!(scenario.get_load_steps(), expected);
    assert_eq!(scenario.estimate_transfer_count(), 100.0 * (2.0 + 2.0 + 3.0 + 1.0 + 3.0 + 12.0));
}

#[test]
fn scaling_shortens_fault_times_in_proportion() {
    let scale = Scale { max_duration_s: Some(13.0), ..Scale::default() };
    let scaled = scale.apply_to(&load_scenario("disk_loss.toml")).unwrap();
    let fault = &scaled.faults[0];
    assert_eq!((scaled.warmup_s, scaled.duration_s), (0.5, 13.0));
    assert_eq!((fault.at_s, fault.for_s, fault.copy_at_s), (2.0, Some(0.1), Some(0.5)));
}

#[test]
fn scaling_never_enlarges() {
    let scenario = load_scenario("soak.toml");
    assert_eq!(Scale::default().apply_to(&scenario).unwrap(), scenario);
    let scale = Scale { max_accounts: Some(4000), max_clients: Some(500), ..Scale::default() };
    let load = scale.apply_to(&scenario).unwrap().load;
    assert_eq!((load.accounts, load.id_history, load.clients), (4000, 5000, 120));
}

#[test]
fn restores_divide_the_time_and_the_faults_into_phases() {
    let scenario = Scenario::parse(
        "warmup_s = 1
        duration_s = 9
        faults = [
            { at_s = 6, kind = 'restore' },
            { at_s = 3, kind = 'restore' },
            { at_s = 0, kind = 'kill', target = 'backup', every_s = 3, count = 4 },
        ]",
    );
    let scenario = scenario.unwrap();
    let describe_phase = |phase: Phase| {
        let start_times_s = scenario.iter_occurrences(phase).map(|(_, at_s)| at_s).collect();
        (phase.start.as_secs(), phase.end.as_secs(), start_times_s)
    };
    let phases: Vec<(_, _, Vec<_>)> =
        scenario.list_phases().into_iter().map(describe_phase).collect();
    assert_eq!(phases, [(0, 4, vec![0.0]), (4, 7, vec![3.0]), (7, 10, vec![6.0, 9.0])]);
}

#[test]
fn links_are_direct_only_without_a_cap_or_a_fault_that_concerns_them() {
    let cases = [
        ("", true),
        ("faults = [{ at_s = 1, kind = 'load', factor = 2, for_s = 1 }]", true),
        ("faults = [{ at_s = 1, kind = 'kill', target = 'primary', for_s = 1 }]", false),
        ("faults = [{ at_s = 1, kind = 'drop', target = 'backup' }]", false),
        ("network.replica_egress_mbit_s = 500", false),
        ("network.mtu = 1300", false),
    ];
    for (text, expected) in cases {
        assert_eq!(Scenario::parse(text).unwrap().has_direct_links(), expected, "{text}");
    }
}

#[test]
fn groups_refuse_what_they_cannot_measure_and_scale_with_their_clients() {
    for (keys, expected) in [
        ("groups.count = 7", "`load.clients` is 120, but must be a multiple of the 7 groups"),
        ("groups.count = 0", "`groups.count` is 0"),
        ("groups.name_prefix = 'a b'", "`groups.name_prefix` gives an invalid name"),
        ("groups.count = 2\nverify_history = true", "`verify_history` cannot be combined"),
        ("groups.count = 2\nexpect.view_changes.max = 0", "`expect.view_changes` cannot be"),
    ] {
        assert!(get_error(keys).starts_with(expected), "{}", get_error(keys));
    }
    let scenario = Scenario::parse("groups.count = 60").unwrap();
    let scaled = Scale { max_groups: Some(5), ..Scale::default() }.apply_to(&scenario).unwrap();
    assert_eq!((scaled.count_groups(), scaled.load.clients), (5, 10));
    assert!(Scale { max_clients: Some(61), ..Scale::default() }.apply_to(&scenario).is_err());
}
