//! Graphs and queries as plain data, and their text.

use std::fmt::{self, Display, Formatter};

use serde_json::{Map, Value as Json};

use super::subqueries::Subquery;

#[derive(Debug)]
pub(super) struct Element {
    pub(super) label: &'static str,
    pub(super) properties: Map<String, Json>,
    /// The positions of an edge's source and target.
    pub(super) ends: [usize; 2],
}

#[derive(Debug, Default)]
pub(super) struct Graph {
    pub(super) nodes: Vec<Element>,
    pub(super) edges: Vec<Element>,
}

pub(super) struct NodePattern {
    pub(super) name: String,
    pub(super) label: Option<&'static str>,
}

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Arrow {
    Right,
    Left,
    Either,
}

pub(super) struct EdgePattern {
    pub(super) name: String,
    pub(super) label: Option<&'static str>,
    pub(super) arrow: Arrow,
    pub(super) length: Option<(usize, usize)>,
    /// The inline condition `{w: weight}`.
    pub(super) weight: Option<i64>,
}

pub(super) struct Chain {
    pub(super) first: NodePattern,
    pub(super) steps: Vec<(EdgePattern, NodePattern)>,
    /// `Some(true)` is `allShortestPaths`, and `Some(false)` is `shortestPath`.
    pub(super) shortest: Option<bool>,
}

#[derive(Clone)]
pub(super) enum Term {
    Constant(Json),
    Property(String, &'static str),
    /// The length of a list of relationships.
    Size(String),
    /// A count that a subquery returns.
    Count(String),
    /// The date or timestamp `t` of a node, read by the route with this index. The model holds
    /// instants as hours since the start of 2024.
    Time(String, usize),
    /// Hours since the start of 2024, in the notation with this index.
    Instant(i64, usize),
}

/// The expressions that read `t`, in which `@` is the variable.
pub(super) const TIME_ROUTES: [&str; 5] =
    ["@.t", "@.t", "head([@]).t", "properties(@).t", "[x IN [@] | x.t][0]"];
pub(super) const INSTANT_NOTATION_COUNT: usize = 5;

fn format_instant(hours: i64, notation: usize) -> String {
    let format_local = |hours: i64| format!("2024-01-{:02}T{:02}:00", 1 + hours / 24, hours % 24);
    match notation {
        0 => format!("'{}:00Z'", format_local(hours)),
        1 => format!("'{}+05:00'", format_local(hours + 5)),
        2 if hours % 24 == 0 => format!("'2024-01-{:02}'", 1 + hours / 24),
        3 => format!("datetime('{}[Asia/Tokyo]')", format_local(hours + 9)),
        _ => format!("datetime('2024') + duration({{hours: {hours}}})"),
    }
}

pub(super) enum Predicate {
    Comparison(Term, &'static str, Term),
    IsNull(Term),
    Not(Box<Predicate>),
    /// `AND` (true) or `OR`.
    Connective(bool, Box<[Predicate; 2]>),
    Exists(Box<Match>),
}

pub(super) struct Match {
    pub(super) is_optional: bool,
    pub(super) chains: Vec<Chain>,
    pub(super) predicate: Option<Predicate>,
}

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Grouping {
    None,
    Distinct,
    /// Adds the column `count(*)`.
    Count,
}

pub(super) struct Query {
    pub(super) matches: Vec<Match>,
    /// They follow the `matches`.
    pub(super) subqueries: Vec<Subquery>,
    pub(super) columns: Vec<Term>,
    pub(super) grouping: Grouping,
    /// With a limit, the rows are ordered by all columns.
    pub(super) limit: Option<usize>,
}

pub(super) fn join_all<T: Display>(items: impl IntoIterator<Item = T>, separator: &str) -> String {
    items.into_iter().map(|item| item.to_string()).collect::<Vec<_>>().join(separator)
}

impl Graph {
    pub(super) fn format_script(&self, has_indexes: bool) -> String {
        let describe = |element: &Element| {
            format!(
                ":{} {{{}}}",
                element.label,
                join_all(
                    element.properties.iter().map(|(name, value)| {
                        match (&name[..], value.as_i64()) {
                            ("t", Some(hours)) if element.label == "A" => {
                                format!("t: date({})", format_instant(hours, 0))
                            }
                            ("t", Some(hours)) => format!("t: {}", format_instant(hours, 0)),
                            _ => format!("{name}: {value}"),
                        }
                    }),
                    ", "
                )
            )
        };
        let nodes = self
            .nodes
            .iter()
            .enumerate()
            .map(|(position, node)| format!("(n{position}{})", describe(node)));
        let edges = self
            .edges
            .iter()
            .map(|edge| format!("(n{})-[{}]->(n{})", edge.ends[0], describe(edge), edge.ends[1]));
        let indexes = "CREATE INDEX ON A(v); CREATE INDEX ON A(s, v); CREATE INDEX ON B(v); CREATE INDEX ON S(w);
            CREATE INDEX ON A(t); CREATE INDEX ON B(t);";
        format!(
            "CREATE NODE TABLE A(id INT64 PRIMARY KEY, v INT64, s STRING, t DATE);
             CREATE NODE TABLE B(id STRING PRIMARY KEY, v DOUBLE, s STRING, t TIMESTAMP);
             CREATE REL TABLE R(FROM A TO A, FROM A TO B, k INT64 PRIMARY KEY, w INT64);
             CREATE REL TABLE S(FROM B TO A, k INT64 PRIMARY KEY, w INT64);
             {} CREATE {};",
            if has_indexes { indexes } else { "" },
            join_all(nodes.chain(edges), ", ")
        )
    }
}

fn format_label(label: Option<&str>) -> String {
    label.map(|label| format!(":{label}")).unwrap_or_default()
}

impl Display for Chain {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        let format_node =
            |node: &NodePattern| format!("({}{})", node.name, format_label(node.label));
        let mut text = format_node(&self.first);
        for (edge, node) in &self.steps {
            let length = edge.length.map(|(min, max)| format!("*{min}..{max}")).unwrap_or_default();
            let weight = edge.weight.map(|weight| format!(" {{w: {weight}}}")).unwrap_or_default();
            let left = if edge.arrow == Arrow::Left { "<-" } else { "-" };
            let right = if edge.arrow == Arrow::Right { "->" } else { "-" };
            text += &format!(
                "{left}[{}{}{length}{weight}]{right}{}",
                edge.name,
                format_label(edge.label),
                format_node(node)
            );
        }
        match self.shortest {
            Some(true) => write!(formatter, "allShortestPaths({text})"),
            Some(false) => write!(formatter, "shortestPath({text})"),
            None => formatter.write_str(&text),
        }
    }
}

impl Display for Term {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        match self {
            Self::Constant(value) => write!(formatter, "{value}"),
            Self::Property(variable, name) => write!(formatter, "{variable}.{name}"),
            Self::Count(variable) => formatter.write_str(variable),
            Self::Size(variable) => write!(formatter, "size({variable})"),
            Self::Time(variable, route) => {
                formatter.write_str(&TIME_ROUTES[*route].replace('@', variable))
            }
            Self::Instant(hours, notation) => {
                formatter.write_str(&format_instant(*hours, *notation))
            }
        }
    }
}

impl Display for Predicate {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        match self {
            Self::Comparison(left, operator, right) => {
                write!(formatter, "{left} {operator} {right}")
            }
            Self::IsNull(term) => write!(formatter, "{term} IS NULL"),
            Self::Not(inner) => write!(formatter, "(NOT {inner})"),
            Self::Connective(is_conjunction, operands) => {
                write!(
                    formatter,
                    "({})",
                    join_all(operands.iter(), if *is_conjunction { " AND " } else { " OR " })
                )
            }
            Self::Exists(inner) => write!(formatter, "EXISTS {{ {inner} }}"),
        }
    }
}

impl Display for Match {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        write!(
            formatter,
            "{}MATCH {}",
            if self.is_optional { "OPTIONAL " } else { "" },
            join_all(&self.chains, ", ")
        )?;
        self.predicate.iter().try_for_each(|predicate| write!(formatter, " WHERE {predicate}"))
    }
}

impl Display for Query {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        let columns = self
            .columns
            .iter()
            .enumerate()
            .map(|(position, term)| format!("{term} AS c{position}"));
        let distinct = if self.grouping == Grouping::Distinct { "DISTINCT " } else { "" };
        let count = if self.grouping == Grouping::Count { ", count(*)" } else { "" };
        write!(
            formatter,
            "{} {} RETURN {distinct}{}{count}",
            join_all(&self.matches, " "),
            join_all(&self.subqueries, " "),
            join_all(columns, ", ")
        )?;
        let order = join_all((0..self.columns.len()).map(|position| format!("c{position}")), ", ");
        self.limit.iter().try_for_each(|limit| write!(formatter, " ORDER BY {order} LIMIT {limit}"))
    }
}
