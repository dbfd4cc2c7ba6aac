//! The terminal of the shell. In canonical mode, Linux drops the bytes of a line beyond 4,095, so the
//! shell leaves that mode for as long as it runs.

use std::io::{self, Write};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use nix::sys::termios::{
    LocalFlags, SetArg, SpecialCharacterIndices, Termios, tcgetattr, tcsetattr,
};
use nix::unistd::{getpgrp, tcgetpgrp};
use rustyline::error::ReadlineError;
use tokio::signal::unix::{SignalKind, signal};

/// The values of `TERM` for which the editor relies on canonical mode.
const PLAIN_TERMINALS: [&str; 3] = ["dumb", "cons25", "emacs"];

/// No signal tells a running job that it has returned to the foreground.
const FOREGROUND_POLL_INTERVAL: Duration = Duration::from_millis(20);

/// Stands for a typed control character that the shell can neither apply nor pass on as text. The
/// editor does not report the code point of a C1 character.
pub(super) const SUBSTITUTE: char = '\u{2426}';

/// Restores the earlier mode of stdin when it is dropped.
pub(super) struct ModeGuard(Termios);

impl ModeGuard {
    /// Clears `flags`, and makes a read return as soon as there is a byte.
    pub(super) fn clear_flags(flags: LocalFlags) -> nix::Result<Self> {
        let original = tcgetattr(io::stdin())?;
        set_mode_without(original.clone(), flags)?;
        Ok(Self(original))
    }
}

fn set_mode_without(mut mode: Termios, flags: LocalFlags) -> nix::Result<()> {
    mode.local_flags.remove(flags);
    mode.control_chars[SpecialCharacterIndices::VMIN as usize] = 1;
    mode.control_chars[SpecialCharacterIndices::VTIME as usize] = 0;
    tcsetattr(io::stdin(), SetArg::TCSANOW, &mode)
}

fn is_in_background() -> bool {
    tcgetpgrp(io::stdin()).is_ok_and(|group| group != getpgrp())
}

/// Clears `other_flags` too. Does nothing in the background, where a change of the mode would stop
/// the process.
pub(super) fn leave_canonical_mode(other_flags: LocalFlags) {
    if !is_in_background()
        && let Ok(mode) = tcgetattr(io::stdin())
        && mode.local_flags.contains(LocalFlags::ICANON)
    {
        let _ = set_mode_without(mode, LocalFlags::ICANON | other_flags);
    }
}

/// Returns a task that leaves canonical mode after each `SIGCONT`. The parent shell sets that mode
/// when it suspends this process, and does not restore the earlier one. While `is_editing`, the
/// editor must get Ctrl-C as a key, since a signal would leave the line that it has read.
pub(super) fn watch_resumptions(
    is_editing: Arc<AtomicBool>,
) -> io::Result<impl Future<Output = ()>> {
    let mut resumptions = signal(SignalKind::from_raw(nix::libc::SIGCONT))?;
    Ok(async move {
        while resumptions.recv().await.is_some() {
            while is_in_background() {
                tokio::time::sleep(FOREGROUND_POLL_INTERVAL).await;
            }
            leave_canonical_mode(match is_editing.load(Ordering::Relaxed) {
                true => LocalFlags::ISIG | LocalFlags::IEXTEN | LocalFlags::ECHO,
                false => LocalFlags::empty(),
            });
        }
    })
}

impl Drop for ModeGuard {
    fn drop(&mut self) {
        let _ = tcsetattr(io::stdin(), SetArg::TCSANOW, &self.0);
    }
}

pub(super) fn is_plain_terminal() -> bool {
    std::env::var("TERM").is_ok_and(|name| PLAIN_TERMINALS.contains(&&*name.to_lowercase()))
}

/// Reads a line without escape sequences. It takes Backspace, Ctrl-W, Ctrl-U, Ctrl-C and Ctrl-D.
pub(super) fn read_plain_line(prompt: &str) -> rustyline::Result<String> {
    // As a signal, Ctrl-C would leave the bytes that were read before it.
    let _guard = ModeGuard::clear_flags(LocalFlags::ICANON | LocalFlags::ISIG)?;
    write!(io::stdout(), "{prompt}")?;
    io::stdout().flush()?;
    let (mut line, mut byte) = (Vec::new(), [0]);
    while nix::unistd::read(io::stdin(), &mut byte)? > 0 {
        match byte[0] {
            b'\n' | b'\r' => return Ok(String::from_utf8(line).map_err(io::Error::other)?),
            0x03 => return Err(ReadlineError::Interrupted),
            0x04 if line.is_empty() => break,
            0x04 => {}
            // The bytes of a character after its first have this form.
            0x08 | 0x7f => while line.pop().is_some_and(|byte: u8| byte & 0xc0 == 0x80) {},
            0x15 => line.clear(),
            0x17 => {
                let is_word = |it: &u8| it.is_ascii_alphanumeric() || *it == b'_' || !it.is_ascii();
                while line.pop_if(|it| !is_word(it)).is_some() {}
                while line.pop_if(|it| is_word(it)).is_some() {}
            }
            // Ctrl-R, Ctrl-V, Ctrl-Z and Ctrl-\ are commands of a terminal, and no text.
            0x12 | 0x16 | 0x1a | 0x1c => line.extend(SUBSTITUTE.to_string().bytes()),
            byte => line.push(byte),
        }
    }
    Err(ReadlineError::Eof)
}
