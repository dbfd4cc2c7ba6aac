//! The interactive shell, on a pseudo-terminal.

use std::fs::File;
use std::time::Duration;

use nix::sys::termios::{LocalFlags, SetArg, tcgetattr, tcsetattr};
use rustix::process::{Pid, Signal, kill_process};
use serde_json::{Value, json};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::process::Child;
use tokio::time::Instant;
use zograph_cli::cluster::Cluster;

use crate::support::{create_command, run_command, start_cluster};

/// Only ends a failing test.
const OUTPUT_TIMEOUT: Duration = Duration::from_secs(60);
const CREATE_TABLE: &str = "CREATE NODE TABLE File(path STRING PRIMARY KEY);";

struct Terminal {
    shell: Child,
    keyboard: tokio::fs::File,
    screen: tokio::fs::File,
}

impl Terminal {
    async fn start_shell(url: &str, branch: &str) -> Self {
        Self::start_shell_in("xterm", url, branch).await
    }

    async fn start_shell_in(terminal_type: &str, url: &str, branch: &str) -> Self {
        let terminal = nix::pty::openpty(None, None).unwrap();
        let clone_slave = || terminal.slave.try_clone().unwrap();
        let mut command = create_command(&["query", "--server", url, "--branch", branch]);
        command.env("TERM", terminal_type).env("ZOGRAPH_HISTORY", "");
        command.stdin(clone_slave()).stdout(clone_slave()).stderr(clone_slave());
        let clone_master = || File::from(terminal.master.try_clone().unwrap()).into();
        let (shell, keyboard, screen) = (command.spawn().unwrap(), clone_master(), clone_master());
        let mut terminal = Self { shell, keyboard, screen };
        terminal.read_until("> ").await;
        terminal
    }

    async fn send_keys(&mut self, keys: &str) {
        self.keyboard.write_all(keys.as_bytes()).await.unwrap();
        self.keyboard.flush().await.unwrap();
    }

    /// Returns the output up to and including `text`.
    async fn read_until(&mut self, text: &str) -> String {
        let mut output = Vec::new();
        while !output.ends_with(text.as_bytes()) {
            match tokio::time::timeout(OUTPUT_TIMEOUT, self.screen.read_u8()).await {
                Ok(Ok(byte)) => output.push(byte),
                _ => panic!("expected {text:?} after {:?}", String::from_utf8_lossy(&output)),
            }
        }
        String::from_utf8_lossy(&output).into_owned()
    }

    /// Waits until all earlier input has been run or discarded.
    async fn synchronize_input(&mut self) {
        self.read_until("> ").await;
        self.send_keys("RETURN 'end' + 'ed';\r").await;
        self.read_until("ended").await;
    }

    fn send_interrupt(&self) {
        let process_id = Pid::from_raw(self.shell.id().unwrap() as i32).unwrap();
        kill_process(process_id, Signal::INT).unwrap();
    }
}

async fn start_shell_with_table() -> (Cluster, Terminal) {
    let cluster = start_cluster(1).await;
    run_command(cluster.create_command().arg("query"), CREATE_TABLE).await.into_text();
    let terminal = Terminal::start_shell(&cluster.get_url(), "main").await;
    (cluster, terminal)
}

async fn list_paths(cluster: &Cluster) -> Value {
    let request = json!({"query": "MATCH (f:File) RETURN f.path ORDER BY f.path"});
    let client = cluster.create_client().unwrap();
    client.post_json::<Value>("/v1/query", &request).await.unwrap()["rows"].take()
}

#[tokio::test]
async fn every_line_and_tab_of_one_terminal_read_is_kept() {
    let (cluster, mut terminal) = start_shell_with_table().await;
    let lines = "UNWIND ['a\tb', 'c'] AS path CREATE (:File {path: path});\r\
                 MATCH (f:File)\rWHERE f.path = 'c'\rDELETE f;\r";
    terminal.send_keys(lines).await;
    terminal.read_until(" ms").await;
    terminal.synchronize_input().await;
    assert_eq!(list_paths(&cluster).await, json!([["a\tb"]]));
}

#[tokio::test]
async fn a_pasted_command_ends_with_its_line() {
    let (cluster, mut terminal) = start_shell_with_table().await;
    let block = ":parameter\tpath=a\nCREATE (\n:File {path: $path});\n\
                 :parameter path=b\nCREATE (:File {path: $path});";
    terminal.send_keys(&format!("\x1b[200~{block}\x1b[201~\r")).await;
    terminal.read_until("\x1b[?2004l").await;
    terminal.synchronize_input().await;
    assert_eq!(list_paths(&cluster).await, json!([["a"], ["b"]]));
}

#[tokio::test]
async fn a_parameter_with_an_arrow_is_refused() {
    let (cluster, mut terminal) = start_shell_with_table().await;
    terminal.send_keys(":param path:string=>a=>b\r:param path => 'c'\r").await;
    terminal.send_keys("CREATE (:File {path: $path});\rRETURN 'end' + 'ed';\r").await;
    let output = terminal.read_until("ended").await;
    assert_eq!(list_paths(&cluster).await, json!([[">a=>b"]]));
    assert!(output.contains("expected NAME=VALUE"), "{output}");
}

#[tokio::test]
async fn an_interrupt_during_output_discards_the_remaining_input() {
    let (cluster, mut terminal) = start_shell_with_table().await;
    // The result is larger than the buffer of the terminal, so printing it waits for the test.
    let lines = "UNWIND range(1, 10000) AS n RETURN 'row' + toString(n); \
                 CREATE (:File {path: 'a'});\rCREATE (:File {path: 'b'});\r";
    terminal.send_keys(lines).await;
    terminal.read_until("row1").await;
    terminal.send_interrupt();
    terminal.synchronize_input().await;
    assert_eq!(list_paths(&cluster).await, json!([]));
}

#[tokio::test]
async fn the_status_command_of_an_interrupted_write_names_its_branch() {
    let server = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", server.local_addr().unwrap());
    let mut terminal = Terminal::start_shell(&url, "it's new").await;
    terminal.send_keys("CREATE (:File {path: 'a'});\r").await;
    let _connection = server.accept().await.unwrap();
    terminal.send_interrupt();
    let output = terminal.read_until("decides it").await;
    assert!(output.contains(r"--branch='it'\''s new'`"), "{output}");
}

#[tokio::test]
async fn a_statement_with_a_typed_control_character_is_refused() {
    let (cluster, mut terminal) = start_shell_with_table().await;
    for character in ['\u{80}', '\u{85}', '\u{9b}'] {
        terminal.send_keys(&format!("CREATE (:File {{path: 'a{character}b'}});\r")).await;
        terminal.read_until("\x1b[?2004l").await;
        let output = terminal.read_until("> ").await;
        assert!(output.contains("control character"), "{output}");
    }
    assert_eq!(list_paths(&cluster).await, json!([]));
    terminal.send_keys("CREATE (:File {path: 'a\\u0085b'});\r").await;
    terminal.read_until(" ms").await;
    assert_eq!(list_paths(&cluster).await, json!([["a\u{85}b"]]));
}

#[tokio::test]
async fn no_statement_between_begin_and_commit_is_run() {
    for (start, end) in [
        ("begin;", "COMMIT;"),
        (":begin", ":rollback"),
        ("-- comment\rBEGIN;\rROLLBACK TO SAVEPOINT a;", "ROLLBACK;"),
        ("BEGIN\rRETURN 1;\rCOMMIT\rBEGIN\rRETURN 2;", "COMMIT WORK;"),
        ("BEGIN/*comment*/;\rCOMMIT AND CHAIN;", "END;"),
        ("\u{feff}BEGIN;", "COMMIT /* done */;"),
        ("# Adds a file\rBEGIN;", "ROLLBACK;"),
        ("RETURN misspelled; BEGIN;", "ROLLBACK;"),
    ] {
        let (cluster, mut terminal) = start_shell_with_table().await;
        let [first, second] = ["a", "b"].map(|path| format!("CREATE (:File {{path: '{path}'}});"));
        terminal.send_keys(&format!("{start}\r{first}\r{end}\r{second}\r")).await;
        terminal.read_until(" ms").await;
        terminal.synchronize_input().await;
        assert_eq!(list_paths(&cluster).await, json!([["b"]]), "{start}");
    }
}

#[tokio::test]
async fn a_long_line_is_not_truncated_while_a_result_is_printed() {
    for terminal_type in ["xterm", "dumb"] {
        let (cluster, _) = start_shell_with_table().await;
        let mut terminal =
            Terminal::start_shell_in(terminal_type, &cluster.get_url(), "main").await;
        // The result is larger than the buffer of the terminal, so printing it waits for the test.
        terminal.send_keys("UNWIND range(1, 10000) AS n RETURN 'row' + toString(n);\r").await;
        terminal.read_until("row1").await;
        let padding = " ".repeat(4_200);
        let lines = format!(
            "UNWIND ['a', 'b'] AS path WITH path{padding}WHERE path = 'a'\r\
             CREATE (:File {{path: path}});\r"
        );
        terminal.send_keys(&lines).await;
        terminal.read_until("committed").await;
        assert_eq!(list_paths(&cluster).await, json!([["a"]]), "{terminal_type}");
    }
}

#[tokio::test]
async fn a_dumb_terminal_can_erase_and_discard_input() {
    let (cluster, _) = start_shell_with_table().await;
    let mut terminal = Terminal::start_shell_in("dumb", &cluster.get_url(), "main").await;
    terminal.send_keys("CREATE (:File {path: 'a'})\r").await;
    terminal.read_until("... ").await;
    terminal.send_keys("\x03x\x15CREATE (:File {path: 'bé\x7f'});\r").await;
    terminal.read_until("committed").await;
    assert_eq!(list_paths(&cluster).await, json!([["b"]]));
    terminal.read_until("> ").await;
    terminal.send_keys("CREATE (:File {path: 'c typé \x17d'});\r").await;
    terminal.read_until("committed").await;
    assert_eq!(list_paths(&cluster).await, json!([["b"], ["c d"]]));
    terminal.read_until("> ").await;
    terminal.send_keys("CREATE (:File {path: 'e\x12'});\r").await;
    terminal.read_until("control character").await;
}

#[tokio::test]
async fn the_shell_leaves_canonical_mode_again_after_a_suspension() {
    let server = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", server.local_addr().unwrap());
    let mut terminal = Terminal::start_shell(&url, "main").await;
    terminal.send_keys("RETURN 1;\r").await;
    let _connection = server.accept().await.unwrap();
    // A parent shell does this when it suspends and resumes a job.
    let mut mode = tcgetattr(&terminal.keyboard).unwrap();
    mode.local_flags.insert(LocalFlags::ICANON);
    tcsetattr(&terminal.keyboard, SetArg::TCSANOW, &mode).unwrap();
    let process_id = Pid::from_raw(terminal.shell.id().unwrap() as i32).unwrap();
    kill_process(process_id, Signal::CONT).unwrap();
    let deadline = Instant::now() + OUTPUT_TIMEOUT / 3;
    while tcgetattr(&terminal.keyboard).unwrap().local_flags.contains(LocalFlags::ICANON) {
        assert!(Instant::now() < deadline, "the terminal is still in canonical mode");
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
}

#[tokio::test]
async fn an_interrupt_discards_the_line_after_a_suspension_at_the_prompt() {
    let (cluster, mut terminal) = start_shell_with_table().await;
    let mut mode = tcgetattr(&terminal.keyboard).unwrap();
    mode.local_flags.insert(LocalFlags::ICANON | LocalFlags::ISIG);
    tcsetattr(&terminal.keyboard, SetArg::TCSANOW, &mode).unwrap();
    let process_id = Pid::from_raw(terminal.shell.id().unwrap() as i32).unwrap();
    kill_process(process_id, Signal::CONT).unwrap();
    let deadline = Instant::now() + OUTPUT_TIMEOUT;
    while tcgetattr(&terminal.keyboard).unwrap().local_flags.contains(LocalFlags::ICANON) {
        assert!(Instant::now() < deadline, "the terminal is still in canonical mode");
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
    terminal.send_keys("CREATE (:File {path: 'cancelled'});").await;
    terminal.read_until("});").await;
    terminal.send_keys("\x03\r").await;
    terminal.synchronize_input().await;
    assert_eq!(list_paths(&cluster).await, json!([]));
}
