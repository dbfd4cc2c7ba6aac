//! Shows the progress of a load on stderr.

use std::io::{IsTerminal, Write, stderr};
use std::time::Duration;

use indicatif::{HumanBytes, HumanCount, ProgressBar};
use zograph::load::LoadProgress;
use zograph_commit::JobProgress;

const TERMINAL_INTERVAL: Duration = Duration::from_millis(100);
const LOG_INTERVAL: Duration = Duration::from_secs(5);

fn format_progress(JobProgress { phase, completed, total }: JobProgress) -> String {
    let phase = crate::output::escape_controls(&phase);
    let amount = match phase.as_str() {
        _ if completed == 0 => return phase,
        "uploading" | "downloading" | "reading" => HumanBytes(completed).to_string(),
        _ => format!("{} rows", HumanCount(completed)),
    };
    match total.filter(|&total| total > 0) {
        Some(total) => {
            format!("{phase}: {amount} ({}%)", (completed.saturating_mul(100) / total).min(100))
        }
        None => format!("{phase}: {amount}"),
    }
}

/// Runs `load`. A terminal gets a line that is updated, and a log gets a line every few seconds.
pub(super) async fn show_progress<T>(progress: &LoadProgress, load: impl Future<Output = T>) -> T {
    let spinner = stderr().is_terminal().then(ProgressBar::new_spinner);
    let draw_forever = async {
        loop {
            tokio::time::sleep(if spinner.is_some() { TERMINAL_INTERVAL } else { LOG_INTERVAL })
                .await;
            let text = format_progress(progress.get_state());
            match &spinner {
                Some(spinner) => spinner.set_message(text),
                // A closed stderr is no reason to abandon the load.
                None => drop(writeln!(stderr(), "{text}")),
            }
        }
    };
    let result = tokio::select! {
        biased;
        result = load => result,
        never = draw_forever => never,
    };
    spinner.inspect(ProgressBar::finish_and_clear);
    result
}
