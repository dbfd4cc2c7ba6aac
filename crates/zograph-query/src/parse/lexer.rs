//! Query text to tokens. There are no keyword tokens: what a word means depends on its position.

use logos::{FilterResult, Lexer, Logos};

use super::ast::Span;
use crate::error::{Reason, Result};
use crate::limits::{MAX_NESTING, MAX_TOKENS};

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(crate) enum LexError {
    #[default]
    InvalidCharacter,
    UnterminatedQuote,
    UnterminatedComment,
}

#[derive(Logos, Clone, Copy, Debug, PartialEq, Eq)]
#[logos(error = LexError)]
#[logos(skip r"\p{White_Space}+")]
#[logos(skip(r"//[^\r\n]*", allow_greedy = true))]
pub(crate) enum TokenKind {
    #[regex(r"[_\p{XID_Start}][_\p{XID_Continue}]*")]
    Word,
    #[token("`", consume_quoted)]
    QuotedName,
    #[regex(r#"['"]"#, consume_quoted)]
    String,
    #[regex(r"\$[_\p{XID_Continue}]+")]
    #[token("$`", consume_quoted)]
    Parameter,
    #[regex(r"[0-9](_?[0-9])*|0[xX](_?[0-9A-Fa-f])+|0[oO](_?[0-7])+")]
    Integer,
    #[regex(r"([0-9](_?[0-9])*)?\.[0-9](_?[0-9])*([eE][+-]?[0-9](_?[0-9])*)?[fFdD]?")]
    #[regex(r"[0-9](_?[0-9])*[eE][+-]?[0-9](_?[0-9])*[fFdD]?")]
    Float,
    /// An arrow is several symbols, because `a<-1` is a comparison.
    #[regex(r"\|\||::|\.\.|<=|>=|<>|!=|\+=|=~|[-()\[\]{},.:;|&?+*/%^!=<>]")]
    #[token("/*", skip_block_comment)]
    Symbol,
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct Token {
    pub(crate) kind: TokenKind,
    pub(crate) span: Span,
    /// The index of the closing bracket of an opening bracket, and otherwise the token's own.
    pub(super) end_index: usize,
}

/// Consumes the text up to the closing quote, which equals the last character consumed so far.
fn consume_quoted(lexer: &mut Lexer<'_, TokenKind>) -> Result<(), LexError> {
    let (quote, remainder) = (lexer.slice().bytes().last(), lexer.remainder().as_bytes());
    let mut offset = 0;
    while let Some(&byte) = remainder.get(offset) {
        let is_quote = Some(byte) == quote;
        if is_quote && remainder.get(offset + 1) != Some(&byte) {
            lexer.bump(offset + 1);
            return Ok(());
        }
        offset += if is_quote || byte == b'\\' { 2 } else { 1 };
    }
    lexer.bump(remainder.len());
    Err(LexError::UnterminatedQuote)
}

fn skip_block_comment(lexer: &mut Lexer<'_, TokenKind>) -> FilterResult<(), LexError> {
    let remainder = lexer.remainder().as_bytes();
    let (mut offset, mut depth) = (0, 1);
    while let Some(pair) = remainder.get(offset..offset + 2) {
        match pair {
            b"/*" => (offset, depth) = (offset + 2, depth + 1),
            b"*/" => (offset, depth) = (offset + 2, depth - 1),
            _ => offset += 1,
        }
        if depth == 0 {
            lexer.bump(offset);
            return FilterResult::Skip;
        }
    }
    lexer.bump(remainder.len());
    FilterResult::Error(LexError::UnterminatedComment)
}

/// Lists the tokens of one statement, without a final semicolon, and matches its brackets.
pub(super) fn list_tokens(text: &str) -> Result<Vec<Token>> {
    let mut tokens = Vec::<Token>::new();
    let mut open_brackets = Vec::new();
    let mut lexer = TokenKind::lexer(text).spanned().peekable();
    while let Some((kind, range)) = lexer.next() {
        let (span, index) = (Span { start: range.start, end: range.end }, tokens.len());
        let reject = |message: &str| Reason::UnexpectedSyntax.to_error(message).with_span(span);
        let kind = kind.map_err(|error| match error {
            LexError::InvalidCharacter => reject("syntax error: invalid character"),
            LexError::UnterminatedQuote => reject("syntax error: the quote is never closed"),
            LexError::UnterminatedComment => reject("syntax error: the comment is never closed"),
        })?;
        match &text[range] {
            ";" if lexer.peek().is_none() => break,
            ";" => return Err(reject("a request holds one statement")),
            _ if index == MAX_TOKENS => {
                let advice = "pass bulk data as a list parameter and UNWIND it";
                let message = format!("the query has more than {MAX_TOKENS} tokens; {advice}");
                return Reason::LimitExceeded.fail_at(span, message);
            }
            "(" | "[" | "{" if open_brackets.len() == MAX_NESTING => {
                let message = format!("brackets are nested more than {MAX_NESTING} deep");
                return Reason::LimitExceeded.fail_at(span, message);
            }
            "(" => open_brackets.push((index, ")")),
            "[" => open_brackets.push((index, "]")),
            "{" => open_brackets.push((index, "}")),
            closing @ (")" | "]" | "}") => match open_brackets.pop() {
                Some((opening, expected)) if expected == closing => {
                    tokens[opening].end_index = index
                }
                _ => return Err(reject(&format!("`{closing}` has no matching opening bracket"))),
            },
            _ => {}
        }
        tokens.push(Token { kind, span, end_index: index });
    }
    let Some((opening, _)) = open_brackets.pop() else { return Ok(tokens) };
    let span = tokens[opening].span;
    Reason::UnexpectedSyntax.fail_at(span, format!("`{}` is never closed", span.get_text(text)))
}

/// Returns the contents of a quoted token, or the offset of an invalid escape sequence.
pub(super) fn unquote_text(token: &str) -> Result<String, usize> {
    let (quote, mut remainder) = (char::from(token.as_bytes()[0]), &token[1..token.len() - 1]);
    let mut contents = String::with_capacity(remainder.len());
    while let Some(offset) = remainder.find([quote, '\\']) {
        contents += &remainder[..offset];
        remainder = &remainder[offset..];
        let (character, length) =
            decode_escape(remainder).ok_or(token.len() - 1 - remainder.len())?;
        contents.push(character);
        remainder = &remainder[length..];
    }
    Ok(contents + remainder)
}

/// Returns the character and the length of the escape sequence or doubled quote that starts `text`.
fn decode_escape(text: &str) -> Option<(char, usize)> {
    let parse_code = |start: usize, length: usize| {
        let digits = text.get(start..start + length).filter(|digits| !digits.starts_with('+'))?;
        u32::from_str_radix(digits, 16).ok()
    };
    let character = match text.as_bytes().get(1)? {
        byte @ (b'\\' | b'\'' | b'"' | b'`') => char::from(*byte),
        b't' => '\t',
        b'b' => '\u{8}',
        b'n' => '\n',
        b'r' => '\r',
        b'f' => '\u{c}',
        // GQL reads six digits, and openCypher 9 eight.
        b'U' if parse_code(2, 8).and_then(char::from_u32).is_some() => return None,
        b'U' => return Some((char::from_u32(parse_code(2, 6)?)?, 8)),
        b'u' => {
            let second = parse_code(8, 4).filter(|_| text.get(6..8) == Some("\\u"));
            let units = [parse_code(2, 4)?].into_iter().chain(second).map(|unit| unit as u16);
            let character = char::decode_utf16(units).next()?.ok()?;
            return Some((character, 6 * character.len_utf16()));
        }
        _ => return None,
    };
    Some((character, 2))
}

/// Splits a script at the semicolons outside strings and comments. Returns the terminated
/// statements and the unterminated rest, which is empty if it has only whitespace and comments.
pub fn split_statements(script: &str) -> (Vec<&str>, &str) {
    let mut statements = Vec::new();
    let mut start = None;
    for (_, range) in TokenKind::lexer(script).spanned() {
        if &script[range.clone()] != ";" {
            start.get_or_insert(range.start);
        } else if let Some(start) = start.take() {
            statements.push(&script[start..range.start]);
        }
    }
    (statements, start.map_or("", |start| &script[start..]))
}
