//! List literals, and the expressions that iterate: comprehensions, quantifiers and `reduce`.

use super::Parser;
use super::ast::{ExprKind, LoopHead, PatternComprehension, Quantifier, Reduce};
use crate::error::Result;

const QUANTIFIERS: [(&str, Quantifier); 4] = [
    ("ALL (", Quantifier::All),
    ("ANY (", Quantifier::Any),
    ("NONE (", Quantifier::None),
    ("SINGLE (", Quantifier::Single),
];

impl Parser<'_> {
    /// Lists the indexes of the tokens in the bracket `opening`, except those in nested brackets.
    fn list_top_level(&self, opening: usize) -> impl Iterator<Item = usize> {
        let closing = self.skip_group(opening) - 1;
        std::iter::successors(Some(opening + 1), |&index| Some(self.skip_group(index)))
            .take_while(move |&index| index < closing)
    }

    /// Lists the same indexes, each with whether a label test such as `n:!A&B` ends before it.
    fn mark_label_ends(&self, opening: usize) -> impl Iterator<Item = (usize, bool)> {
        let mut is_in_labels = false;
        let mut expects_label = false;
        self.list_top_level(opening).map(move |index| {
            let follows_labels = is_in_labels && !expects_label;
            if self.has_any(index, &[":", "IS"]) && !self.has_any(index + 1, &["NULL", "NOT"]) {
                (is_in_labels, expects_label) = (true, true);
            } else if expects_label {
                expects_label = self.has_words(index, "!");
            } else {
                is_in_labels &= self.has_any(index, &["|", "&"]);
                expects_label = is_in_labels;
            }
            (index, follows_labels)
        })
    }

    /// Finds the `|` that starts the projection in the bracket `opening`. The others join labels,
    /// as in `[n IN nodes WHERE n:A|B | n:C|D]`.
    fn find_projection(&self, opening: usize, variable: Option<usize>) -> Option<usize> {
        let mut bars = self
            .mark_label_ends(opening)
            .filter(|&(index, _)| self.has_words(index, "|"))
            .peekable();
        while let Some((index, follows_labels)) = bars.next() {
            let is_variable =
                variable.is_some_and(|it| self.get_text(it) == self.get_text(index + 1));
            let can_join_labels = follows_labels
                && !is_variable
                && (self.has_any(index + 1, &["!", "%", "("])
                    || self.is_name(index + 1)
                        && !self.has_any(index + 2, &[".", "(", "[", "{", ":"]));
            // Only a list comprehension can lack a projection. There, `n:A|B]` is a label test if
            // it is written without spaces.
            let is_unspaced =
                self.get_span_at(index - 1).end + 1 == self.get_span_at(index + 1).start;
            let is_last_label = is_unspaced && variable.is_some() && self.is_name(index + 1);
            if !can_join_labels || bars.peek().is_none() && !is_last_label {
                return Some(index);
            }
        }
        None
    }

    /// Calls `parse` for the tokens before the `|` at `projection_index`.
    fn parse_before_projection<T>(
        &mut self,
        projection_index: Option<usize>,
        parse: impl FnOnce(&mut Self) -> Result<T>,
    ) -> Result<T> {
        let outer_index = std::mem::replace(&mut self.projection_index, projection_index);
        let parsed = parse(self);
        self.projection_index = outer_index;
        parsed
    }

    fn parse_loop_head(&mut self) -> Result<LoopHead> {
        let variable = self.parse_spanned_name()?;
        self.expect_words("IN")?;
        Ok(LoopHead { variable, list: self.parse_expression()? })
    }

    pub(super) fn parse_list_or_comprehension(&mut self) -> Result<ExprKind> {
        let (opening, first) = (self.index, self.index + 1);
        self.index = first;
        let has_loop_head = self.is_name(first)
            && self.has_words(first + 1, "IN")
            && !self.has_any(first, &["NULL", "TRUE", "FALSE"]);
        let has_path =
            self.is_pattern(first) || self.has_words(first + 1, "=") && self.is_pattern(first + 2);
        let separator = (self.list_top_level(opening))
            .find(|&index| self.has_any(index, &[",", "|", "WHERE"]))
            .map(|index| self.get_text(index));
        let kind = match separator {
            Some(",") => return self.parse_until("]", Self::parse_expression).map(ExprKind::List),
            _ if has_loop_head => self.parse_list_comprehension(opening)?,
            Some(_) if has_path => self.parse_pattern_comprehension(opening)?,
            _ => return self.parse_until("]", Self::parse_expression).map(ExprKind::List),
        };
        self.expect_words("]")?;
        Ok(kind)
    }

    fn parse_list_comprehension(&mut self, opening: usize) -> Result<ExprKind> {
        let projection_index = self.find_projection(opening, Some(opening + 1));
        let (head, predicate) = self.parse_before_projection(projection_index, |parser| {
            Ok((Box::new(parser.parse_loop_head()?), parser.parse_where()?.map(Box::new)))
        })?;
        let projection = self.parse_after("|", Self::parse_boxed)?;
        Ok(ExprKind::Comprehension { head, predicate, projection })
    }

    fn parse_pattern_comprehension(&mut self, opening: usize) -> Result<ExprKind> {
        let (path, projection_index) = (self.parse_path()?, self.find_projection(opening, None));
        let predicate = self.parse_before_projection(projection_index, Self::parse_where)?;
        self.expect_words("|")?;
        let projection = self.parse_expression()?;
        Ok(ExprKind::PatternComprehension(Box::new(PatternComprehension {
            path,
            predicate,
            projection,
        })))
    }

    /// Parses `all`, `any`, `none`, `single` or `reduce`, if a call of one follows.
    pub(super) fn parse_loop_function(&mut self) -> Result<Option<ExprKind>> {
        let kind = if let Some(quantifier) = self.accept_any(&QUANTIFIERS) {
            let head = Box::new(self.parse_loop_head()?);
            self.expect_words("WHERE")?;
            ExprKind::Quantifier { quantifier, head, predicate: self.parse_boxed()? }
        } else if self.accept_words("REDUCE (") {
            let accumulator = self.parse_spanned_name()?;
            self.expect_words("=")?;
            let initial = self.parse_expression()?;
            self.expect_words(",")?;
            let head = self.parse_loop_head()?;
            self.expect_words("|")?;
            let step = self.parse_expression()?;
            ExprKind::Reduce(Box::new(Reduce { accumulator, initial, head, step }))
        } else {
            return Ok(None);
        };
        self.expect_words(")")?;
        Ok(Some(kind))
    }
}
