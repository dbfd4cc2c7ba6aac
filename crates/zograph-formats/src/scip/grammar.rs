//! The grammar of global symbols.
//!
//! The parser of the `scip` crate formats the whole symbol once for each descriptor, which takes
//! quadratic time. This one accepts the same texts with the same results.

use scip::types::descriptor::Suffix;
use scip::types::{Descriptor, Package, Symbol};

/// The text that remains to be parsed.
struct Parser<'a>(&'a str);

/// Parses the scheme and the package of `text`. Returns them as a symbol without descriptors, and
/// the remaining text, which is not empty.
pub(super) fn parse_package(text: &str) -> Option<(Symbol, &str)> {
    let mut parser = Parser(text);
    let scheme = parser.parse_escaped_text(' ').filter(|_| !text.starts_with("local "))?;
    let mut parse_field = || {
        let field = parser.parse_escaped_text(' ')?;
        Some(if field == "." { String::new() } else { field })
    };
    let (manager, name, version) = (parse_field()?, parse_field()?, parse_field()?);
    let package = Package { manager, name, version, ..Package::default() };
    let package = (package != Package::default()).then_some(package).into();
    Some((Symbol { scheme, package, ..Symbol::default() }, parser.0))
}

/// Parses the `text` that follows the package of a symbol.
pub(super) fn parse_descriptors(text: &str) -> Option<Vec<Descriptor>> {
    let mut parser = Parser(text);
    let mut descriptors = Vec::new();
    while !parser.0.is_empty() {
        descriptors.push(parser.parse_descriptor()?);
    }
    Some(descriptors)
}

/// Returns whether an identifier without backticks may have `character`.
pub(super) fn is_identifier_character(character: char) -> bool {
    character.is_alphabetic() || character.is_ascii_digit() || "-+$_".contains(character)
}

impl Parser<'_> {
    fn accept_character(&mut self, character: char) -> Option<()> {
        self.0 = self.0.strip_prefix(character)?;
        Some(())
    }

    /// Parses text up to a single `delimiter`, which cannot end the symbol. Two stand for one.
    fn parse_escaped_text(&mut self, delimiter: char) -> Option<String> {
        let mut text = String::new();
        loop {
            let (part, remainder) = self.0.split_once(delimiter)?;
            text.push_str(part);
            self.0 = remainder;
            if self.accept_character(delimiter).is_none() {
                return (!self.0.is_empty()).then_some(text);
            }
            text.push(delimiter);
        }
    }

    fn parse_identifier(&mut self) -> Option<String> {
        if self.accept_character('`').is_some() {
            return self.parse_escaped_text('`');
        }
        let length = self.0.find(|it| !is_identifier_character(it)).unwrap_or(self.0.len());
        let (identifier, remainder) = self.0.split_at(length);
        self.0 = remainder;
        (length > 0).then(|| identifier.to_owned())
    }

    fn parse_descriptor(&mut self) -> Option<Descriptor> {
        let create_descriptor = |name, suffix: Suffix| Descriptor {
            name,
            suffix: suffix.into(),
            ..Descriptor::default()
        };
        for (opening, closing, suffix) in
            [('(', ')', Suffix::Parameter), ('[', ']', Suffix::TypeParameter)]
        {
            if self.accept_character(opening).is_some() {
                let name = self.parse_identifier()?;
                return self.accept_character(closing).map(|()| create_descriptor(name, suffix));
            }
        }
        let name = self.parse_identifier()?;
        if self.accept_character('(').is_some() {
            let disambiguator =
                if self.0.starts_with(')') { String::new() } else { self.parse_identifier()? };
            self.0 = self.0.strip_prefix(").")?;
            return Some(Descriptor { disambiguator, ..create_descriptor(name, Suffix::Method) });
        }
        let suffixes = [
            ('/', Suffix::Package),
            ('.', Suffix::Term),
            ('#', Suffix::Type),
            (':', Suffix::Meta),
            ('!', Suffix::Macro),
        ];
        let mut suffixes = suffixes.into_iter();
        let (_, suffix) = suffixes.find(|(ending, _)| self.accept_character(*ending).is_some())?;
        Some(create_descriptor(name, suffix))
    }
}

#[cfg(test)]
mod tests {
    use proptest::{prelude::*, test_runner::RngSeed};

    use super::*;

    const PACKAGE_PATTERN: &str = "(s|local|s  t|) ((p|\\.|p  q) ){2,3}(1 )?";
    const DESCRIPTOR_PATTERN: &str = "((a|é|1\\+|`a b`|`a``b`|``)([/.#:!]|\\(\\)\\.|\\(\\+1\\)\\.)\
                                      |\\(a\\)|\\[`b`\\]|a\\.|b#|[ `()a²]){0,4}";

    fn parse_global_symbol(text: &str) -> Option<Symbol> {
        let (symbol, remainder) = parse_package(text)?;
        Some(Symbol { descriptors: parse_descriptors(remainder)?, ..symbol })
    }

    proptest! {
        #![proptest_config(ProptestConfig {
            cases: 5_000, rng_seed: RngSeed::Fixed(1), failure_persistence: None, ..Default::default()
        })]
        #[test]
        fn the_parser_agrees_with_that_of_the_scip_crate(
            package in PACKAGE_PATTERN,
            descriptors in DESCRIPTOR_PATTERN,
        ) {
            let text = package + &descriptors;
            let expected = scip::symbol::parse_symbol(&text).ok();
            prop_assert_eq!(parse_global_symbol(&text), expected.filter(|_| !text.starts_with("local ")));
        }
    }

    /// In quadratic time this would take hours.
    #[test]
    fn a_symbol_may_have_half_a_million_descriptors() {
        let text = format!("s m p 1 {}", "a/".repeat(500_000));
        assert_eq!(parse_global_symbol(&text).map(|it| it.descriptors.len()), Some(500_000));
    }
}
