# Builds both checkouts with EXP_ENTRY, which selects the client's entry point.
python3 - <<'END'
for path in ["../start/crates/vsrlog-core/src/client/router.rs", "crates/vsrlog-client-core/src/router.rs"]:
    old = 'self.preferred = self.choose_replica(entry_points, 1).expect("a cluster has a member");'
    text = open(path).read(); assert old in text
    open(path, "w").write(text.replace(old, old + '''
        if let Ok(mode) = std::env::var("EXP_ENTRY") {
            let replicas: Vec<_> = self.membership.iter_replicas().collect();
            let offset = if mode == "primary" { 0 } else { replicas.len() / 2 };
            self.preferred = replicas[(self.primary.1.to_index() + offset) % replicas.len()];
        }'''))
END
build() { CARGO_PROFILE_RELEASE_DEBUG=0 cargo build -q --release -p vsrlog-compare -p vsrlog-cli -p fernhollow; }
(cd ../start && build) & build && wait $!
