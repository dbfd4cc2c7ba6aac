//! The rows that one document contributes to the graph.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use scip::types::occurrence::{Typed_enclosing_range, Typed_range};
use scip::types::symbol_information::Kind;
use scip::types::{
    Document, MultiLineRange, Occurrence, SingleLineRange, SymbolInformation, SymbolRole,
};
use xxhash_rust::xxh3::Xxh3;
use zograph_graph::limits::MAX_ROW_BYTES;
use zograph_graph::{Record, Value};

use super::schema::ScipTable;
use super::symbol::{SymbolNode, convert_optional_text, is_global_symbol};

/// Longer documentation and signatures are truncated, so that both fit one row.
const MAX_TEXT_BYTES: usize = MAX_ROW_BYTES / 4;

/// One file, the edges that it owns, and their endpoints.
///
/// A file owns the edges that start at it, and the edges between symbols whose `file` is its path.
pub struct FileGraph {
    /// The `File` row. Its `content_hash` covers every other row.
    pub file: Record,
    /// The `Symbol` rows.
    pub symbols: Vec<Record>,
    /// The edges. Their records are created on demand, because each takes about 600 bytes.
    pub edges: Box<dyn Iterator<Item = (ScipTable, Record)> + Send>,
}

/// A zero-based line and column.
type Position = (i32, i32);

/// A half-open range of positions.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Span {
    start: Position,
    end: Position,
}

impl Span {
    fn from_integers(integers: &[i32]) -> Result<Option<Self>, String> {
        match *integers {
            [] => Ok(None),
            [line, column, end_column] => {
                Ok(Some(Self { start: (line, column), end: (line, end_column) }))
            }
            [line, column, end_line, end_column] => {
                Ok(Some(Self { start: (line, column), end: (end_line, end_column) }))
            }
            _ => Err(format!("a range has {} integers; expected 3 or 4", integers.len())),
        }
    }

    fn from_single_line(range: &SingleLineRange) -> Self {
        Self { start: (range.line, range.start_character), end: (range.line, range.end_character) }
    }

    fn from_multiple_lines(range: &MultiLineRange) -> Self {
        let start = (range.start_line, range.start_character);
        Self { start, end: (range.end_line, range.end_character) }
    }
}

/// An occurrence of a global symbol. The order is that of the source text.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct GlobalOccurrence {
    span: Span,
    symbol: Arc<str>,
    roles: i32,
    body: Option<Span>,
}

impl GlobalOccurrence {
    fn parse(occurrence: &Occurrence, symbol: Arc<str>) -> Result<Self, String> {
        let span = match &occurrence.typed_range {
            Some(Typed_range::SingleLineRange(range)) => Some(Span::from_single_line(range)),
            Some(Typed_range::MultiLineRange(range)) => Some(Span::from_multiple_lines(range)),
            _ => Span::from_integers(&occurrence.range)?,
        };
        let body = match &occurrence.typed_enclosing_range {
            Some(Typed_enclosing_range::SingleLineEnclosingRange(range)) => {
                Some(Span::from_single_line(range))
            }
            Some(Typed_enclosing_range::MultiLineEnclosingRange(range)) => {
                Some(Span::from_multiple_lines(range))
            }
            _ => Span::from_integers(&occurrence.enclosing_range)?,
        };
        let span = span.ok_or("an occurrence has no range")?;
        Ok(Self { span, symbol, roles: occurrence.symbol_roles, body })
    }

    fn has_role(&self, role: SymbolRole) -> bool {
        self.roles & role as i32 != 0
    }

    /// Returns whether the occurrence neither defines, declares nor imports its symbol.
    fn is_use(&self) -> bool {
        let roles = [SymbolRole::Definition, SymbolRole::ForwardDefinition, SymbolRole::Import];
        !roles.into_iter().any(|role| self.has_role(role))
    }
}

/// The distinct occurrences of global symbols in one document.
#[derive(Default)]
pub(super) struct OccurrenceSet {
    occurrences: BTreeSet<GlobalOccurrence>,
    /// Interns the symbols of `occurrences`.
    symbols: BTreeSet<Arc<str>>,
}

impl OccurrenceSet {
    /// Ignores an `occurrence` of a local symbol.
    pub(super) fn insert_occurrence(&mut self, occurrence: &Occurrence) -> Result<(), String> {
        let text = occurrence.symbol.as_str();
        if is_global_symbol(text) {
            let symbol = self.symbols.get(text).cloned().unwrap_or_else(|| {
                let symbol = Arc::<str>::from(text);
                self.symbols.insert(symbol.clone());
                symbol
            });
            self.occurrences.insert(GlobalOccurrence::parse(occurrence, symbol)?);
        }
        Ok(())
    }
}

/// An edge without the path of its file. `from` and `to` are the IDs of symbols.
enum CompactEdge {
    Occurrence {
        to: Arc<str>,
        ordinal: i64,
        span: Span,
        roles: i32,
        body: Option<Span>,
        description: Option<Box<[(&'static str, Value); 3]>>,
    },
    BetweenSymbols {
        from: Arc<str>,
        to: Arc<str>,
        reference_count: Option<i64>,
    },
}

impl CompactEdge {
    fn create_record(&self, path: &str) -> Record {
        match self {
            Self::Occurrence {
                to,
                ordinal,
                span: Span { start, end },
                roles,
                body,
                description,
            } => {
                let mut fields: Vec<(&str, Value)> = vec![
                    ("from", path.into()),
                    ("to", (&**to).into()),
                    ("ordinal", (*ordinal).into()),
                    ("line", start.0.into()),
                    ("column", start.1.into()),
                    ("end_line", end.0.into()),
                    ("end_column", end.1.into()),
                    ("roles", (*roles).into()),
                ];
                if let Some(body) = body {
                    fields.extend([
                        ("body_line", body.start.0.into()),
                        ("body_end_line", body.end.0.into()),
                    ]);
                }
                fields.extend(description.iter().flat_map(|it| it.iter().cloned()));
                Record::from_iter(fields)
            }
            Self::BetweenSymbols { from, to, reference_count } => {
                let record = Record::from_iter([("from", &**from), ("to", to), ("file", path)]);
                match *reference_count {
                    Some(count) => record.with("count", count),
                    None => record,
                }
            }
        }
    }
}

struct Mapper<'a> {
    repository: &'a str,
    /// By the symbol's text in the index.
    nodes: BTreeMap<&'a str, SymbolNode>,
    /// A symbol has one for each of its overloads, in the order of the document.
    descriptions: BTreeMap<&'a str, Vec<&'a SymbolInformation>>,
    /// Endpoints that do not occur in the document.
    related_nodes: Vec<SymbolNode>,
    edges: Vec<(ScipTable, CompactEdge)>,
}

/// Maps `document`, whose occurrences have been decoded separately.
pub(super) fn map_document(
    repository: &str,
    path: &str,
    document: &Document,
    OccurrenceSet { occurrences, symbols }: &OccurrenceSet,
) -> Result<FileGraph, String> {
    let mut descriptions = BTreeMap::<_, Vec<_>>::new();
    for information in &document.symbols {
        descriptions.entry(&*information.symbol).or_default().push(information);
    }
    let mut mapper = Mapper {
        repository,
        nodes: symbols.iter().map(|text| (&**text, SymbolNode::parse(text, repository))).collect(),
        descriptions,
        related_nodes: Vec::new(),
        edges: Vec::new(),
    };
    mapper.add_occurrences(occurrences);
    mapper.add_dependencies(occurrences, &path[repository.len() + 1..]);
    mapper.add_hierarchy(occurrences);

    let nodes = mapper.nodes.values().chain(&mapper.related_nodes);
    let nodes: BTreeMap<&str, &SymbolNode> = nodes.map(|node| (&*node.id, node)).collect();
    let content_hash = compute_content_hash(&document.language, path, &mapper.edges)?;
    let file = Record::from_iter([
        ("path", path.into()),
        ("repository", repository.into()),
        ("language", convert_optional_text(Some(&document.language))),
        ("content_hash", format!("{content_hash:032x}").into()),
    ]);
    let symbols = nodes.into_values().map(SymbolNode::to_record).collect();
    let path = path.to_owned();
    let edges =
        mapper.edges.into_iter().map(move |(table, edge)| (table, edge.create_record(&path)));
    Ok(FileGraph { file, symbols, edges: Box::new(edges) })
}

/// Hashes the postcard encoding of `(language, Vec<(table, record)>)`, one record at a time.
fn compute_content_hash(
    language: &str,
    path: &str,
    edges: &[(ScipTable, CompactEdge)],
) -> Result<u128, String> {
    let header = postcard::to_vec(&(language, edges.len()));
    let records = edges
        .iter()
        .map(|(table, edge)| postcard::to_vec(&(*table as u8, edge.create_record(path))));
    let mut hasher = Xxh3::new();
    for bytes in std::iter::once(header).chain(records) {
        hasher.update(&bytes.map_err(|error| error.to_string())?);
    }
    Ok(hasher.digest128())
}

impl<'a> Mapper<'a> {
    fn add_occurrences(&mut self, occurrences: &BTreeSet<GlobalOccurrence>) {
        let mut counts: BTreeMap<(ScipTable, &str), i64> = BTreeMap::new();
        for occurrence in occurrences {
            let is_definition = occurrence.has_role(SymbolRole::Definition);
            let table = if is_definition { ScipTable::Defines } else { ScipTable::References };
            let id = &self.nodes[&*occurrence.symbol].id;
            let count = counts.entry((table, id)).or_default();
            let is_first_definition = is_definition && *count == 0;
            let descriptions =
                is_first_definition.then(|| self.descriptions.get(&*occurrence.symbol));
            let edge = CompactEdge::Occurrence {
                to: id.clone(),
                ordinal: *count,
                span: occurrence.span,
                roles: occurrence.roles,
                body: occurrence.body.filter(|_| is_definition),
                description: descriptions.flatten().map(|it| Box::new(describe_definition(it))),
            };
            *count += 1;
            self.edges.push((table, edge));
        }
    }

    /// Adds the `Calls` and `Uses` edges. Each starts at the innermost definition around a reference,
    /// or else at the file's module, which indexers define at its first position.
    fn add_dependencies(&mut self, occurrences: &BTreeSet<GlobalOccurrence>, relative_path: &str) {
        let definitions =
            occurrences.iter().filter(|occurrence| occurrence.has_role(SymbolRole::Definition));
        let file_node = SymbolNode::from_file(self.repository, relative_path);
        let module = definitions
            .clone()
            .filter(|definition| definition.span.start == (0, 0))
            .map(|definition| &self.nodes[&*definition.symbol])
            .find(|node| node.has_module_kind())
            .unwrap_or(&file_node);
        let mut bodies: Vec<(Span, &str)> = definitions
            .filter_map(|definition| Some((definition.body?, &*definition.symbol)))
            .collect();
        bodies.sort_by_key(|(body, _)| (body.start, Reverse(body.end)));
        let mut bodies = bodies.into_iter().peekable();
        let mut open_bodies = Vec::new();
        let mut counts: BTreeMap<(ScipTable, &Arc<str>, &Arc<str>), i64> = BTreeMap::new();
        for occurrence in occurrences.iter().filter(|occurrence| occurrence.is_use()) {
            let (target, position) = (&self.nodes[&*occurrence.symbol], occurrence.span.start);
            let Some(table) = target.get_dependency_table() else { continue };
            open_bodies
                .extend(std::iter::from_fn(|| bodies.next_if(|(body, _)| body.start <= position)));
            while open_bodies.pop_if(|(body, _)| body.end <= position).is_some() {}
            let source = open_bodies.last().map_or(module, |(_, symbol)| &self.nodes[symbol]);
            *counts.entry((table, &source.id, &target.id)).or_default() += 1;
        }
        for (&(table, from, to), &count) in &counts {
            let (from, to) = (from.clone(), to.clone());
            let edge = CompactEdge::BetweenSymbols { from, to, reference_count: Some(count) };
            self.edges.push((table, edge));
        }
        if counts.keys().any(|(_, from, _)| **from == file_node.id) {
            self.related_nodes.push(file_node);
        }
    }

    fn add_hierarchy(&mut self, occurrences: &BTreeSet<GlobalOccurrence>) {
        let definitions =
            occurrences.iter().filter(|occurrence| occurrence.has_role(SymbolRole::Definition));
        let mut edges = BTreeSet::new();
        for text in definitions.map(|definition| &*definition.symbol).collect::<BTreeSet<_>>() {
            let node = &self.nodes[text];
            if let Some(parent) = node.find_parent() {
                edges.insert((ScipTable::Contains, parent.id.clone(), node.id.clone()));
                self.related_nodes.push(parent);
            }
        }
        // A document may describe a symbol that has no definition, such as a generated method.
        for (text, descriptions) in &self.descriptions {
            let mut relationships = descriptions
                .iter()
                .flat_map(|information| &information.relationships)
                .filter(|it| it.is_implementation && is_global_symbol(&it.symbol))
                .peekable();
            if !is_global_symbol(text) || relationships.peek().is_none() {
                continue;
            }
            let node = SymbolNode::parse(text, self.repository);
            for relationship in relationships {
                let base = SymbolNode::parse(&relationship.symbol, self.repository);
                edges.insert((ScipTable::Implements, node.id.clone(), base.id.clone()));
                self.related_nodes.push(base);
            }
            self.nodes.insert(text, node);
        }
        for (table, from, to) in edges {
            self.edges
                .push((table, CompactEdge::BetweenSymbols { from, to, reference_count: None }));
        }
    }
}

/// Joins the distinct, non-empty `texts` in their order, up to [`MAX_TEXT_BYTES`].
fn join_texts<'a>(texts: impl Iterator<Item = &'a String>) -> Value {
    let mut seen_texts = BTreeSet::new();
    let texts =
        texts.map(String::as_str).filter(|text| !text.is_empty() && seen_texts.insert(*text));
    let text = Vec::from_iter(texts).join("\n\n");
    convert_optional_text(Some(&text[..text.floor_char_boundary(MAX_TEXT_BYTES)]))
}

fn describe_definition(descriptions: &[&SymbolInformation]) -> [(&'static str, Value); 3] {
    let mut kinds = descriptions.iter().filter_map(|it| it.kind.enum_value().ok());
    let kind = kinds.find(|&kind| kind != Kind::UnspecifiedKind);
    [
        ("kind", kind.map(|kind| format!("{kind:?}").into()).unwrap_or_default()),
        ("signature", join_texts(descriptions.iter().map(|it| &it.signature_documentation.text))),
        ("documentation", join_texts(descriptions.iter().flat_map(|it| &it.documentation))),
    ]
}
