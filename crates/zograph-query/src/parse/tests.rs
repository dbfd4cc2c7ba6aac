//! Generated queries, each printed twice: with few parentheses and with keywords as bare names, and
//! with every operand in parentheses and every name quoted. Both must give the same tree.

use itertools::Itertools;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use regex::Regex;

use super::{Body, parse_statement};

/// The words that are valid as variables. Those in [`OTHER_NAMES`] are not, without backticks.
const VARIABLES: &str = "x paths path all any none single count collect exists reduce match optional
    with where return unwind order by skip limit offset asc desc union call yield create merge on set
    remove delete detach in is and or xor starts ends contains else end trail shortest group
    index table load use nan shortestPath größe";
const OTHER_NAMES: &str = "not case when then distinct as null true false";

/// In a template, `E` is an expression, `O` the operand of a postfix operator, `V` a variable, `N`
/// any name, `L` a label expression, `P` a path and `C` a clause.
const OPERANDS: [&str; 22] = [
    "O . N",
    "O [ E ]",
    "O [ E .. ]",
    "O { . N , N : E , V , . * }",
    "[ E , E ]",
    "{ N : E , N : E }",
    "coalesce ( $0 , E )",
    "a . b ( DISTINCT E )",
    "count ( * )",
    "CASE WHEN E THEN E ELSE E END",
    "CASE E WHEN E , E THEN E WHEN E THEN E END",
    "[ V IN E ]",
    "[ V IN E WHERE E ]",
    "[ V IN E | E ]",
    "[ V IN E WHERE E | E ]",
    "any ( V IN E WHERE E )",
    "reduce ( V = E , V IN E | E )",
    "[ P | E ]",
    "[ V = P WHERE E | E ]",
    "EXISTS { P WHERE E }",
    "COUNT { V = P , P }",
    "COLLECT { C RETURN E }",
];
/// Each template with its precedence, and the lowest precedence of each `E` without parentheses.
const OPERATORS: [(&str, u8, [u8; 3]); 18] = [
    ("E OR E", 1, [2; 3]),
    ("E XOR E", 2, [2, 3, 0]),
    ("E AND E AND E", 3, [4; 3]),
    ("NOT E", 4, [4; 3]),
    ("P", 4, [0; 3]),
    ("E = E", 5, [6; 3]),
    ("E < E <> E", 5, [6; 3]),
    ("E IN E", 6, [6, 7, 0]),
    ("E STARTS WITH E", 6, [6, 7, 0]),
    ("E =~ E", 6, [6, 7, 0]),
    ("E IS NOT NULL", 6, [6; 3]),
    ("E : L", 6, [7; 3]),
    ("E || E", 7, [7, 8, 0]),
    ("E - E", 8, [8, 9, 0]),
    ("E * E", 9, [9, 10, 0]),
    ("E % E", 9, [9, 10, 0]),
    ("E ^ E", 10, [10, 11, 0]),
    ("- E", 11, [11; 3]),
];
const OPERAND_PRECEDENCE: u8 = 12;
const CLAUSES: [&str; 11] = [
    "MATCH P , V = P WHERE E",
    "OPTIONAL MATCH V = shortestPath ( P )",
    "UNWIND E AS V",
    "WITH E AS V , V ORDER BY E DESC , E SKIP E LIMIT E WHERE E",
    "WITH DISTINCT * , E AS V",
    "CREATE P",
    "MERGE P ON CREATE SET V . N = E ON MATCH SET V += E , V = E",
    "SET V . N = E , V : L",
    "REMOVE V . N",
    "DETACH DELETE E , E",
    "CALL N . N ( E ) YIELD N AS V WHERE E",
];
const PATHS: [&str; 5] = [
    "( V ) - - > ( : L )",
    "( V : L { N : E } ) < - [ V : L * 1 .. ] - ( )",
    "( ) - [ : N | : N { N : E } ] - ( V WHERE E ) < - - ( V : N : N )",
    "( V IS m ) - [ V WHERE E ] - > { 1 , 2 } ( V $p )",
    "( : L ) - - + ( { N : E } )",
];
const LABELS: [&str; 5] = ["N", "m | n", "! N & %", "( N | N ) & N", "m & ! n | o"];

/// The two texts of one query.
struct Printer {
    random: StdRng,
    texts: [String; 2],
}

impl Printer {
    fn write_words(&mut self, plain: &str, explicit: &str) {
        self.texts[0] += &format!("{plain} ");
        self.texts[1] += &format!("{explicit} ");
    }

    fn write_name(&mut self, names: &str) {
        let names: Vec<_> = names.split_whitespace().collect();
        let name = names[self.random.random_range(0..names.len())];
        self.write_words(name, &format!("`{name}`"));
    }

    fn write_any(&mut self, templates: &[&str], depth: usize) {
        let template = templates.choose(&mut self.random).unwrap();
        self.write_template(template, [0; 3], depth);
    }

    fn write_template(&mut self, template: &str, min_precedences: [u8; 3], depth: usize) {
        let mut min_precedences = min_precedences.into_iter();
        for word in template.split(' ') {
            match word {
                "E" => self.write_expression(min_precedences.next().unwrap_or(0), depth),
                "O" => self.write_expression(OPERAND_PRECEDENCE, depth),
                "V" => self.write_name(VARIABLES),
                "N" => self.write_name(&format!("{VARIABLES} {OTHER_NAMES}")),
                "L" => self.write_any(&LABELS, depth),
                "P" => self.write_any(&PATHS, depth),
                "C" => self.write_any(&CLAUSES, depth),
                _ => self.write_words(word, word),
            }
        }
    }

    fn write_expression(&mut self, min_precedence: u8, depth: usize) {
        let (template, precedence, min_precedences) = match self.random.random_range(0..3) {
            1 if depth > 0 => *OPERATORS.choose(&mut self.random).unwrap(),
            2 if depth > 0 => {
                (*OPERANDS.choose(&mut self.random).unwrap(), OPERAND_PRECEDENCE, [0; 3])
            }
            _ => (
                *["V", "V", "-1", "'a'", "$p", "null"].choose(&mut self.random).unwrap(),
                OPERAND_PRECEDENCE,
                [0; 3],
            ),
        };
        let [opening, closing] = if precedence < min_precedence { ["(", ")"] } else { [""; 2] };
        self.write_words(opening, "(");
        self.write_template(template, min_precedences, depth.saturating_sub(1));
        self.write_words(closing, ")");
    }
}

/// Returns the tree of `text` without its spans and parentheses.
fn describe_tree(text: &str, span_pattern: &Regex) -> String {
    let syntax =
        parse_statement(text).unwrap_or_else(|error| panic!("{}\n{text}", error.into_error(text)));
    let Body::Query(query) = syntax.body else { panic!("{text} is not a query") };
    let tree = span_pattern
        .replace_all(&format!("{query:?}"), "")
        .replace("Node { kind: Parenthesized(", "<");
    let (mut description, mut open_brackets, mut characters) =
        (String::new(), Vec::new(), tree.chars());
    while let Some(character) = characters.next() {
        if matches!(character, '<' | '(') {
            open_brackets.push(character);
        }
        match character {
            '<' => {}
            ')' if open_brackets.pop() == Some('<') => _ = characters.nth(1),
            _ => description.push(character),
        }
    }
    description
}

fn generate_texts(seed: u64) -> [String; 2] {
    let mut printer = Printer { random: StdRng::seed_from_u64(seed), texts: Default::default() };
    let definitions = VARIABLES.split_whitespace().map(|name| format!("1 AS {name}")).join(", ");
    printer.write_words(&format!("WITH {definitions}"), &format!("WITH {definitions}"));
    printer.write_any(&["C C RETURN E AS N", "C RETURN E , E UNION ALL RETURN E ORDER BY E"], 3);
    printer.texts
}

#[test]
fn generated_queries_parse_as_their_unambiguous_form() {
    let span_pattern = Regex::new(r"(, span: )?Span \{ start: \d+, end: \d+ \}").unwrap();
    for seed in 0..3_000 {
        let [plain, explicit] = generate_texts(seed);
        let is_same =
            describe_tree(&plain, &span_pattern) == describe_tree(&explicit, &span_pattern);
        assert!(is_same, "seed {seed}:\n{plain}\n{explicit}");
    }
}

#[test]
fn a_damaged_query_parses_or_has_an_error_with_a_position() {
    let (mut random, mut error_count) = (StdRng::seed_from_u64(0), 0);
    for seed in 0..3_000 {
        let [plain, _] = generate_texts(seed);
        let mut words: Vec<_> = plain.split_whitespace().collect();
        let first_generated = 1 + 3 * VARIABLES.split_whitespace().count();
        let [index, other] = [(); 2].map(|()| random.random_range(first_generated..words.len()));
        match seed % 3 {
            0 => words.swap(index, other),
            1 => _ = words.remove(index),
            _ => words[index] = ["'\\é'", "`\\u12é`", "/*", "$`", "0x", "1e999", "§"][other % 7],
        }
        let text = words.join(" ");
        if let Err(error) = parse_statement(&text) {
            assert!(error.into_error(&text).get_details()["column"].is_u64(), "{text}");
            error_count += 1;
        }
    }
    assert!(error_count > 2_000, "only {error_count} damaged queries are refused");
}
