//! The modules of the crate have no import cycle.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};

fn list_files(path: &Path) -> Vec<PathBuf> {
    match fs::read_dir(path) {
        Ok(entries) => entries.flatten().flat_map(|entry| list_files(&entry.path())).collect(),
        Err(_) => vec![path.to_owned()],
    }
}

fn list_identifiers(text: &str) -> impl Iterator<Item = &str> {
    text.split(|character: char| !character.is_alphanumeric() && character != '_')
        .filter(|identifier| !identifier.is_empty())
}

/// The text between each `prefix` and the next semicolon.
fn list_statements<'a>(source: &'a str, prefix: &'a str) -> impl Iterator<Item = &'a str> {
    source.split(prefix).skip(1).filter_map(|remainder| remainder.split(';').next())
}

#[test]
fn each_module_imports_only_those_before_it_in_the_crate_documentation() {
    let source_directory = Path::new(env!("CARGO_MANIFEST_DIR")).join("src");
    let root = fs::read_to_string(source_directory.join("lib.rs")).unwrap();
    let cells = root.lines().filter_map(|line| line.strip_prefix("//! | `")?.split('|').next());
    let modules = Vec::from_iter(cells.flat_map(list_identifiers));
    let mut ranks = BTreeMap::from_iter(modules.iter().copied().zip(0..));
    for export in list_statements(&root, "\npub use ") {
        let names = Vec::from_iter(list_identifiers(export));
        let rank = if names[0].starts_with("zograph_") { 0 } else { ranks[names[0]] };
        ranks.extend(names[1..].iter().map(|&name| (name, rank)));
    }
    let mut violations = Vec::new();
    for path in list_files(&source_directory).iter().filter(|path| !path.ends_with("lib.rs")) {
        let relative_path = path.strip_prefix(&source_directory).unwrap().to_str().unwrap();
        let own_rank = ranks[list_identifiers(relative_path).next().unwrap()];
        let source = fs::read_to_string(path).unwrap();
        for import in list_statements(&source, "use crate::") {
            let name_count = if import.starts_with('{') { usize::MAX } else { 1 };
            let later =
                list_identifiers(import).take(name_count).filter(|name| ranks[name] > own_rank);
            violations.extend(later.map(|name| format!("{relative_path} imports {name}")));
        }
    }
    assert_eq!(violations, [""; 0]);
}
