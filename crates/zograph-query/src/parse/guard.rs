//! Linear-time checks on tokens that keep the parser's stack depth and running time bounded.

use open_cypher::{Keyword, Token, TokenKind};

use crate::error::{Reason, Result};
use crate::limits::{MAX_NESTING, MAX_PATTERN_NESTING, MAX_SYNTAX_DEPTH, MAX_TOKENS, MAX_UNIONS};

/// The state of one open bracket.
#[derive(Default)]
struct Level {
    /// Operators in the current comma-separated item; each can add one level to the tree.
    operator_count: usize,
    /// The height of the highest bracket in the current item.
    child_height: usize,
    /// The height of the highest finished item.
    height: usize,
    has_relationship: bool,
    /// The deepest nesting of brackets with a relationship in them, below this one.
    pattern_nesting: usize,
}

impl Level {
    fn get_height(&self) -> usize {
        self.height.max(self.operator_count + self.child_height)
    }
}

/// Rejects a statement that is too long or too deeply nested, or has unbalanced brackets.
pub(super) fn check_tokens(tokens: &[Token]) -> Result<()> {
    use TokenKind as Kind;
    let fail = |token: &Token, message: String| Reason::LimitExceeded.fail_at(token.span, message);
    if let Some(token) = tokens.get(MAX_TOKENS) {
        let advice = "pass bulk data as a list parameter and UNWIND it";
        return fail(token, format!("the query has more than {MAX_TOKENS} tokens; {advice}"));
    }
    let mut open_levels: Vec<(Level, &Token, Kind)> = Vec::new();
    let mut level = Level::default();
    let mut union_count = 0;
    for (index, token) in tokens.iter().enumerate() {
        let closer = match token.kind {
            Kind::LeftParen => Some(Kind::RightParen),
            Kind::LeftBracket => Some(Kind::RightBracket),
            Kind::LeftBrace => Some(Kind::RightBrace),
            _ => None,
        };
        if let Some(closer) = closer {
            if open_levels.len() == MAX_NESTING {
                return fail(token, format!("brackets are nested more than {MAX_NESTING} deep"));
            }
            level.operator_count += 1;
            open_levels.push((std::mem::take(&mut level), token, closer));
            continue;
        }
        match token.kind {
            Kind::RightParen | Kind::RightBracket | Kind::RightBrace => {
                let parent = open_levels.pop().filter(|(_, _, closer)| *closer == token.kind);
                let Some((parent, _, _)) = parent else {
                    let message = format!("{} has no matching opening bracket", token.kind);
                    return Reason::UnexpectedSyntax.fail_at(token.span, message);
                };
                let child = std::mem::replace(&mut level, parent);
                level.child_height = level.child_height.max(child.get_height());
                let nesting = child.pattern_nesting + usize::from(child.has_relationship);
                level.pattern_nesting = level.pattern_nesting.max(nesting);
                if nesting > MAX_PATTERN_NESTING {
                    let message =
                        format!("patterns are nested more than {MAX_PATTERN_NESTING} deep");
                    return fail(token, message);
                }
                level.has_relationship |=
                    token.kind == Kind::RightParen && starts_relationship(&tokens[index + 1..]);
            }
            _ if token.kind == Kind::Comma || starts_clause(&tokens[..=index]) => {
                level.height = level.get_height();
                (level.operator_count, level.child_height) = (0, 0);
            }
            Kind::Keyword(Keyword::Union) => union_count += 1,
            Kind::Identifier | Kind::EscapedIdentifier | Kind::Parameter => {}
            kind if kind.is_literal() => {}
            _ => level.operator_count += 1,
        }
        if level.get_height() > MAX_SYNTAX_DEPTH {
            return fail(
                token,
                format!("an expression has more than {MAX_SYNTAX_DEPTH} operators"),
            );
        }
        if union_count > MAX_UNIONS {
            return fail(token, format!("the query has more than {MAX_UNIONS} UNION operators"));
        }
    }
    match open_levels.pop() {
        Some((_, token, _)) => {
            Reason::UnexpectedSyntax.fail_at(token.span, format!("{} is never closed", token.kind))
        }
        None => Ok(()),
    }
}

/// Returns whether the last of `tokens` starts a clause. After an operand, it cannot be a name.
fn starts_clause(tokens: &[Token]) -> bool {
    use Keyword::{Create, Match, Merge, Set, Unwind, With};
    let [.., previous, token] = tokens else { return false };
    let is_operand_end = matches!(previous.kind, TokenKind::RightParen | TokenKind::Identifier)
        || previous.kind.is_literal();
    is_operand_end
        && matches!(token.kind, TokenKind::Keyword(Create | Match | Merge | Set | Unwind | With))
}

fn starts_relationship(tokens: &[Token]) -> bool {
    use TokenKind::{LeftArrow, LeftBracket, Less, Minus, RightArrow};
    let get_kind = |index: usize| tokens.get(index).map(|token| token.kind);
    matches!(
        (get_kind(0), get_kind(1)),
        (Some(Minus | LeftArrow), Some(Minus | RightArrow | LeftBracket))
            | (Some(Less), Some(Minus))
    )
}
