//! Insertions into the query text that avoid two misreadings by the parser.
//!
//! - In `EXISTS { (:Label) }`, it takes the label for a predicate unless `MATCH` precedes it.
//! - It reads `a<-1` as an arrow.

use open_cypher::{Keyword, Token, TokenKind};

/// The text that is parsed, to which all spans refer, and its relation to the user's text.
pub(crate) struct Source {
    pub(crate) text: String,
    /// The offset in `text` and the length of each insertion, ascending.
    insertions: Vec<(usize, usize)>,
}

fn find_insertion(
    previous: Option<&Token>,
    token: &Token,
    following: &[Token],
) -> Option<(usize, &'static str)> {
    use TokenKind::{Equal, LeftArrow, LeftBrace, LeftBracket, LeftParen, Minus, RightArrow};
    let get_kind = |position: usize| following.get(position).map(|token| token.kind);
    let follows_subquery_keyword = previous.is_some_and(|previous| {
        matches!(
            previous.kind,
            TokenKind::Keyword(Keyword::Exists | Keyword::Count | Keyword::Collect)
        )
    });
    match token.kind {
        LeftBrace
            if follows_subquery_keyword
                && (get_kind(0) == Some(LeftParen) || get_kind(1) == Some(Equal)) =>
        {
            Some((token.span.end, "MATCH "))
        }
        LeftArrow if !matches!(get_kind(0), Some(LeftBracket | Minus | RightArrow)) => {
            Some((token.span.start + 1, " "))
        }
        _ => None,
    }
}

impl Source {
    /// `tokens` are those of `original`, without whitespace and comments.
    pub(super) fn new(original: &str, tokens: &[Token]) -> Self {
        let mut source =
            Self { text: String::with_capacity(original.len()), insertions: Vec::new() };
        let mut copied_length = 0;
        for (position, token) in tokens.iter().enumerate() {
            if let Some((offset, inserted)) =
                find_insertion(tokens[..position].last(), token, &tokens[position + 1..])
            {
                source.text += &original[std::mem::replace(&mut copied_length, offset)..offset];
                source.insertions.push((source.text.len(), inserted.len()));
                source.text += inserted;
            }
        }
        source.text += &original[copied_length..];
        source
    }

    pub(super) fn is_rewritten(&self) -> bool {
        !self.insertions.is_empty()
    }

    /// Converts an offset in `text` to one in the user's text.
    pub(crate) fn restore_offset(&self, offset: usize) -> usize {
        offset
            - self
                .insertions
                .iter()
                .map(|&(start, length)| offset.saturating_sub(start).min(length))
                .sum::<usize>()
    }
}
