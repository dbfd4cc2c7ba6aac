//! The key and the properties of a symbol.

use std::sync::Arc;

use scip::symbol::{SymbolFormatOptions, format_symbol_with, is_local_symbol};
use scip::types::Symbol;
use scip::types::descriptor::Suffix;
use xxhash_rust::xxh3::xxh3_128;
use zograph_graph::limits::MAX_KEY_VALUE_BYTES;
use zograph_graph::{Record, Value};

use super::grammar::{is_identifier_character, parse_descriptors, parse_package};
use super::schema::ScipTable;

/// A global symbol.
pub(super) struct SymbolNode {
    pub(super) id: Arc<str>,
    /// `None` if the text does not follow the symbol grammar, as happens with some indexers.
    parsed: Option<Symbol>,
}

impl SymbolNode {
    /// Parses a symbol of an index of `repository`. A package without a name becomes
    /// `./<repository>`, because descriptors are unique only within their package.
    pub(super) fn parse(text: &str, repository: &str) -> Self {
        let Some((mut symbol, remainder)) = parse_package(text) else {
            return Self::from_unparsed_id(text.to_owned());
        };
        let is_unnamed = symbol.package.name.is_empty();
        if is_unnamed {
            symbol.package.mut_or_insert_default().name = format!("./{repository}");
        }
        match parse_descriptors(remainder) {
            Some(descriptors) => Self::from_symbol(Symbol { descriptors, ..symbol }),
            None if is_unnamed => {
                Self::from_unparsed_id(format!("{} {remainder}", Self::from_symbol(symbol).id))
            }
            None => Self::from_unparsed_id(text.to_owned()),
        }
    }

    /// Creates the namespace that represents a file for which the indexer defines no module.
    pub(super) fn from_file(repository: &str, relative_path: &str) -> Self {
        Self::parse(&format!("zograph . . . `{}`/", relative_path.replace('`', "``")), repository)
    }

    fn from_unparsed_id(id: String) -> Self {
        Self { id: shorten_id(id).into(), parsed: None }
    }

    /// The key omits the package version, so that references survive a release.
    fn from_symbol(symbol: Symbol) -> Self {
        let options = SymbolFormatOptions {
            include_scheme: true,
            include_package_manager: true,
            include_package_name: true,
            include_package_version: false,
            include_descriptor: true,
        };
        Self {
            id: shorten_id(format_symbol_with(escape_fields(symbol.clone()), options)).into(),
            parsed: Some(symbol),
        }
    }

    /// Returns the symbol without its last descriptor.
    pub(super) fn find_parent(&self) -> Option<Self> {
        let mut symbol = self.parsed.clone()?;
        symbol.descriptors.pop();
        (!symbol.descriptors.is_empty()).then(|| Self::from_symbol(symbol))
    }

    fn get_kind(&self) -> Option<&'static str> {
        Some(match self.parsed.as_ref()?.descriptors.last()?.suffix.enum_value().ok()? {
            Suffix::Namespace | Suffix::Package => "namespace",
            Suffix::Type => "type",
            Suffix::Term => "term",
            Suffix::Method => "method",
            Suffix::TypeParameter => "type_parameter",
            Suffix::Parameter => "parameter",
            Suffix::Meta => "meta",
            Suffix::Macro => "macro",
            Suffix::Local | Suffix::UnspecifiedSuffix => return None,
        })
    }

    /// Returns whether the symbol has a kind that indexers give to modules.
    pub(super) fn has_module_kind(&self) -> bool {
        matches!(self.get_kind(), Some("namespace" | "meta"))
    }

    /// Returns the table of the edges that lead to this symbol from those that refer to it.
    pub(super) fn get_dependency_table(&self) -> Option<ScipTable> {
        match self.get_kind()? {
            "method" | "macro" => Some(ScipTable::Calls),
            "type" | "term" => Some(ScipTable::Uses),
            _ => None,
        }
    }

    pub(super) fn to_record(&self) -> Record {
        let symbol = self.parsed.as_ref();
        let name = symbol.and_then(|symbol| symbol.descriptors.last()).map(|last| &last.name);
        let name = name.map(|name| &name[..name.floor_char_boundary(MAX_KEY_VALUE_BYTES)]);
        let package = symbol.map(|symbol| symbol.package.name.as_str());
        Record::from_iter([
            ("id", (&*self.id).into()),
            ("name", convert_optional_text(name)),
            ("kind", convert_optional_text(self.get_kind())),
            ("package", convert_optional_text(package)),
        ])
    }
}

/// Escapes what `format_symbol_with` would write unchanged, and could then be another symbol's text.
/// The package name keeps its spaces, since no valid descriptors start after a space within others.
fn escape_fields(mut symbol: Symbol) -> Symbol {
    let manager = symbol.package.as_mut().map(|package| &mut package.manager);
    for field in manager.into_iter().chain([&mut symbol.scheme]).filter(|it| it.contains(' ')) {
        *field = field.replace(' ', "  ");
    }
    for descriptor in &mut symbol.descriptors {
        if !descriptor.disambiguator.chars().all(is_identifier_character) {
            descriptor.disambiguator = format!("`{}`", descriptor.disambiguator.replace('`', "``"));
        }
        // A method without a name would read as a parameter, whose name never starts with a point.
        if descriptor.name.is_empty() && descriptor.suffix == Suffix::Method.into() {
            descriptor.disambiguator.insert(0, '.');
        }
    }
    symbol
}

pub(super) fn is_global_symbol(text: &str) -> bool {
    !text.is_empty() && !is_local_symbol(text)
}

/// SCIP writes an absent string as the empty one.
pub(super) fn convert_optional_text(text: Option<&str>) -> Value {
    text.filter(|text| !text.is_empty()).map(Value::from).unwrap_or_default()
}

/// Replaces the end of an ID that exceeds the key limit with a hash of the whole ID.
fn shorten_id(id: String) -> String {
    if id.len() <= MAX_KEY_VALUE_BYTES {
        return id;
    }
    let suffix = format!("...{:032x}", xxh3_128(id.as_bytes()));
    format!("{}{suffix}", &id[..id.floor_char_boundary(MAX_KEY_VALUE_BYTES - suffix.len())])
}
