//! The read queries of agents. `verify::queries` computes their expected rows.

use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Instant;

use hyper::Method;
use rand::SeedableRng;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use serde::Deserialize;
use serde_json::json;

use crate::api::{Exchange, RetryPolicy};
use crate::dataset::{Group, Key, build_initial_name, build_package_prefix};
use crate::http::encode_body;
use crate::open_loop::{Sample, Schedule, run_open_loop};
use crate::session::{PAGE_SIZE, ReadResult, Session};
use crate::verify::digest_rows;
use crate::workload::Workload;

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub(crate) enum QueryClass {
    /// 70%: a symbol, or a page of references from a file or to a symbol.
    Lookup,
    /// 15%: the symbols that a file defines, or those with one name.
    Outline,
    /// 12%: the callees within 2 or 3 hops.
    Traversal,
    /// 3%: the calls of a package, or the references to a symbol.
    Aggregation,
}

impl QueryClass {
    pub(super) const NAMES: [(Self, &str); 4] = [
        (Self::Lookup, "lookup"),
        (Self::Outline, "outline"),
        (Self::Traversal, "traversal"),
        (Self::Aggregation, "aggregation"),
    ];
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum QueryKind {
    Symbol,
    OutgoingReferences,
    IncomingReferences,
    DefinedSymbols,
    SymbolsByName,
    Callees { depth: u8 },
    PackageCallTotals,
    ReferenceCount,
}

impl QueryKind {
    fn get_class(self) -> QueryClass {
        match self {
            Self::Symbol | Self::OutgoingReferences | Self::IncomingReferences => {
                QueryClass::Lookup
            }
            Self::DefinedSymbols | Self::SymbolsByName => QueryClass::Outline,
            Self::Callees { .. } => QueryClass::Traversal,
            Self::PackageCallTotals | Self::ReferenceCount => QueryClass::Aggregation,
        }
    }
}

/// Each kind with its percentage.
pub(crate) const QUERY_MIX: [(QueryKind, u32); 9] = [
    (QueryKind::Symbol, 40),
    (QueryKind::OutgoingReferences, 15),
    (QueryKind::IncomingReferences, 15),
    (QueryKind::DefinedSymbols, 10),
    (QueryKind::SymbolsByName, 5),
    (QueryKind::Callees { depth: 2 }, 8),
    (QueryKind::Callees { depth: 3 }, 4),
    (QueryKind::PackageCallTotals, 2),
    (QueryKind::ReferenceCount, 1),
];

/// Every value in a result is a string or an integer, like a key.
pub(crate) type QueryRow = Vec<Key>;

#[derive(Clone, Copy, Debug)]
pub(crate) struct Query {
    pub kind: QueryKind,
    /// The file or the symbol that determines the parameter.
    pub node: Group,
}

/// The answer to a query.
#[derive(Clone, Copy)]
pub(crate) struct QueryRecord {
    pub query: Query,
    pub version: u64,
    pub digest: u64,
}

#[derive(Deserialize)]
pub(super) struct QueryResponse {
    pub version: u64,
    pub rows: Vec<QueryRow>,
}

impl Query {
    /// Draws a query of one of `classes` about a Zipf file or symbol.
    pub(super) fn sample(
        workload: &Workload,
        classes: &[QueryClass],
        random: &mut SmallRng,
    ) -> Self {
        let entry = QUERY_MIX.choose_weighted(random, |(kind, percent)| {
            percent * u32::from(classes.contains(&kind.get_class()))
        });
        Self::sample_node(workload, entry.map_or(QueryKind::Symbol, |entry| entry.0), random)
    }

    pub(crate) fn sample_node(workload: &Workload, kind: QueryKind, random: &mut SmallRng) -> Self {
        let table = match kind {
            QueryKind::OutgoingReferences | QueryKind::DefinedSymbols => workload.file,
            _ => workload.symbol,
        };
        Self { kind, node: workload.dataset.sample_popular(table, random) }
    }

    pub(crate) fn build_text(self) -> String {
        match self.kind {
            QueryKind::Symbol => {
                "MATCH (s:Symbol {key: $value}) RETURN s.key, s.name, s.revision".into()
            }
            QueryKind::OutgoingReferences => format!(
                "MATCH (:File {{key: $value}})-[r:References]->(s) \
                 RETURN s.key, r.ordinal, r.line ORDER BY s.key, r.ordinal LIMIT {PAGE_SIZE}"
            ),
            QueryKind::IncomingReferences => format!(
                "MATCH (:Symbol {{key: $value}})<-[r:References]-(f) \
                 RETURN f.key, r.ordinal, r.line ORDER BY f.key, r.ordinal LIMIT {PAGE_SIZE}"
            ),
            QueryKind::DefinedSymbols => "MATCH (:File {key: $value})-[d:Defines]->(s) \
                 RETURN d.line, s.key, s.name, s.revision ORDER BY d.line, s.key"
                .into(),
            QueryKind::SymbolsByName => {
                "MATCH (s:Symbol {name: $value}) RETURN s.key, s.name, s.revision ORDER BY s.key"
                    .into()
            }
            QueryKind::Callees { depth } => format!(
                "MATCH (:Symbol {{key: $value}})-[:Calls*1..{depth}]->(s) \
                 RETURN DISTINCT s.key, s.name, s.revision ORDER BY s.key LIMIT {PAGE_SIZE}"
            ),
            QueryKind::PackageCallTotals => "MATCH (s:Symbol)-[c:Calls]->() \
                 WHERE s.key STARTS WITH $value RETURN count(c), sum(c.line)"
                .into(),
            QueryKind::ReferenceCount => {
                "MATCH (:Symbol {key: $value})<-[r:References]-() RETURN count(r)".into()
            }
        }
    }

    pub(crate) fn build_parameter(self, workload: &Workload) -> Key {
        match self.kind {
            QueryKind::SymbolsByName => Key::Text(build_initial_name(self.node)),
            QueryKind::PackageCallTotals => Key::Text(build_package_prefix(self.node.index)),
            _ => workload.dataset.build_key(self.node),
        }
    }

    pub(super) async fn send(
        self,
        session: &Session,
        branch: &str,
        policy: RetryPolicy,
    ) -> Exchange {
        let parameters = json!({"value": self.build_parameter(&session.workload)});
        let body = json!({"branch": branch, "query": self.build_text(), "parameters": parameters});
        session.api.send(Method::POST, "/v1/query", encode_body(&body), policy).await
    }

    /// Returns the answer in `exchange`, if it has one. A version outside `allowed_versions` is a
    /// violation, and so is any error but a refusal or an exceeded limit.
    pub(super) fn parse_answer(
        self,
        session: &Session,
        exchange: &Exchange,
        allowed_versions: RangeInclusive<u64>,
    ) -> Option<QueryRecord> {
        let response = exchange.result.as_ref().ok()?;
        let Ok(QueryResponse { version, rows }) = response.parse() else {
            if !response.is_retryable() && !response.has_error_code("limit_exceeded") {
                session.add_violation(format!("wrong answer: {self:?}: {}", response.describe()));
            }
            return None;
        };
        session.check_version(version, allowed_versions);
        Some(QueryRecord { query: self, version, digest: digest_rows(&rows) })
    }
}

/// Sends queries of the latest version of `main`. A sample's latency ends before the parsing.
pub(super) async fn run_queries(
    session: &Arc<Session>,
    classes: &[QueryClass],
    schedule: Schedule,
    policy: RetryPolicy,
) -> Vec<Sample<(QueryClass, ReadResult)>> {
    let (session, classes) = (session.clone(), classes.to_vec());
    let run_query = move |seed| {
        let query = Query::sample(&session.workload, &classes, &mut SmallRng::seed_from_u64(seed));
        let session = session.clone();
        async move {
            let allowed_versions = session.get_allowed_versions(None);
            let exchange = query.send(&session, "main", policy).await;
            let completed = Instant::now();
            let record = query.parse_answer(&session, &exchange, allowed_versions);
            let result = ReadResult { is_success: record.is_some(), attempts: exchange.attempts };
            if let Some(record) = record {
                session.record_query(record);
            }
            ((query.kind.get_class(), result), completed)
        }
    };
    run_open_loop(schedule, run_query).await.into_iter().map(Sample::end_at_response).collect()
}
