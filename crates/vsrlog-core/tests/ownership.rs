//! Rust lets a module use the private fields of its ancestors, so only this test keeps the parts of the replica
//! from taking the whole of it.

use std::fs;
use std::path::Path;

/// Appends the location of each line of code below `directory` that names the type `Replica`.
fn find_replica_uses(directory: &Path, locations: &mut Vec<String>) {
    for path in fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().path()) {
        if path.is_dir() {
            find_replica_uses(&path, locations);
            continue;
        }
        for (line_number, line) in (1..).zip(fs::read_to_string(&path).unwrap().lines()) {
            let code = line.split("//").next().unwrap_or_default();
            let mut words = code.split(|character: char| !character.is_alphanumeric());
            if words.any(|word| word == "Replica") {
                locations.push(format!("{}:{line_number}", path.display()));
            }
        }
    }
}

#[test]
fn only_the_consensus_directory_uses_the_whole_replica() {
    let root = Path::new(env!("CARGO_MANIFEST_DIR")).join("src/replica");
    let paths = fs::read_dir(root).unwrap().map(|entry| entry.unwrap().path());
    for directory in paths.filter(|path| path.is_dir()) {
        let mut locations = Vec::new();
        find_replica_uses(&directory, &mut locations);
        let is_consensus = directory.ends_with("consensus");
        assert_eq!(!locations.is_empty(), is_consensus, "uses in {directory:?}: {locations:#?}");
    }
}
