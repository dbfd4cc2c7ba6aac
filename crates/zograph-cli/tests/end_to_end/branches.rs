//! The branch commands, each in a process of its own on a directory.

use serde_json::json;

use crate::support::{build_counter_table, build_increment, create_command, run_command};

#[tokio::test]
async fn forks_compares_merges_and_restores() {
    let directory = tempfile::tempdir().unwrap();
    let run_with_input = async |line: &str, input: String| {
        let mut command = create_command(&line.split(' ').collect::<Vec<_>>());
        run_command(command.arg("--store").arg(directory.path()), &input).await
    };
    let run = async |line: &str| run_with_input(line, String::new()).await;
    let format_row = |sign: char, value: i64| {
        format!("{sign} Counter {}\n", json!({"name": "a", "value": value}))
    };
    let format_change = |old, new| format_row('-', old) + &format_row('+', new);
    run_with_input("commit", build_counter_table().to_string()).await.into_text();
    assert_eq!(run("tag create v1 --json").await.into_json(), json!({"tag": "v1", "version": 2}));
    assert_eq!(run("branch create pr/1 --source-tag v1 --json").await.into_json()["version"], 1);
    for branch in ["main", "pr/1", "pr/1"] {
        run_with_input(&format!("commit -b {branch}"), build_increment().to_string())
            .await
            .into_text();
    }
    assert_eq!(run("diff pr/1").await.into_text(), format_change(0, 2));
    assert_eq!(run("diff main pr/1").await.into_text(), format_change(1, 2));
    assert_eq!(run("diff main@v1 3").await.into_text(), format_change(0, 1));
    assert!(run("diff pr/1 --summary").await.into_text().contains("UPDATED"));

    let refused = run("branch delete pr/1").await;
    assert!(refused.exit_code != Some(0) && refused.stderr.contains("--force"), "{refused:?}");
    run("branch create pr/2").await.into_text();
    run_with_input("commit -b pr/2", build_increment().to_string()).await.into_text();
    run("branch delete pr/2 --force").await.into_text();

    let refused = run("merge pr/1").await;
    assert!(
        refused.exit_code != Some(0) && refused.stdout.contains("column \"value\""),
        "{refused:?}"
    );
    assert_eq!(run("merge pr/1 --list-conflicts").await.into_json()["key"], json!({"name": "a"}));
    assert_eq!(run("merge pr/1 --list-conflicts --take Counter=target").await.into_text(), "");
    let resolutions = json!([{"table": "Counter", "key": {"name": "a"}, "take": "target"}]);
    let resolved = run_with_input("merge pr/1 --dry-run --resolutions -", resolutions.to_string());
    assert!(resolved.await.into_text().contains("change [] and resolve 1"));
    assert!(
        run("merge pr/1 --on-conflict source --dry-run").await.into_text().contains("[Counter]")
    );
    assert_eq!(run("merge pr/1 --on-conflict source --json").await.into_json()["version"], 4);
    assert_eq!(run("revert 4 --json").await.into_json()["version"], 5);
    assert_eq!(run("restore --tag v1 --json").await.into_json()["version"], 6);

    let list_rows = |text: String| {
        text.split_inclusive('\n').filter(|line| !line.starts_with("commit ")).collect::<String>()
    };
    let expected = [format_change(1, 2), format_change(2, 1), format_change(1, 0)];
    assert_eq!(list_rows(run("changes --after-version 3").await.into_text()), expected.concat());
    let history = run(r#"history Counter {"name":"a"} --version 3"#).await.into_text();
    assert_eq!(list_rows(history), format_change(0, 1) + &format_row('+', 0));

    run("branch delete pr/1").await.into_text();
    run("tag delete v1").await.into_text();
    assert_eq!(
        run("branch list --json").await.into_json()["branches"],
        json!([{"name": "main", "version": 6}])
    );
    assert_eq!(run("tag list --json").await.into_json()["tags"], json!([]));
}
