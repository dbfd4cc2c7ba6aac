//! Runs the scenarios of the openCypher Technology Compatibility Kit (TCK), and reports the
//! passed, unsupported and wrong ones by category. It exits with 1 if any is wrong.
//!
//! ```text
//! cargo run -p zograph-query --example tck -- DIRECTORY [--verbose]
//! ```
//!
//! `DIRECTORY` holds the kit's `features` and `graphs`. `docs/query.md` defines the outcomes.

mod feature;
mod literal;
mod scenario;
mod session;

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::{Context, Result, ensure};
use scenario::{Outcome, run_scenario};

#[derive(Clone, Copy, Default)]
struct Counts {
    passed: usize,
    unsupported: usize,
    /// The unsupported scenarios whose initial graph does not fit typed single-label tables.
    unfit: usize,
    wrong: usize,
}

impl Counts {
    fn add_outcome(&mut self, outcome: &Outcome) {
        match outcome {
            Outcome::Passed => self.passed += 1,
            Outcome::Unsupported(_) => self.unsupported += 1,
            Outcome::Unfit(_) => {
                (self.unsupported, self.unfit) = (self.unsupported + 1, self.unfit + 1)
            }
            Outcome::Wrong(_) => self.wrong += 1,
        }
    }

    fn print_row(self, name: &str) {
        let Self { passed, unsupported, unfit, wrong } = self;
        println!("{name:<42}{passed:>7}{unsupported:>13}{unfit:>15}{wrong:>7}");
    }
}

fn list_feature_files(directory: &Path, files: &mut Vec<PathBuf>) -> Result<()> {
    for entry in
        directory.read_dir().with_context(|| format!("cannot read {}", directory.display()))?
    {
        let path = entry?.path();
        if path.is_dir() {
            list_feature_files(&path, files)?;
        } else if path.extension().is_some_and(|extension| extension == "feature") {
            files.push(path);
        }
    }
    Ok(())
}

#[tokio::main]
async fn main() -> Result<ExitCode> {
    let (flags, paths): (Vec<_>, Vec<_>) =
        std::env::args().skip(1).partition(|argument| argument.starts_with('-'));
    ensure!(
        paths.len() == 1 && flags.iter().all(|flag| flag == "--verbose"),
        "usage: tck DIRECTORY [--verbose]"
    );
    let (directory, is_verbose) = (Path::new(&paths[0]), !flags.is_empty());
    let mut files = Vec::new();
    list_feature_files(directory, &mut files)?;
    ensure!(!files.is_empty(), "{} has no .feature file", directory.display());
    files.sort();
    let mut categories = BTreeMap::<String, Counts>::new();
    let (mut total, mut outside_temporal) = (Counts::default(), Counts::default());
    for file in &files {
        let parent = file.parent().unwrap_or(directory);
        let category =
            parent.strip_prefix(directory.join("features")).unwrap_or(parent).display().to_string();
        let graphs =
            file.ancestors().map(|ancestor| ancestor.join("graphs")).find(|path| path.is_dir());
        for scenario in feature::parse_feature(&std::fs::read_to_string(file)?) {
            let outcome = run_scenario(&scenario, graphs.as_deref())
                .await
                .unwrap_or_else(|error| Outcome::Wrong(format!("{error:#}")));
            if matches!(outcome, Outcome::Wrong(_))
                || is_verbose && !matches!(outcome, Outcome::Passed)
            {
                println!(
                    "{} {}: {outcome:?}",
                    file.file_name().unwrap_or_default().display(),
                    scenario.name
                );
            }
            categories.entry(category.clone()).or_default().add_outcome(&outcome);
            total.add_outcome(&outcome);
            if !category.ends_with("temporal") {
                outside_temporal.add_outcome(&outcome);
            }
        }
    }
    println!(
        "{:<42}{:>7}{:>13}{:>15}{:>7}",
        "category", "passed", "unsupported", "(data unfit)", "wrong"
    );
    categories.iter().for_each(|(name, counts)| counts.print_row(name));
    total.print_row("total");
    let Counts { passed, unsupported, unfit, wrong } = outside_temporal;
    let eligible_count = passed + unsupported - unfit + wrong;
    let percentage = 100.0 * passed as f64 / eligible_count.max(1) as f64;
    println!(
        "outside the temporal category, with data that fits: {passed} of {eligible_count} pass ({percentage:.1}%)"
    );
    Ok(if total.wrong == 0 { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn each_kind_of_difference_is_detected() {
        let create = "CREATE (a:A {x: 1})-[:R]->() RETURN a, 1.0 AS y";
        let rows = "Then the result should be, in any order:\n| a | y |\n| (:A {x: 1}) | 1.0 |";
        let effects = "And the side effects should be:\n| +nodes | 2 |\n| +relationships | 1 |\n| +labels | 1 |\n| +properties | 1 |";
        let error = "Then a SyntaxError should be raised at compile time: UndefinedVariable";
        let cases = [
            (create, format!("{rows}\n{effects}"), "Passed"),
            (create, rows.replace("1.0", "1"), "Wrong"),
            (create, rows.replace(":A", ":B"), "Wrong"),
            (create, format!("{rows}\nAnd no side effects"), "Wrong"),
            (create, error.to_owned(), "Wrong"),
            (
                "UNWIND [1, 2] AS x RETURN x",
                "Then the result should be, in order:\n| x |\n| 2 |\n| 1 |".to_owned(),
                "Wrong",
            ),
            ("RETURN x", error.to_owned(), "Passed"),
            ("RETURN x", rows.to_owned(), "Wrong"),
            ("RETURN time()", rows.to_owned(), "Unsupported"),
        ];
        for (query, expectation, expected_outcome) in cases {
            let text = format!(
                "Scenario: test\nWhen executing query:\n\"\"\"\n{query}\n\"\"\"\n{expectation}"
            );
            let outcome = run_scenario(&feature::parse_feature(&text)[0], None).await.unwrap();
            assert!(format!("{outcome:?}").starts_with(expected_outcome), "{text}: {outcome:?}");
        }
    }
}
