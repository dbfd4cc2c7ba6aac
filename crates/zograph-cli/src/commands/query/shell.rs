//! The interactive shell.

use std::path::PathBuf;
use std::time::Instant;

use anyhow::{Context, Result, bail};
use rustyline::error::ReadlineError;
use rustyline::{Config, DefaultEditor};
use zograph::query::{QueryRequest, split_statements};

use super::{parse_parameter, run_statement};
use crate::client::Client;
use crate::output::{Output, escape_controls, print_line};

const HISTORY_LENGTH: usize = 1_000;
const HELP: &str =
    "End a statement with `;`. Ctrl-C discards the input or stops waiting; Ctrl-D exits.
  :branch NAME          use this branch
  :version [NUMBER]     read this version; with no number, the latest
  :tag NAME             read the version with this tag
  :parameter NAME=VALUE set $NAME to a JSON value or a string; NAME:TYPE=VALUE gives a type
  :tables               list the tables
  :json, :table         choose the output format
  :help, :quit";

/// Returns `$ZOGRAPH_HISTORY`, or `~/.zograph_history`. An empty variable turns the history off.
fn get_history_path() -> Option<PathBuf> {
    match std::env::var_os("ZOGRAPH_HISTORY") {
        Some(path) => (!path.is_empty()).then(|| path.into()),
        None => Some(std::env::home_dir()?.join(".zograph_history")),
    }
}

struct Shell<'a> {
    template: QueryRequest,
    client: &'a Client,
    output: Output,
}

pub(super) async fn run_shell(
    template: QueryRequest,
    client: &Client,
    output: Output,
) -> Result<()> {
    let mut editor =
        DefaultEditor::with_config(Config::builder().max_history_size(HISTORY_LENGTH)?.build())?;
    let history_path = get_history_path();
    // The file does not exist at the first start, and the shell works without it.
    let _ = history_path.as_ref().map(|path| editor.load_history(path));
    print_line("zograph shell. End a statement with `;`. Type :help for commands.")?;
    let (mut shell, mut input) = (Shell { template, client, output }, String::new());
    loop {
        let prompt = if input.is_empty() { shell.format_prompt() } else { "... ".to_owned() };
        // An embedded committer keeps running while the terminal is read.
        let line;
        (editor, line) = tokio::task::spawn_blocking(move || {
            let line = editor.readline(&prompt);
            (editor, line)
        })
        .await?;
        match line {
            Ok(line) => input += &(line + "\n"),
            Err(ReadlineError::Interrupted) => input.clear(),
            Err(ReadlineError::Eof) => return Ok(()),
            Err(error) => return Err(error.into()),
        }
        let (is_command, (statements, remainder)) =
            (input.trim_start().starts_with(':'), split_statements(&input));
        if !is_command && !remainder.is_empty() {
            continue;
        }
        if editor.add_history_entry(input.trim())? {
            let _ = history_path.as_ref().map(|path| editor.append_history(path));
        }
        let result = match input.trim().trim_end_matches(';') {
            ":quit" | ":exit" => return Ok(()),
            command if is_command => shell.run_command(command).await,
            _ => shell.run_statements(&statements).await,
        };
        if let Err(error) = result {
            format!("error: {error:#}")
                .lines()
                .for_each(|line| eprintln!("{}", escape_controls(line)));
        }
        input.clear();
    }
}

impl Shell<'_> {
    fn format_prompt(&self) -> String {
        let position = self
            .template
            .tag
            .clone()
            .or(self.template.time.clone())
            .or(self.template.version.map(|version| version.to_string()));
        escape_controls(&format!(
            "{}{}> ",
            self.template.branch,
            position.map(|position| format!("@{position}")).unwrap_or_default()
        ))
    }

    async fn run_statements(&self, statements: &[&str]) -> Result<()> {
        for statement in statements {
            let write_id = zograph::generate_write_id(&zograph::Runtime::system());
            let template =
                QueryRequest { write_id: Some(write_id.clone()), ..self.template.clone() };
            let start_time = Instant::now();
            tokio::select! {
                result = run_statement(statement, &template, self.client, self.output) => result?,
                _ = tokio::signal::ctrl_c() => bail!("interrupted; if the statement writes, `zograph status {write_id}` decides it"),
            }
            eprintln!("{:.1} ms", start_time.elapsed().as_secs_f64() * 1e3);
        }
        Ok(())
    }

    async fn run_command(&mut self, command: &str) -> Result<()> {
        let template = &mut self.template;
        match command
            .split_once(' ')
            .map_or((command, ""), |(name, argument)| (name, argument.trim()))
        {
            (":help", _) => print_line(HELP)?,
            (":tables", "") => self.run_statements(&["CALL show_tables()"]).await?,
            (name @ (":json" | ":table"), "") => self.output.is_json = name == ":json",
            (":version", "") => (template.version, template.tag) = (None, None),
            (":version", number) => {
                (template.version, template.tag) =
                    (Some(number.parse().context("expected a version number")?), None)
            }
            (":tag", tag) if !tag.is_empty() => {
                (template.version, template.tag) = (None, Some(tag.to_owned()))
            }
            (":branch", branch) if !branch.is_empty() => {
                (template.branch, template.version, template.tag) = (branch.to_owned(), None, None)
            }
            (":parameter" | ":param", assignment) => {
                let (name, value) = parse_parameter(assignment)?;
                *template = std::mem::take(template).with_parameter(&name, value);
            }
            _ => bail!("unknown command or missing argument; :help lists the commands"),
        }
        if [":version", ":tag", ":branch"].iter().any(|name| command.starts_with(name)) {
            self.template.time = None;
        }
        Ok(())
    }
}
