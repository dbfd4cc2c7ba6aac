//! `CALL { }` in the reference evaluator: its model, text, evaluation and generation.

use std::collections::BTreeSet;
use std::fmt::{self, Display, Formatter};

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use serde_json::{Value as Json, json};

use super::evaluate::{Bindings, evaluate_match, evaluate_query, evaluate_term, order_rows};
use super::generate::Generator;
use super::model::{Chain, Graph, Grouping, Match, NodePattern, Query, Term, join_all};
use crate::harness::Session;

/// How a branch turns its matches into values of the subquery's column.
#[derive(Clone, Copy)]
enum Projection {
    Node,
    DistinctNodes,
    /// The nodes with the lowest `id`, up to this many.
    FirstNodes(usize),
    /// The number of matches.
    Count,
}

struct Branch {
    clause: Match,
    nested: Option<Subquery>,
    /// The variable of the node that is returned.
    node: String,
    projection: Projection,
}

/// A subquery with one column.
pub(super) struct Subquery {
    is_optional: bool,
    imports: Vec<String>,
    /// The imports are written as `CALL (a)`, not as a `WITH` in each branch.
    has_scope_clause: bool,
    branches: Vec<Branch>,
    is_distinct: bool,
    column: String,
}

impl Display for Subquery {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        let (imports, column) = (self.imports.join(", "), &self.column);
        let (scope, with) = match (self.has_scope_clause, imports.is_empty()) {
            (true, _) => (format!("({imports})"), String::new()),
            (false, true) => Default::default(),
            (false, false) => (String::new(), format!("WITH {imports}")),
        };
        let format_branch = |Branch { clause, nested, node, projection }: &Branch| {
            let items = match projection {
                Projection::Node => format!("{node} AS {column}"),
                Projection::DistinctNodes => format!("DISTINCT {node} AS {column}"),
                Projection::FirstNodes(limit) => {
                    format!("{node} AS {column} ORDER BY {column}.id LIMIT {limit}")
                }
                Projection::Count => format!("count(*) AS {column}"),
            };
            format!("{with} {clause} {} RETURN {items}", join_all(nested, ""))
        };
        let union = if self.is_distinct { " UNION " } else { " UNION ALL " };
        let body = join_all(self.branches.iter().map(format_branch), union);
        let optional = if self.is_optional { "OPTIONAL " } else { "" };
        write!(formatter, "{optional}CALL {scope} {{ {body} }}")
    }
}

impl Branch {
    fn evaluate(&self, graph: &Graph, imported: &Bindings) -> Vec<Option<Vec<usize>>> {
        let mut matches = evaluate_match(graph, &self.clause, imported);
        if let Some(nested) = &self.nested {
            matches = matches.iter().flat_map(|it| nested.evaluate(graph, it)).collect();
        }
        let get_id = |it: &_| [evaluate_term(graph, &Term::Property(self.node.clone(), "id"), it)];
        matches.sort_by(|left, right| order_rows(&get_id(left), &get_id(right)));
        let mut nodes: Vec<_> = matches.iter().map(|it| it[&self.node].clone()).collect();
        match self.projection {
            Projection::Node => {}
            Projection::DistinctNodes => nodes.dedup(),
            Projection::FirstNodes(limit) => nodes.truncate(limit),
            Projection::Count => nodes = vec![Some(vec![nodes.len()])],
        }
        nodes
    }
}

impl Subquery {
    pub(super) fn evaluate(&self, graph: &Graph, outer: &Bindings) -> Vec<Bindings> {
        let imported = self.imports.iter().map(|it| (it.clone(), outer[it].clone())).collect();
        let mut values: Vec<_> =
            self.branches.iter().flat_map(|branch| branch.evaluate(graph, &imported)).collect();
        if self.is_distinct && self.branches.len() > 1 {
            values = BTreeSet::from_iter(values).into_iter().collect();
        }
        if self.is_optional && values.is_empty() {
            values.push(None);
        }
        let bind =
            |value| outer.clone().into_iter().chain([(self.column.clone(), value)]).collect();
        values.into_iter().map(bind).collect()
    }
}

impl Generator {
    fn generate_subquery(&mut self, can_nest: bool) -> Subquery {
        let outer_variables = self.variables.clone();
        let mut imports = outer_variables.clone();
        imports.retain(|_| self.random.random_bool(0.6));
        let is_count = self.random.random_bool(0.3);
        let mut branches = Vec::new();
        for _ in 0..self.choose(&[1, 1, 2]) {
            self.variables = imports.clone();
            let clause = self.generate_match(0);
            let nested =
                (can_nest && self.random.random_bool(0.2)).then(|| self.generate_subquery(false));
            let node = self.choose_variable('n', &self.variables.clone(), 1.0);
            let projections =
                [Projection::Node, Projection::DistinctNodes, Projection::FirstNodes(2)];
            let projection = if is_count { Projection::Count } else { self.choose(&projections) };
            branches.push(Branch { clause, nested, node, projection });
        }
        self.variables = outer_variables;
        let column = self.choose_variable(if is_count { 'q' } else { 'n' }, &[], 0.0);
        let [has_scope_clause, is_distinct] = self.random.random();
        let is_optional = self.random.random_bool(0.3);
        Subquery { is_optional, imports, has_scope_clause, branches, is_distinct, column }
    }

    /// Returns a query with one or two subqueries after a short match.
    pub(super) fn generate_subquery_query(&mut self) -> Query {
        self.variables.clear();
        let first = NodePattern { name: self.choose_variable('n', &[], 0.0), label: None };
        let chains = vec![Chain { first, steps: Vec::new(), shortest: None }];
        let matches = vec![Match { is_optional: false, chains, predicate: None }];
        let subquery_count = self.choose(&[1, 1, 1, 2]);
        let subqueries =
            (0..subquery_count).map(|_| self.generate_subquery(subquery_count == 1)).collect();
        Query { subqueries, ..self.complete_query(matches) }
    }
}

/// For each node of `A` in key order, a subquery counts the matches of a random pattern, and then
/// changes or deletes that node. So every run reads what the runs before it have written.
#[tokio::test]
async fn random_subqueries_that_write_agree_with_the_reference_evaluator() {
    for seed in 0..300 {
        let mut generator = Generator::new(StdRng::seed_from_u64(seed));
        let mut graph = generator.generate_graph();
        let mut session = Session::create(&graph.format_script(seed % 2 == 0)).await;
        let outer = generator.choose_variable('n', &[], 0.0);
        let (clause, deletes) = (generator.generate_match(0), seed % 3 == 0);
        let write = match deletes {
            true => format!("WITH count(*) AS q MATCH ({outer})-[edge]->() DELETE edge"),
            false => format!("WITH count(*) AS q SET {outer}.v = q % 3"),
        };
        let text =
            format!("MATCH ({outer}:A) CALL ({outer}) {{ {clause} {write} }} RETURN count(*)");
        let node_count = graph.nodes.iter().filter(|node| node.label == "A").count();
        for index in 0..node_count {
            let bindings = Bindings::from([(outer.clone(), Some(vec![index]))]);
            let match_count = evaluate_match(&graph, &clause, &bindings).len();
            match deletes {
                true => graph.edges.retain(|edge| edge.ends[0] != index),
                false => graph.nodes[index].properties["v"] = json!(match_count % 3),
            }
        }
        assert_eq!(session.get_rows(&text).await, json!([[node_count]]), "seed {seed}: {text}");
        let query = Query { limit: None, grouping: Grouping::None, ..generator.generate_query() };
        let values = "MATCH (n:A) RETURN n.v";
        let expected: Vec<[Json; 1]> =
            graph.nodes[..node_count].iter().map(|it| [it.properties["v"].clone()]).collect();
        assert_eq!(session.get_rows(values).await, json!(expected), "seed {seed}: {text}");
        let mut actual = session.run_statement(&query.to_string(), json!({})).await.unwrap();
        actual.sort_by(|left, right| order_rows(left, right));
        assert_eq!(actual, evaluate_query(&graph, &query), "seed {seed}: {text}; {query}");
    }
}
