//! Random queries with the clauses and expressions that the reference evaluator lacks.

use rand::RngExt;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;

pub(super) const SCHEMA: &str = "
    CREATE NODE TABLE A(id INT64 PRIMARY KEY, v INT64, f DOUBLE, s STRING, b BOOLEAN, d DATE, l INT64[]);
    CREATE NODE TABLE B(id STRING PRIMARY KEY, v INT64 DEFAULT 2, f INT64, s STRING, b BOOLEAN, d TIMESTAMP, l STRING[]);
    CREATE REL TABLE R(FROM A TO A, FROM A TO B, k INT64 PRIMARY KEY, w INT64);
    CREATE REL TABLE S(FROM B TO A, FROM A TO A, k INT64 PRIMARY KEY, w INT64);";

/// In each, `@` is a node of the scope, `#` a new node, `$` the newest, `~` a relationship with its
/// arrow, and `^` a longer path.
const FIRST_PATTERNS: [&str; 10] =
    ["#", "#", "#~#", "#~#", "#~#~#", "#, #", "#~#, @~#", "#~#~@", "#~#~#, @~@", "#~#, @~#, @~#"];
const LATER_PATTERNS: [&str; 5] = ["@~#", "@~#", "@~@", "@~#~@", "#"];
const PREDICATES: [&str; 26] = [
    "@.v = @.v AND @.id < @.id",
    "EXISTS { MATCH @^# WHERE $.v = 1 }",
    "EXISTS { @^(:A {id: 2}) }",
    "EXISTS { @^@ }",
    "@.v > 1",
    "@.v = @.v",
    "@.v = @.f",
    "@.f <= 0.0",
    "@.s = @.s",
    "@.s STARTS WITH 'a'",
    "@.b",
    "NOT @.b OR @.v IS NULL",
    "@.id IN [0, 1, 2, 'b1']",
    "@.id >= 2",
    "@.id = @.v",
    "@ <> @",
    "@:A",
    "@.d < date('2020-01-03')",
    "0 < @.v <= 2",
    "6 / @.v > 2",
    "any(x IN @.l WHERE x = @.v)",
    "toUpper(@.s) =~ 'A.*'",
    "EXISTS { @~# }",
    "NOT EXISTS { @~@ }",
    "COUNT { @~#~# } > 1",
    "EXISTS { MATCH @~# OPTIONAL MATCH @~# WHERE @.v = 1 }",
];
const VALUES: [&str; 22] = [
    "size([@~# | @.v])",
    "@",
    "@",
    "@.id",
    "@.v",
    "@.v",
    "@.f",
    "@.s",
    "@.b",
    "@.d",
    "@.l",
    "@.v * 2 - @.v % 2",
    "labels(@)",
    "coalesce(@.v, @.f, 7)",
    "CASE WHEN @.b THEN 1 WHEN @.v > 1 THEN @.s END",
    "@ {.v, .s}",
    "CASE @.s WHEN 'a', 'b' THEN @.f ELSE 0 END",
    "properties(@)",
    "@ IS NULL",
    "COUNT { @~# }",
    "[@~# | @.v]",
    "COLLECT { MATCH @~# RETURN @.id ORDER BY @.v }",
];
const AGGREGATES: [&str; 13] = [
    "count(*)",
    "count(*)",
    "count(*)",
    "count(?)",
    "count(DISTINCT ?)",
    "min(?)",
    "max(?)",
    "collect(?)",
    "collect(DISTINCT ?)",
    "sum(@.v)",
    "avg(@.f)",
    "sum(DISTINCT @.v)",
    "percentileDisc(@.v, 0.5)",
];

pub(super) struct Generator {
    random: StdRng,
    nodes: Vec<String>,
    /// The other values of the scope.
    values: Vec<String>,
    name_count: usize,
    /// The nodes that the query binds, at most, so that its result stays small.
    node_budget: usize,
}

impl Generator {
    pub(super) fn new(random: StdRng) -> Self {
        Self { random, nodes: Vec::new(), values: Vec::new(), name_count: 0, node_budget: 0 }
    }

    fn choose<T: Clone>(&mut self, options: &[T]) -> T {
        options.choose(&mut self.random).unwrap().clone()
    }

    /// Returns statements that add, change and delete rows. The keys of edges depend on `round`.
    pub(super) fn generate_changes(&mut self, round: usize) -> Vec<String> {
        let mut statements = Vec::new();
        for _ in 0..if round == 0 { 14 } else { self.random.random_range(0..3) } {
            let (number, is_first_table) =
                (self.random.random_range(0..8), self.random.random_bool(0.7));
            let v = self.choose(&["null", "0", "1", "1", "2", "3"]);
            let s = self.choose(&["null", "'a'", "'ab'", "'b'"]);
            let b = self.choose(&["null", "true", "false"]);
            let f = self.choose(&["null", "0.0", "-0.0", "0.1", "1.0", "1e17"]);
            let d = self.choose(&["null", "'2020-01-02'", "'2020-01-04'"]);
            statements.push(match is_first_table {
                true => format!("MERGE (n:A {{id: {number}}}) SET n += {{v: {v}, s: {s}, b: {b}, f: {f}, d: date({d}), l: [1, {number}]}}"),
                false => format!("MERGE (n:B {{id: 'b{number}'}}) SET n += {{f: {v}, s: {s}, b: {b}, d: datetime({d})}}"),
            });
        }
        for index in 0..if round == 0 { 40 } else { self.random.random_range(0..4) } {
            let [source, target] = [(); 2].map(|()| self.random.random_range(0..6));
            let (key, weight) = (100 * round + index, self.choose(&["null", "0", "1", "1"]));
            let (label, ends) =
                self.choose(&[("R", "AA"), ("R", "AA"), ("R", "AB"), ("S", "BA"), ("S", "AA")]);
            let format_node = |is_first_table, number| {
                if is_first_table {
                    format!("A {{id: {number}}}")
                } else {
                    format!("B {{id: 'b{number}'}}")
                }
            };
            let (source, target) = (
                format_node(ends.starts_with('A'), source),
                format_node(ends.ends_with('A'), target),
            );
            statements.push(format!("MATCH (a:{source}), (b:{target}) CREATE (a)-[:{label} {{k: {key}, w: {weight}}}]->(b)"));
        }
        if round > 0 && self.random.random_bool(0.3) {
            statements.push(format!(
                "MATCH (n:A {{id: {}}}) DETACH DELETE n",
                self.random.random_range(0..8)
            ));
        }
        statements
    }

    fn create_name(&mut self, prefix: &str) -> String {
        self.name_count += 1;
        format!("{prefix}{}", self.name_count)
    }

    fn generate_relationship(&mut self) -> String {
        let (name, label) = (self.create_name("r"), self.choose(&["", ":R", ":R", ":S"]));
        let length = if self.random.random_bool(0.15) {
            self.choose(&["*0..1", "*1..2", "*..2 {w: 1}"])
        } else {
            ""
        };
        let values = if length.is_empty() {
            ["?", "?.w", "type(?)", "endNode(?).v"]
        } else {
            ["?", "size(?)", "size(?)", "[x IN ? | x.k]"]
        };
        let value = self.choose(&values).replace('?', &name);
        self.values.push(value);
        let (left, right) = self.choose(&[("-", "->"), ("-", "->"), ("<-", "-"), ("-", "-")]);
        format!("{left}[{name}{label}{length}]{right}")
    }

    /// Replaces the placeholders of `template`. `?` is any value.
    fn fill_template(&mut self, template: &str) -> String {
        let mut text = String::new();
        for (index, character) in template.char_indices() {
            let is_in_pattern = template[..index].ends_with(['~', '^'])
                || template[index + 1..].starts_with(['~', '^']);
            text += &match character {
                '@' if is_in_pattern => format!("({})", self.choose(&self.nodes.clone())),
                '@' => self.choose(&self.nodes.clone()),
                '#' => {
                    let name = self.create_name("n");
                    self.nodes.push(name.clone());
                    format!("({name}{})", self.choose(&["", ":A", ":A", ":A", ":B"]))
                }
                '~' if template[..index].ends_with('=') => "~".to_owned(),
                '~' => self.generate_relationship(),
                '^' => self
                    .choose(&["-[*]->", "<-[:R*..2]-", "-[*0..1]-", "-[*..2]-", "-[:S*2..5]->"])
                    .to_owned(),
                '$' => self.nodes[self.nodes.len() - 1].clone(),
                '?' => self.generate_value(),
                other => other.to_string(),
            };
        }
        text
    }

    /// Fills one of `templates`, whose variables are local.
    fn generate_expression(&mut self, templates: &[&str]) -> String {
        let (template, scope) = (self.choose(templates), (self.nodes.clone(), self.values.clone()));
        let text = self.fill_template(template);
        (self.nodes, self.values) = scope;
        text
    }

    fn generate_value(&mut self) -> String {
        match !self.values.is_empty() && self.random.random_bool(0.25) {
            true => self.choose(&self.values.clone()),
            false => self.generate_expression(&VALUES),
        }
    }

    fn generate_match(&mut self, keyword: &str, templates: &[&str]) -> String {
        let template = self.choose(templates);
        self.node_budget = self.node_budget.saturating_sub(template.matches(['#', '~']).count());
        let pattern = self.fill_template(template);
        let predicates: Vec<_> = (0..self.choose(&[0, 0, 1, 1, 2]))
            .map(|_| format!("({})", self.generate_expression(&PREDICATES)))
            .collect();
        format!(
            "{keyword} {pattern}{}{}",
            if predicates.is_empty() { "" } else { " WHERE " },
            predicates.join(" AND ")
        )
    }

    /// A `WITH` keeps one node, so that later clauses have one.
    fn generate_projection(&mut self, keyword: &str) -> String {
        let mut items = Vec::new();
        if keyword == "WITH" {
            items.push((self.choose(&self.nodes.clone()), self.create_name("n")));
        }
        let aggregate_count = self.choose(&[0, 0, 1, 1, 2]);
        for _ in 0..self.random.random_range(usize::from(aggregate_count == 0)..3) {
            items.push((self.generate_value(), self.create_name("x")));
        }
        for _ in 0..aggregate_count {
            items.push((self.generate_expression(&AGGREGATES), self.create_name("x")));
        }
        let distinct =
            if aggregate_count == 0 && self.random.random_bool(0.4) { " DISTINCT" } else { "" };
        let list: Vec<_> = items.iter().map(|(value, name)| format!("{value} AS {name}")).collect();
        self.values = items.into_iter().map(|(_, name)| name).collect();
        self.nodes = self.values[..1].to_vec();
        let order = format!(
            " ORDER BY {}{}",
            self.choose(&self.values.clone()),
            self.choose(&["", " DESC"])
        );
        let (order, slice) = (
            self.choose(&["", "", &order]),
            self.choose(&["", "", "", " LIMIT 4", " SKIP 2 LIMIT 7", " SKIP 1"]),
        );
        format!("{keyword}{distinct} {}{order}{slice}", list.join(", "))
    }

    fn generate_clause(&mut self) -> String {
        match self.random.random_range(0..12) {
            0..3 => self.generate_match("MATCH", &LATER_PATTERNS),
            3..6 => self.generate_match("OPTIONAL MATCH", &LATER_PATTERNS),
            6 => {
                let (list, name) = (
                    self.generate_expression(&["@.l", "range(1, @.v)", "[@.v, @]"]),
                    self.create_name("x"),
                );
                self.values.push(name.clone());
                format!("UNWIND {list} AS {name}")
            }
            7 => {
                let (name, origin) = (self.create_name("p"), self.choose(&self.nodes.clone()));
                let target = if self.random.random_bool(0.3) {
                    format!("({})", self.choose(&self.nodes.clone()))
                } else {
                    self.fill_template("#")
                };
                self.values.extend([name.clone(), format!("length({name})")]);
                let arrow = self.choose(&["-[*]->", "-[*0..]-", "<-[:R*..2]-"]);
                let filter = self
                    .choose(&["", "", " WHERE all(x IN nodes(?) WHERE x.v > 0)"])
                    .replace('?', &name);
                format!("MATCH {name} = shortestPath(({origin}){arrow}{target}){filter}")
            }
            _ => self.generate_projection("WITH"),
        }
    }

    /// Returns a count of the matches of a chain whose nodes have filters of their own.
    pub(super) fn generate_count_query(&mut self) -> String {
        (self.nodes, self.values, self.name_count) = (Vec::new(), Vec::new(), 0);
        let template =
            self.choose(&["#~#~#", "#~#~#", "#~#~#~#", "#~# MATCH @~#", "#~# MATCH @~# MATCH @~#"]);
        let (pattern, mut predicates) = (self.fill_template(template), vec!["true".to_owned()]);
        for node in self.nodes.clone() {
            predicates.extend(
                self.choose(&[None, Some("v > 0"), Some("id <> 1")])
                    .map(|it| format!("{node}.{it}")),
            );
        }
        let keys = self.generate_expression(&["", "", "@.v, "]);
        format!("MATCH {pattern} WHERE {} RETURN {keys}count(*)", predicates.join(" AND "))
    }

    /// Returns a query for the distinct nodes that any of several origins reach.
    pub(super) fn generate_reachability_query(&mut self) -> String {
        (self.nodes, self.values, self.name_count) = (Vec::new(), Vec::new(), 0);
        let origins = self.generate_match("MATCH", &["#", "#~#"]);
        let arrow = self.choose(&["-[*]->", "<-[:R*]-", "-[:S*0..]-", "-[:S*]-", "-[* {w: 1}]->"]);
        let result = self.choose(&["DISTINCT $.id", "count(DISTINCT $)", "DISTINCT $.v LIMIT 2"]);
        let origin = self.choose(&self.nodes.clone());
        format!(
            "{origins} MATCH ({origin}){arrow}(end_node) RETURN {}",
            result.replace('$', "end_node")
        )
    }

    pub(super) fn generate_query(&mut self) -> String {
        (self.nodes, self.values, self.name_count, self.node_budget) =
            (Vec::new(), Vec::new(), 0, 6);
        let mut clauses = vec![self.generate_match("MATCH", &FIRST_PATTERNS)];
        while self.node_budget > 0 && clauses.len() < 4 && self.random.random_bool(0.6) {
            clauses.push(self.generate_clause());
        }
        clauses.push(self.generate_projection("RETURN"));
        clauses.join(" ")
    }
}
