//! The operands of operators: literals, variables, calls, `CASE`, patterns and subqueries.

use super::Parser;
use super::ast::{Case, Expr, ExprKind, FunctionCall, SubqueryKind};
use super::lexer::TokenKind;
use crate::error::{Reason, Result};
use crate::value::Value;

const SUBQUERY_KEYWORDS: [(&str, SubqueryKind); 3] = [
    ("EXISTS {", SubqueryKind::Exists),
    ("COUNT {", SubqueryKind::Count),
    ("COLLECT {", SubqueryKind::Collect),
];

/// Returns the float that `name` stands for where no variable has that name.
pub(crate) fn find_named_float(name: &str) -> Option<Value> {
    let is_named = ["NaN", "Inf", "Infinity"].iter().any(|it| it.eq_ignore_ascii_case(name));
    is_named.then(|| name.parse().ok().map(Value::Float))?
}

impl Parser<'_> {
    pub(super) fn is_number(&self, index: usize) -> bool {
        matches!(self.get_kind(index), Some(TokenKind::Integer | TokenKind::Float))
    }

    pub(super) fn parse_operand(&mut self) -> Result<Expr> {
        let start = self.index;
        let kind = match (self.get_kind(start), self.get_text(start)) {
            (Some(TokenKind::Word | TokenKind::QuotedName), _) => self.parse_named_operand(),
            (Some(TokenKind::Parameter), _) => self.take_contents(1).map(|name| {
                self.parameter_names.insert(name.clone());
                ExprKind::Parameter(name)
            }),
            (Some(TokenKind::String), _) => {
                self.take_contents(0).map(|text| ExprKind::Literal(text.as_str().into()))
            }
            _ if self.is_number(start) => self.parse_number("").map(ExprKind::Literal),
            (_, "-") if self.is_number(start + 1) => {
                self.index += 1;
                self.parse_number("-").map(ExprKind::Literal)
            }
            (_, "(") => self.parse_parenthesized(),
            (_, "[") => self.parse_list_or_comprehension(),
            (_, "{") => self.parse_map(),
            _ => self.reject_token("an expression"),
        }?;
        self.create_node(start, kind)
    }

    /// The `sign` is part of the literal, since -2^63 has no positive counterpart.
    pub(super) fn parse_number(&mut self, sign: &str) -> Result<Value> {
        let (span, kind) = (self.get_span(), self.get_kind(self.index));
        let text = self.take_contents(0)?.replace('_', "");
        if kind == Some(TokenKind::Float) {
            return match format!("{sign}{}", text.trim_end_matches(char::is_alphabetic)).parse() {
                Ok(number) if f64::is_finite(number) => Ok(Value::Float(number)),
                _ => Reason::FloatingPointOverflow
                    .fail_at(span, "the number is too large for a float"),
            };
        }
        let (radix, digits) = match text.get(..2) {
            Some("0x" | "0X") => (16, &text[2..]),
            Some("0o" | "0O") => (8, &text[2..]),
            _ => (10, &text[..]),
        };
        let integer = i64::from_str_radix(&format!("{sign}{digits}"), radix).map(Value::Integer);
        integer.or_else(|_| {
            Reason::IntegerOverflow.fail_at(span, "the integer does not fit in 64 bits")
        })
    }

    fn parse_parenthesized(&mut self) -> Result<ExprKind> {
        if self.is_pattern(self.index) {
            return Ok(ExprKind::Pattern(Box::new(self.parse_path()?)));
        }
        self.index += 1;
        let inner = self.parse_boxed()?;
        self.expect_words(")")?;
        Ok(ExprKind::Parenthesized(inner))
    }

    fn parse_map(&mut self) -> Result<ExprKind> {
        self.index += 1;
        let entries = self.parse_until("}", |parser| {
            let key = parser.parse_spanned_name()?;
            parser.expect_words(":")?;
            Ok((key, parser.parse_expression()?))
        });
        entries.map(ExprKind::Map)
    }

    fn parse_named_operand(&mut self) -> Result<ExprKind> {
        let start = self.index;
        let constants = [("NULL", None), ("TRUE", Some(true)), ("FALSE", Some(false))];
        if let Some(truth) = self.accept_any(&constants) {
            return Ok(ExprKind::Literal(truth.into()));
        }
        if self.starts_with("CASE") && self.is_expression_start(start + 1) {
            return self.parse_case();
        }
        // A variable named `count` can have a map projection.
        if self.has_words(start + 1, "{")
            && !self.has_any(start + 2, &[".", "}"])
            && !(self.is_name(start + 2) && self.has_any(start + 3, &[":", ",", "}"]))
            && let Some(kind) = self.accept_any(&SUBQUERY_KEYWORDS)
        {
            let query = self.parse_query(true)?;
            self.expect_words("}")?;
            return Ok(ExprKind::Subquery(kind, query));
        }
        let mut name_end = start + 1;
        while self.has_words(name_end, ".") && self.is_name(name_end + 1) {
            name_end += 2;
        }
        if !self.has_words(name_end, "(") {
            return self.parse_spanned_name().map(ExprKind::Variable);
        }
        self.parse_loop_function()?.map_or_else(|| self.parse_function_call(), Ok)
    }

    fn parse_function_call(&mut self) -> Result<ExprKind> {
        let name = self.parse_separated(".", Self::parse_name)?.join(".");
        let has_wildcard = name.eq_ignore_ascii_case("count") && self.starts_with("( * )");
        self.index += 1 + usize::from(has_wildcard);
        let is_distinct = self.parse_set_quantifier();
        let arguments = self.parse_until(")", Self::parse_expression)?;
        Ok(ExprKind::Call(FunctionCall { name, is_distinct, has_wildcard, arguments }))
    }

    fn parse_case(&mut self) -> Result<ExprKind> {
        self.index += 1;
        let has_subject = !self.starts_with("WHEN") || !self.is_expression_start(self.index + 1);
        let subject = has_subject.then(|| self.parse_expression()).transpose()?;
        self.expect_words("WHEN")?;
        let alternatives = self.parse_separated("WHEN", |parser| {
            let values = parser.parse_separated(",", Self::parse_expression)?;
            parser.expect_words("THEN")?;
            Ok((values, parser.parse_expression()?))
        })?;
        let default = self.parse_after("ELSE", Self::parse_expression)?;
        self.expect_words("END")?;
        Ok(ExprKind::Case(Box::new(Case { subject, alternatives, default })))
    }
}
