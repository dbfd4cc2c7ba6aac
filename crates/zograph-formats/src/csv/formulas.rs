//! Keeps text from being evaluated by a spreadsheet.
//!
//! An apostrophe before a formula is the usual escape, but a reader cannot tell it from data such
//! as the literal `'-'`. So the default escape also has a suffix, which a spreadsheet does not show.

const ESCAPE_SUFFIX: &str = " \t";
const FORMULA_PREFIXES: [char; 6] = ['=', '+', '-', '@', '\t', '\r'];

/// Returns whether a spreadsheet would evaluate `text`. Some remove leading white space first.
fn is_formula(text: &str) -> bool {
    text.starts_with(FORMULA_PREFIXES) || text.trim_start().starts_with(FORMULA_PREFIXES)
}

fn strip_escape(text: &str) -> Option<&str> {
    text.strip_prefix('\'')?.strip_suffix(ESCAPE_SUFFIX)
}

/// Text that only looks escaped is escaped too, so that removing an escape is unambiguous.
fn needs_escape(text: &str) -> bool {
    std::iter::successors(Some(text), |text| strip_escape(text)).any(is_formula)
}

fn needs_apostrophe(text: &str) -> bool {
    text.trim_start_matches('\'').starts_with(FORMULA_PREFIXES)
}

/// The treatment of formulas in one file.
#[derive(Clone, Copy)]
pub(crate) struct FormulaEscape {
    /// The escape is only the apostrophe.
    pub(crate) escape_formulas: bool,
    /// The escape with a suffix is not used. With `escape_formulas`, that is the form of 0.1.0.
    pub(crate) exact_text: bool,
}

impl FormulaEscape {
    /// Returns the prefix and the suffix that `text` needs, if any.
    pub(super) fn select_affixes(self, text: &str) -> Option<[&'static str; 2]> {
        if self.exact_text {
            (self.escape_formulas && needs_apostrophe(text)).then_some(["'", ""])
        } else if self.escape_formulas && needs_apostrophe(text) && !text.ends_with(ESCAPE_SUFFIX) {
            Some(["'", ""])
        } else if needs_escape(text) || (self.escape_formulas && needs_apostrophe(text)) {
            Some(["'", ESCAPE_SUFFIX])
        } else {
            None
        }
    }

    /// Reverses [`Self::select_affixes`].
    pub(super) fn unescape_text(self, text: &str) -> &str {
        let Some(unprefixed) = text.strip_prefix('\'') else { return text };
        match unprefixed.strip_suffix(ESCAPE_SUFFIX).filter(|_| !self.exact_text) {
            Some(content) if self.select_affixes(content).is_some() => content,
            _ if self.escape_formulas && needs_apostrophe(unprefixed) => unprefixed,
            _ => text,
        }
    }
}
