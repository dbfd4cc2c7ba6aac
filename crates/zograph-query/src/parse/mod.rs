//! Query text to syntax tree. `open-cypher` parses queries; schema statements, `EXPLAIN` and
//! `PROFILE` are outside its grammar and are read from its tokens.

mod guard;
mod rewrite;
pub(crate) mod schema;

use open_cypher::ast::{ClauseKind, QueryKind, RegularQuery, SingleQuery, StatementKind};
use open_cypher::{Diagnostic, Span, Token, TokenKind};
pub(crate) use rewrite::Source;

use crate::error::{QueryError, Reason, Result};
use crate::limits::MAX_TEXT_BYTES;

/// Clauses of other dialects, which get a better message than a syntax error.
const UNSUPPORTED_CLAUSES: [&str; 6] = ["FOREACH", "LOAD", "COPY", "USE", "BEGIN", "COMMIT"];

/// What a statement returns.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Mode {
    Rows,
    /// The plan, without running it.
    Explain,
    /// The plan with row counts, after running it.
    Profile,
}

pub(crate) enum Body {
    Query(RegularQuery),
    Schema(schema::SchemaStatement),
}

/// A parsed statement.
pub(crate) struct Syntax {
    pub(crate) mode: Mode,
    pub(crate) body: Body,
    pub(crate) source: Source,
    /// The tokens of `source`, without whitespace and comments.
    pub(crate) tokens: Vec<Token>,
}

impl Syntax {
    pub(crate) fn is_write(&self) -> bool {
        let has_write = match &self.body {
            Body::Schema(_) => true,
            Body::Query(query) => list_branches(query)
                .any(|branch| branch.kind.clauses.iter().any(|clause| is_write(&clause.kind))),
        };
        has_write && self.mode != Mode::Explain
    }
}

/// Lists the operands of a query's `UNION` operators.
pub(crate) fn list_branches(query: &RegularQuery) -> impl Iterator<Item = &SingleQuery> {
    std::iter::once(&query.head).chain(query.unions.iter().map(|union| &union.query))
}

pub(crate) fn is_write(clause: &ClauseKind) -> bool {
    use ClauseKind::{Create, Delete, Merge, Remove, Set};
    matches!(clause, Create(_) | Merge(_) | Delete(_) | Set(_) | Remove(_))
}

pub(crate) fn parse_statement(text: &str) -> Result<Syntax> {
    if text.len() > MAX_TEXT_BYTES {
        let message = format!("the query has {} bytes; the limit is {MAX_TEXT_BYTES}", text.len());
        return Reason::LimitExceeded.fail(message);
    }
    let mut tokens = list_tokens(text)?;
    guard::check_tokens(&tokens)?;
    if let Some(token) = tokens.iter().find(|token| token.kind == TokenKind::Semicolon) {
        return Reason::UnexpectedSyntax.fail_at(token.span, "a request holds one statement");
    }
    let source = Source::new(text, &tokens);
    if source.is_rewritten() {
        tokens = list_tokens(&source.text)?;
    }
    let (mode, body) =
        parse_tokens(&source.text, &tokens).map_err(|error| error.restore_offset(&source))?;
    Ok(Syntax { mode, body, source, tokens })
}

/// Lists the tokens without whitespace, comments and a final semicolon.
fn list_tokens(text: &str) -> Result<Vec<Token>> {
    let lexed = open_cypher::lex(text);
    if let Some(diagnostic) = lexed.diagnostics.first() {
        return Err(convert_diagnostic(diagnostic));
    }
    let mut tokens: Vec<Token> =
        lexed.tokens.into_iter().filter(|token| !token.is_trivia()).collect();
    tokens.pop_if(|token| token.kind == TokenKind::Semicolon);
    Ok(tokens)
}

fn parse_tokens(text: &str, tokens: &[Token]) -> Result<(Mode, Body)> {
    let mode = match tokens.first() {
        Some(token) if is_word(text, token, "EXPLAIN") => Mode::Explain,
        Some(token) if is_word(text, token, "PROFILE") => Mode::Profile,
        _ => Mode::Rows,
    };
    let statement_tokens = &tokens[usize::from(mode != Mode::Rows)..];
    let Some(first_token) = statement_tokens.first() else {
        return Reason::UnexpectedSyntax.fail("the query is empty");
    };
    let body = match schema::parse_schema_statement(text, statement_tokens)? {
        Some(_) if mode != Mode::Rows => {
            return Reason::Unsupported.fail_at(first_token.span, "a schema statement has no plan");
        }
        Some(statement) => Body::Schema(statement),
        None => Body::Query(parse_query(text, first_token.span.start)?),
    };
    Ok((mode, body))
}

/// Parses `text` from byte `start`, with spans that refer to the whole text.
fn parse_query(text: &str, start: usize) -> Result<RegularQuery> {
    let padded = " ".repeat(start) + &text[start..];
    let program = match open_cypher::parse(&padded) {
        Ok(parsed) => parsed.program,
        Err(errors) => {
            let Some(diagnostic) = errors.diagnostics().first() else {
                return Reason::UnexpectedSyntax.fail("the query is not valid");
            };
            let word = diagnostic.primary_span.text(text).unwrap_or_default().to_uppercase();
            if UNSUPPORTED_CLAUSES.contains(&word.as_str()) {
                let message = format!("{word} is not supported");
                return Reason::Unsupported.fail_at(diagnostic.primary_span, message);
            }
            if diagnostic.message.starts_with("unexpected token `label predicate`") {
                let message = "syntax error: unexpected label; after a WHERE inside a node, labels are not supported, so move that WHERE behind the pattern";
                return Reason::UnexpectedSyntax.fail_at(diagnostic.primary_span, message);
            }
            return Err(convert_diagnostic(diagnostic));
        }
    };
    if let Some(statement) = program.statements.into_iter().next()
        && let StatementKind::Query(statement) = statement.kind
        && let QueryKind::Regular(query) = statement.query.kind
    {
        return Ok(query);
    }
    Reason::UnexpectedSyntax.fail_at(Span::empty(start), "expected a query")
}

fn convert_diagnostic(diagnostic: &Diagnostic) -> QueryError {
    // A long list of expected tokens uses the grammar's internal names, so it is omitted.
    let message = match diagnostic.message.split_once("; expected ") {
        Some((cause, expected)) if expected.len() > 60 => cause,
        _ => &diagnostic.message,
    };
    let message: String = message.chars().take(200).collect();
    Reason::UnexpectedSyntax
        .to_error(format!("syntax error: {message}"))
        .with_span(diagnostic.primary_span)
}

fn is_word(text: &str, token: &Token, word: &str) -> bool {
    token.text(text).is_some_and(|token_text| token_text.eq_ignore_ascii_case(word))
}

/// Splits a script at the semicolons outside strings and comments. Returns the terminated
/// statements and the unterminated rest, which is empty if it has only whitespace and comments.
pub fn split_statements(script: &str) -> (Vec<&str>, &str) {
    let mut statements = Vec::new();
    let mut start = None;
    for token in open_cypher::lex(script).tokens.iter().filter(|token| !token.is_trivia()) {
        if token.kind != TokenKind::Semicolon {
            start.get_or_insert(token.span.start);
        } else if let Some(start) = start.take() {
            statements.push(&script[start..token.span.start]);
        }
    }
    (statements, start.map_or("", |start| &script[start..]))
}
