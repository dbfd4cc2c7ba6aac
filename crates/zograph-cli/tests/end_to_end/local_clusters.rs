//! `zograph dev` and `zograph demo`.

use std::process::Stdio;
use std::time::Duration;

use rustix::process::{Pid, kill_process};
use tokio::io::{AsyncBufReadExt, AsyncReadExt, BufReader};
use zograph_cli::cluster::Signal;

use crate::support::{create_command, run_command};

#[tokio::test]
async fn demo_survives_its_killed_committer() {
    let mut command =
        create_command(&["demo", "--servers", "3", "--rate", "50", "--duration-s", "4"]);
    let report = run_command(&mut command, "").await.into_text();
    assert!(
        report.contains("Killed the committer") && report.contains("each of 200 writes"),
        "{report}"
    );
}

#[tokio::test]
async fn dev_leaves_no_server_behind_however_it_ends() {
    for signal in [Signal::INT, Signal::KILL] {
        let mut command = create_command(&["dev", "--servers", "2", "--listen", "127.0.0.1:0"]);
        let mut child = command.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
        let mut lines = BufReader::new(child.stdout.take().unwrap()).lines();
        let line = lines.next_line().await.unwrap().unwrap();
        let url = line.strip_prefix("listening on ").unwrap();
        run_command(&mut create_command(&["commit", "--server", url]), "[]").await.into_text();

        kill_process(Pid::from_raw(child.id().unwrap().cast_signed()).unwrap(), signal).unwrap();
        assert_eq!(child.wait().await.unwrap().success(), signal == Signal::INT);
        // The servers inherit this pipe, so it ends only when all of them have exited.
        let (mut stderr, mut logs) = (child.stderr.take().unwrap(), Vec::new());
        tokio::time::timeout(Duration::from_secs(60), stderr.read_to_end(&mut logs))
            .await
            .unwrap()
            .unwrap();
    }
}
