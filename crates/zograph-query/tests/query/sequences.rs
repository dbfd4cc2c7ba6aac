//! Random sequences of writes and lookups have the same effect in one statement as in several.

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use serde_json::json;

use crate::harness::Session;

const SEQUENCE_COUNT: u64 = 200;

const SCRIPT: &str = "
    CREATE NODE TABLE File(id INT64 PRIMARY KEY, v INT64);
    CREATE NODE TABLE Symbol(id INT64 PRIMARY KEY, file INT64, v INT64, OWNED BY File VIA file);
    CREATE NODE TABLE Log(id INT64 PRIMARY KEY, v INT64[]);
    CREATE REL TABLE Calls(FROM Symbol TO Symbol, v INT64); CREATE INDEX ON Symbol(v);
    CREATE REL TABLE Imports(FROM File TO File, v INT64, OWNED BY File VIA FROM);
    UNWIND [0, 1] AS i CREATE (f:File {id: i, v: 0})-[:Imports {v: 0}]->(f),
        (s:Symbol {id: i, file: i, v: 0})-[:Calls {v: 0}]->(s);";

/// Each `#` is a random key, and `?` the number of the step.
const STEPS: [&str; 12] = [
    "MATCH (f:File {id: #}) DETACH DELETE f",
    "MATCH (f:File {id: #}) DETACH DELETE f",
    "MATCH (s:Symbol {id: #}) DETACH DELETE s",
    "MERGE (f:File {id: #}) MERGE (s:Symbol {id: #}) ON CREATE SET s.v = ? SET s.file = f.id",
    "MATCH (s:Symbol) SET s.v = s.v + 1",
    "MATCH ()-[r]->() SET r.v = r.v + 1",
    "MATCH (a:Symbol {id: #}), (b:Symbol {id: #}) MERGE (a)-[r:Calls]->(b) ON CREATE SET r.v = ?",
    "MATCH (a:File {id: #}), (b:File) MERGE (a)-[r:Imports]->(b) ON CREATE SET r.v = ?",
    "CREATE (:Log {id: ?, v: COLLECT { MATCH (s:Symbol {id: #}) RETURN s.v }})",
    "CREATE (:Log {id: ?, v: COLLECT { MATCH (s:Symbol) WHERE s.v IN [0, 1] RETURN s.file }})",
    "CREATE (:Log {id: ?, v: COLLECT { MATCH ()-[r {from: #, to: #}]->() RETURN r.v }})",
    "CREATE (:Log {id: ?, v: COLLECT { MATCH ()-[r]-(n) RETURN r.v + n.v }})",
];

fn generate_step(random: &mut StdRng, step: usize) -> String {
    let template = STEPS.choose(random).unwrap().replace('?', &step.to_string());
    template
        .chars()
        .map(|it| if it == '#' { ['0', '1'][random.random_range(0..2)] } else { it })
        .collect()
}

#[tokio::test]
async fn a_sequence_of_subqueries_equals_the_same_sequence_of_statements() {
    for seed in 0..SEQUENCE_COUNT {
        let mut random = StdRng::seed_from_u64(seed);
        let steps: Vec<_> = (0..8).map(|step| generate_step(&mut random, step)).collect();
        let statement: String = steps.iter().map(|step| format!("CALL () {{ {step} }} ")).collect();
        let mut graphs = Vec::new();
        for script in [statement.clone(), steps.join(";")] {
            let mut session = Session::create(&format!("{SCRIPT} {script};")).await;
            let nodes = session.get_rows("MATCH (n) RETURN n").await;
            graphs.push(json!([nodes, session.get_rows("MATCH ()-[r]->() RETURN r").await]));
        }
        assert_eq!(graphs[0], graphs[1], "seed {seed}: {statement}");
    }
}
