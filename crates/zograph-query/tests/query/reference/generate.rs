//! Random graphs and queries, from value ranges so small that most conditions match something.

use rand::RngExt;
use rand::rngs::StdRng;
use serde_json::{Value as Json, json};

use super::model::{
    Arrow, Chain, EdgePattern, Element, Graph, Grouping, INSTANT_NOTATION_COUNT, Match,
    NodePattern, Predicate, Query, TIME_ROUTES, Term,
};

const STRINGS: [&str; 5] = ["", "a", "ab", "b", "b\u{1}"];

pub(super) struct Generator {
    pub(super) random: StdRng,
    /// The variables in scope. The first letter gives the type: node, edge, list of edges or count.
    pub(super) variables: Vec<String>,
    name_count: usize,
}

impl Generator {
    pub(super) fn new(random: StdRng) -> Self {
        Self { random, variables: Vec::new(), name_count: 0 }
    }

    pub(super) fn choose<T: Clone>(&mut self, options: &[T]) -> T {
        options[self.random.random_range(0..options.len())].clone()
    }

    pub(super) fn generate_graph(&mut self) -> Graph {
        let mut graph = Graph::default();
        let create = |label, properties: Json, ends| Element {
            label,
            properties: properties.as_object().unwrap().clone(),
            ends,
        };
        for id in -1..self.random.random_range(1..4) {
            let properties = json!({"id": id, "v": self.choose(&[None, Some(0), Some(1), Some(2)]), "s": self.choose(&[None, Some("a"), Some("ab")]), "t": self.choose(&[None, Some(0), Some(24), Some(48)])});
            graph.nodes.push(create("A", properties, [0; 2]));
        }
        for id in &STRINGS[self.random.random_range(2..5)..] {
            graph.nodes.push(create(
                "B",
                json!({"id": id, "v": self.choose(&[None, Some(-0.5), Some(1.5), Some(2.5)]), "t": self.choose(&[None, Some(12), Some(24), Some(36)])}),
                [0; 2],
            ));
        }
        for key in 0..self.random.random_range(3..11) {
            let ends = [(); 2].map(|()| self.random.random_range(0..graph.nodes.len()));
            let properties =
                json!({"k": key, "w": self.choose(&[None, Some(0), Some(1), Some(1)])});
            match ends.map(|end| graph.nodes[end].label) {
                ["A", _] => graph.edges.push(create("R", properties, ends)),
                ["B", "A"] => graph.edges.push(create("S", properties, ends)),
                _ => {}
            }
        }
        graph
    }

    /// Returns one of `reusable` with the first letter `kind`, with `probability`, or a new name.
    pub(super) fn choose_variable(
        &mut self,
        kind: char,
        reusable: &[String],
        probability: f64,
    ) -> String {
        let existing: Vec<_> =
            reusable.iter().filter(|name| name.starts_with(kind)).cloned().collect();
        if !existing.is_empty() && self.random.random_bool(probability) {
            return self.choose(&existing);
        }
        self.name_count += 1;
        self.variables.push(format!("{kind}{}", self.name_count));
        format!("{kind}{}", self.name_count)
    }

    fn generate_node(&mut self, reuse_probability: f64) -> NodePattern {
        let name = self.choose_variable('n', &self.variables.clone(), reuse_probability);
        NodePattern {
            name,
            label: self.choose(&[None, None, None, Some("A"), Some("A"), Some("B")]),
        }
    }

    fn generate_edge(&mut self, is_variable: bool, reusable: &mut Vec<String>) -> EdgePattern {
        let name = self.choose_variable(if is_variable { 'l' } else { 'e' }, reusable, 0.3);
        reusable.retain(|other| *other != name);
        let min = self.choose(&[0, 1, 1, 2]);
        EdgePattern {
            name,
            label: self.choose(&[None, None, Some("R"), Some("R"), Some("S")]),
            arrow: self.choose(&[Arrow::Right, Arrow::Left, Arrow::Either]),
            length: is_variable.then(|| (min, self.random.random_range(min..4))),
            weight: self.random.random_bool(0.15).then_some(1),
        }
    }

    pub(super) fn generate_match(&mut self, depth: usize) -> Match {
        let mut reusable = self.variables.clone();
        let mut chains = Vec::new();
        let mut has_list = false;
        for _ in 0..if self.variables.is_empty() { self.choose(&[1, 1, 2]) } else { 1 } {
            let (first, mut steps) = (self.generate_node(0.8), Vec::new());
            for _ in 0..self.choose(&[0, 1, 1, 1, 2]) {
                let is_variable = self.random.random_bool(if has_list { 0.1 } else { 0.3 });
                has_list |= is_variable;
                steps.push((
                    self.generate_edge(is_variable, &mut reusable),
                    self.generate_node(0.2),
                ));
            }
            chains.push(Chain { first, steps, shortest: None });
        }
        let predicate = self.random.random_bool(0.7).then(|| self.generate_predicate(depth));
        Match { is_optional: depth == 0 && self.random.random_bool(0.25), chains, predicate }
    }

    /// The relationships of `shortestPath` stay out of scope, since any shortest path is correct.
    fn generate_shortest_match(&mut self) -> Match {
        let (first, last) = (self.generate_node(0.8), self.generate_node(0.5));
        let edge = self.generate_edge(true, &mut Vec::new());
        self.variables.pop();
        let condition = Predicate::Comparison(
            Term::Size(edge.name.clone()),
            self.choose(&["<>", ">"]),
            Term::Constant(json!(1)),
        );
        let chain =
            Chain { first, steps: vec![(edge, last)], shortest: Some(self.random.random()) };
        Match {
            is_optional: self.random.random_bool(0.2),
            chains: vec![chain],
            predicate: self.random.random_bool(0.3).then_some(condition),
        }
    }

    fn generate_term(&mut self) -> Term {
        let variable = self.choose(&self.variables.clone());
        match &variable[..1] {
            "n" => Term::Property(variable, self.choose(&["id", "id", "v", "s"])),
            "e" => Term::Property(variable, self.choose(&["k", "w"])),
            "q" => Term::Count(variable),
            _ => Term::Size(variable),
        }
    }

    fn generate_constant(&mut self) -> Json {
        match self.random.random_range(0..12) {
            0 => Json::Null,
            1 | 2 => json!(self.choose(&[1.0, 1.5, -0.5])),
            3..=5 => json!(self.choose(&STRINGS)),
            _ => json!(self.random.random_range(-1..3)),
        }
    }

    fn generate_time_comparison(&mut self) -> Predicate {
        let nodes: Vec<_> =
            self.variables.iter().filter(|name| name.starts_with('n')).cloned().collect();
        let [time, other_time] = [(); 2].map(|()| {
            Term::Time(self.choose(&nodes), self.random.random_range(0..TIME_ROUTES.len()))
        });
        let instant = Term::Instant(
            12 * self.random.random_range(0..5),
            self.random.random_range(0..INSTANT_NOTATION_COUNT),
        );
        let operator = self.choose(&["=", "<>", "<", "<=", ">", ">="]);
        match self.random.random_range(0..5) {
            0 => Predicate::Comparison(time, operator, other_time),
            1 => Predicate::Comparison(instant, operator, time),
            _ => Predicate::Comparison(time, operator, instant),
        }
    }

    fn generate_predicate(&mut self, depth: usize) -> Predicate {
        if self.random.random_bool(0.15) {
            return self.generate_time_comparison();
        }
        match self.random.random_range(0..if depth < 2 { 14 } else { 8 }) {
            0 => Predicate::Comparison(
                self.generate_term(),
                "IN",
                Term::Constant((0..4).map(|_| self.generate_constant()).collect()),
            ),
            1 => Predicate::Comparison(
                self.generate_term(),
                "STARTS WITH",
                Term::Constant(json!(self.choose(&STRINGS))),
            ),
            2 => Predicate::IsNull(self.generate_term()),
            3..=7 => {
                let other = if self.random.random_bool(0.25) {
                    self.generate_term()
                } else {
                    Term::Constant(self.generate_constant())
                };
                let (term, operator) = (
                    self.generate_term(),
                    self.choose(&["=", "=", "=", "<>", "<", "<=", ">", ">="]),
                );
                if self.random.random_bool(0.8) {
                    Predicate::Comparison(term, operator, other)
                } else {
                    Predicate::Comparison(other, operator, term)
                }
            }
            8 => Predicate::Not(Box::new(self.generate_predicate(depth + 1))),
            9 => {
                let variable_count = self.variables.len();
                let inner = self.generate_match(2);
                self.variables.truncate(variable_count);
                Predicate::Exists(Box::new(inner))
            }
            choice => Predicate::Connective(
                choice > 10,
                Box::new([(); 2].map(|()| self.generate_predicate(depth + 1))),
            ),
        }
    }

    /// Returns a chain of new variables, with a hop for each of `lengths`.
    fn generate_chain(&mut self, lengths: &[Option<(usize, usize)>]) -> Chain {
        let (first, mut steps) = (self.generate_node(0.0), Vec::new());
        for &length in lengths {
            let edge = self.generate_edge(length.is_some(), &mut Vec::new());
            self.variables.retain(|name| length.is_none() || *name != edge.name);
            steps.push((EdgePattern { length, ..edge }, self.generate_node(0.0)));
        }
        Chain { first, steps, shortest: None }
    }

    fn generate_join_term(&mut self, chain: &Chain, property: &'static str) -> Term {
        let Some((edge, last)) = chain.steps.first().filter(|_| self.random.random()) else {
            return self.generate_node_term(&chain.first, property);
        };
        match property {
            "v" if self.random.random() => Term::Property(edge.name.clone(), "w"),
            _ => self.generate_node_term(last, property),
        }
    }

    fn generate_node_term(&mut self, node: &NodePattern, property: &'static str) -> Term {
        match property {
            "t" => Term::Time(node.name.clone(), self.random.random_range(0..TIME_ROUTES.len())),
            _ => Term::Property(node.name.clone(), property),
        }
    }

    /// Returns two chains without a common variable, and one or two equalities between them.
    fn generate_join(&mut self) -> (Chain, Chain, Predicate, usize) {
        let generate_side = |generator: &mut Self| {
            let hop_count = generator.choose(&[0, 0, 1]);
            (generator.generate_chain(&vec![None; hop_count]), generator.variables.len())
        };
        let ((left, left_variable_count), (right, _)) = (generate_side(self), generate_side(self));
        let generate_equality = |generator: &mut Self| {
            let pairs = [["v", "v"], ["v", "v"], ["s", "s"], ["t", "t"], ["id", "v"], ["id", "s"]];
            let [first, second] = generator.choose(&pairs);
            let mut terms = [(&left, first), (&right, second)]
                .map(|(chain, property)| generator.generate_join_term(chain, property));
            terms.rotate_left(generator.random.random_range(0..2));
            let [first, second] = terms;
            Predicate::Comparison(first, "=", second)
        };
        let equality = generate_equality(self);
        let conjunct = match self.random.random_range(0..4) {
            0 => generate_equality(self),
            1 => self.generate_predicate(1),
            _ => return (left, right, equality, left_variable_count),
        };
        let predicate = Predicate::Connective(true, Box::new([equality, conjunct]));
        (left, right, predicate, left_variable_count)
    }

    /// Returns a query that joins on values, in one clause, in two, or with a subquery.
    pub(super) fn generate_join_query(&mut self) -> Query {
        self.variables.clear();
        let (left, right, predicate, left_variable_count) = self.generate_join();
        let create = |is_optional, chains, predicate| Match { is_optional, chains, predicate };
        let matches = match self.random.random_range(0..4) {
            0 => vec![create(false, vec![left, right], Some(predicate))],
            1 => {
                self.variables.truncate(left_variable_count);
                let inner = create(false, vec![right], Some(predicate));
                vec![create(false, vec![left], Some(Predicate::Exists(Box::new(inner))))]
            }
            choice => vec![
                create(false, vec![left], None),
                create(choice == 2, vec![right], Some(predicate)),
            ],
        };
        self.complete_query(matches)
    }

    /// Returns a query for the distinct ends of long paths, which can be cycles, have bound ends,
    /// or share their pattern with a single hop.
    pub(super) fn generate_reachability_query(&mut self) -> Query {
        self.variables.clear();
        let length = self.choose(&[(0, 2), (1, 1), (1, 2), (1, 3), (1, 4), (1, 5), (2, 5), (3, 6)]);
        let lengths = [None, Some(length)];
        let first_index = self.choose(&[0, 1, 1]);
        let mut chain = self.generate_chain(&lengths[first_index..]);
        let (first, last) = (chain.first.name.clone(), &mut chain.steps[1 - first_index].1);
        if self.random.random_bool(0.2) {
            last.name = first.clone();
            self.variables.pop();
        }
        let ends = [first, last.name.clone()];
        let columns = ends.clone().map(|name| Term::Property(name, "id")).into();
        let bind_node = |name| Chain {
            first: NodePattern { name, label: None },
            steps: vec![],
            shortest: None,
        };
        let create = |chains, predicate| Match { is_optional: false, chains, predicate };
        let (nodes, path) = (ends.map(bind_node).into(), create(vec![chain], None));
        let matches = match self.random.random_range(0..4) {
            0 => vec![create(nodes, None), path],
            1 => vec![create(nodes, Some(Predicate::Exists(Box::new(path))))],
            _ => vec![path],
        };
        Query {
            matches,
            subqueries: Vec::new(),
            columns,
            grouping: Grouping::Distinct,
            limit: None,
        }
    }

    /// Returns a query that counts paths, mostly by a property of their first node.
    pub(super) fn generate_count_query(&mut self) -> Query {
        self.variables.clear();
        let lengths = [self.choose(&[None, None, Some((0, 2))]), None, None];
        let hop_count = self.random.random_range(1..4);
        let chain = self.generate_chain(&lengths[..hop_count]);
        let get_id = Term::Property(chain.first.name.clone(), "id");
        let column = match self.random.random_range(0..5) {
            0 => self.generate_term(),
            1 => Term::Constant(json!(0)),
            _ => get_id.clone(),
        };
        let predicate = match self.random.random_range(0..4) {
            0 => Some(self.generate_predicate(1)),
            1 => Some(Predicate::Comparison(get_id, "IN", Term::Constant(json!([0, 1, "b"])))),
            _ => None,
        };
        let matches = vec![Match { is_optional: false, chains: vec![chain], predicate }];
        Query {
            matches,
            subqueries: Vec::new(),
            columns: vec![column],
            grouping: Grouping::Count,
            limit: None,
        }
    }

    pub(super) fn generate_query(&mut self) -> Query {
        self.variables.clear();
        let mut matches = vec![self.generate_match(0)];
        match self.random.random_range(0..10) {
            0..=2 => matches.push(self.generate_match(0)),
            3 | 4 => matches.push(self.generate_shortest_match()),
            _ => {}
        }
        self.complete_query(matches)
    }

    pub(super) fn complete_query(&mut self, matches: Vec<Match>) -> Query {
        Query {
            matches,
            subqueries: Vec::new(),
            columns: (0..self.random.random_range(1..4)).map(|_| self.generate_term()).collect(),
            grouping: self.choose(&[Grouping::None, Grouping::Distinct, Grouping::Count]),
            limit: self.random.random_bool(0.4).then(|| self.random.random_range(1..8)),
        }
    }
}
