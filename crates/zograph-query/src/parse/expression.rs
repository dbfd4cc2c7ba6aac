//! Operators, by precedence climbing.

use super::Parser;
use super::ast::{BinaryOperator, Expr, ExprKind, MapProjectionItem, UnaryOperator};
use super::lexer::TokenKind;
use crate::error::Result;

/// From the weakest binding to the strongest. Binary operators are left-associative.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Precedence {
    Lowest,
    Or,
    Xor,
    And,
    Not,
    Comparison,
    Predicate,
    Concatenation,
    Sum,
    Product,
    Power,
}

#[derive(Clone, Copy)]
enum Infix {
    /// `AND` (true) or `OR`.
    Connective(bool),
    Binary(BinaryOperator),
    /// `IS NOT NULL` (true) or `IS NULL`.
    IsNull(bool),
    TypeTest,
    Labels,
}

/// An operator precedes those whose words are a prefix of its own.
const INFIX_OPERATORS: [(&str, Precedence, Infix); 29] = {
    use BinaryOperator::*;
    use Infix::{Binary, Connective, IsNull, Labels, TypeTest};
    [
        ("OR", Precedence::Or, Connective(false)),
        ("XOR", Precedence::Xor, Binary(Xor)),
        ("AND", Precedence::And, Connective(true)),
        ("=", Precedence::Comparison, Binary(Equal)),
        ("<>", Precedence::Comparison, Binary(NotEqual)),
        ("!=", Precedence::Comparison, Binary(NotEqual)),
        ("<", Precedence::Comparison, Binary(Less)),
        ("<=", Precedence::Comparison, Binary(LessEqual)),
        (">", Precedence::Comparison, Binary(Greater)),
        (">=", Precedence::Comparison, Binary(GreaterEqual)),
        ("=~", Precedence::Predicate, Binary(RegexMatch)),
        ("IN", Precedence::Predicate, Binary(In)),
        ("STARTS WITH", Precedence::Predicate, Binary(StartsWith)),
        ("ENDS WITH", Precedence::Predicate, Binary(EndsWith)),
        ("CONTAINS", Precedence::Predicate, Binary(Contains)),
        ("IS NULL", Precedence::Predicate, IsNull(false)),
        ("IS NOT NULL", Precedence::Predicate, IsNull(true)),
        ("IS NOT", Precedence::Predicate, TypeTest),
        ("IS ::", Precedence::Predicate, TypeTest),
        ("::", Precedence::Predicate, TypeTest),
        ("IS", Precedence::Predicate, Labels),
        (":", Precedence::Predicate, Labels),
        ("||", Precedence::Concatenation, Binary(Concat)),
        ("+", Precedence::Sum, Binary(Add)),
        ("-", Precedence::Sum, Binary(Subtract)),
        ("*", Precedence::Product, Binary(Multiply)),
        ("/", Precedence::Product, Binary(Divide)),
        ("%", Precedence::Product, Binary(Remainder)),
        ("^", Precedence::Power, Binary(Power)),
    ]
};

/// The words that can follow an expression, other than the operators.
const WORDS_AFTER_EXPRESSION: [&str; 18] = [
    "AS", "ORDER BY", "SKIP", "OFFSET", "LIMIT", "WHERE", "UNION", "MATCH", "OPTIONAL", "UNWIND",
    "WITH", "RETURN", "CALL", "CREATE", "MERGE", "SET", "REMOVE", "DELETE",
];

impl Parser<'_> {
    pub(super) fn parse_expression(&mut self) -> Result<Expr> {
        self.parse_above(Precedence::Lowest)
    }

    pub(super) fn parse_boxed(&mut self) -> Result<Box<Expr>> {
        self.parse_expression().map(Box::new)
    }

    /// Returns whether an expression can start at the token `index`. It cannot at `AS name`.
    pub(super) fn is_expression_start(&self, index: usize) -> bool {
        match self.get_kind(index) {
            Some(TokenKind::Symbol) => self.has_any(index, &["(", "[", "{", "+", "-"]),
            Some(TokenKind::Word) if self.has_words(index, "AS") => {
                !self.is_name(index + 1) || self.has_words(index + 1, "AS")
            }
            kind => kind.is_some(),
        }
    }

    /// Consumes `DISTINCT` or `ALL`, unless the word is a variable or the function `all`. Returns
    /// whether it was `DISTINCT`.
    pub(super) fn parse_set_quantifier(&mut self) -> bool {
        let next = self.index + 1;
        let is_distinct = self.starts_with("DISTINCT")
            && (self.is_expression_start(next) || self.has_words(next, "*"));
        let is_all = self.starts_with("ALL")
            && match self.get_text(next) {
                "(" => !self.has_words(next + 2, "IN"),
                "*" => !self.is_expression_start(next + 1) || self.is_expression_end(next + 1),
                "[" | "{" => false,
                _ => self.is_expression_start(next) && !self.is_expression_end(next),
            };
        self.index += usize::from(is_distinct || is_all);
        is_distinct
    }

    /// Returns whether the token `index` can follow a complete operand.
    fn is_expression_end(&self, index: usize) -> bool {
        self.has_any(index, &WORDS_AFTER_EXPRESSION) || self.find_infix(index).is_some()
    }

    fn find_infix(&self, index: usize) -> Option<(&'static str, Precedence, Infix)> {
        let first_byte = self.get_text(index).bytes().next()?.to_ascii_uppercase();
        let mut operators = INFIX_OPERATORS.iter().copied();
        operators
            .find(|(words, ..)| words.as_bytes()[0] == first_byte && self.has_words(index, words))
    }

    /// Parses an expression whose operators bind more strongly than `bound`.
    fn parse_above(&mut self, bound: Precedence) -> Result<Expr> {
        self.parse_nested(|parser| {
            let (start, mut left) = (parser.index, parser.parse_prefix()?);
            while let Some(operator) = parser.find_infix(parser.index).filter(|it| it.1 > bound) {
                let kind = parser.parse_infix(left, operator)?;
                left = parser.create_node(start, kind)?;
            }
            Ok(left)
        })
    }

    fn parse_infix(
        &mut self,
        left: Expr,
        (words, precedence, infix): (&str, Precedence, Infix),
    ) -> Result<ExprKind> {
        Ok(match infix {
            Infix::Connective(is_conjunction) => {
                let mut operands = vec![left];
                while self.accept_words(words) {
                    operands.push(self.parse_above(precedence)?);
                }
                ExprKind::Connective { is_conjunction, operands }
            }
            Infix::Binary(_) if precedence == Precedence::Comparison => {
                let (mut operators, mut operands) = (Vec::new(), vec![left]);
                while let Some((_, Precedence::Comparison, Infix::Binary(operator))) =
                    self.find_infix(self.index)
                {
                    self.index += 1;
                    operators.push(operator);
                    operands.push(self.parse_above(precedence)?);
                }
                ExprKind::Comparison { operators, operands }
            }
            Infix::Binary(operator) => {
                self.expect_words(words)?;
                ExprKind::Binary(operator, Box::new([left, self.parse_above(precedence)?]))
            }
            Infix::IsNull(is_negated) => {
                self.expect_words(words)?;
                ExprKind::IsNull { subject: Box::new(left), is_negated }
            }
            Infix::TypeTest => return self.reject_unsupported("this IS predicate"),
            Infix::Labels => match self.parse_optional_labels()? {
                Some(labels) => ExprKind::HasLabels(Box::new(left), Box::new(labels)),
                None => return self.reject_token("a label"),
            },
        })
    }

    fn parse_prefix(&mut self) -> Result<Expr> {
        let start = self.index;
        let (operator, bound) = match self.get_text(start) {
            "-" if self.is_number(start + 1) => return self.parse_postfix(),
            "-" => (UnaryOperator::Minus, Precedence::Power),
            "+" => (UnaryOperator::Plus, Precedence::Power),
            _ if self.starts_with("NOT") && self.is_expression_start(start + 1) => {
                (UnaryOperator::Not, Precedence::Not)
            }
            _ => return self.parse_postfix(),
        };
        self.index += 1;
        let operand = Box::new(self.parse_above(bound)?);
        self.create_node(start, ExprKind::Unary(operator, operand))
    }

    /// Parses an operand with its properties, subscripts and map projections.
    pub(super) fn parse_postfix(&mut self) -> Result<Expr> {
        let (start, mut subject) = (self.index, self.parse_operand()?);
        while let suffix @ ("." | "[" | "{") = self.get_text(self.index) {
            self.index += 1;
            let kind = match suffix {
                "." => ExprKind::Property(Box::new(subject), self.parse_spanned_name()?),
                "[" => self.parse_subscript(subject)?,
                _ => ExprKind::MapProjection {
                    subject: Box::new(subject),
                    items: self.parse_until("}", Self::parse_map_projection_item)?,
                },
            };
            subject = self.create_node(start, kind)?;
        }
        Ok(subject)
    }

    fn parse_subscript(&mut self, subject: Expr) -> Result<ExprKind> {
        let lower = (!self.starts_with("..")).then(|| self.parse_boxed()).transpose()?;
        let kind = match (lower, self.accept_words("..")) {
            (Some(index), false) => ExprKind::Index(Box::new([subject, *index])),
            (lower, _) => {
                let upper = (!self.starts_with("]")).then(|| self.parse_boxed()).transpose()?;
                ExprKind::Slice { list: Box::new(subject), bounds: [lower, upper] }
            }
        };
        self.expect_words("]")?;
        Ok(kind)
    }

    fn parse_map_projection_item(&mut self) -> Result<MapProjectionItem> {
        if self.accept_words(". *") {
            return Ok(MapProjectionItem::AllProperties);
        }
        if self.accept_words(".") {
            return self.parse_spanned_name().map(MapProjectionItem::Property);
        }
        let name = self.parse_spanned_name()?;
        Ok(match self.parse_after(":", Self::parse_expression)? {
            Some(value) => MapProjectionItem::Entry(name, value),
            None => MapProjectionItem::Variable(name),
        })
    }
}
