//! The kit's notation for values, into which expected and actual results are both converted.

use std::collections::BTreeMap;

use anyhow::{Context, Result, bail, ensure};
use serde_json::Value as Json;
use zograph_query::{Entity, Value};

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Literal {
    /// Null, a boolean or a number, as canonical text in which `1` and `1.0` differ.
    Scalar(String),
    String(String),
    List(Vec<Literal>),
    Map(BTreeMap<String, Literal>),
    /// The sorted labels and the map of properties.
    Node(Vec<String>, Box<Literal>),
    Relationship(Vec<String>, Box<Literal>),
    /// The first node, then per relationship whether it points forward, itself and the next node.
    Path(Box<Literal>, Vec<(bool, Literal, Literal)>),
}

fn convert_float(float: f64) -> Literal {
    Literal::Scalar(format!("{:?}", float + 0.0))
}

/// Converts RFC 3339 to the kit's notation, which omits zero seconds and has 3, 6 or 9 decimals.
fn convert_time(text: &str) -> Literal {
    let (minutes, remainder) = text.split_at("0000-00-00T00:00".len());
    let (seconds, zone) = remainder.split_at(remainder.find(['Z', '+', '-']).unwrap_or(0));
    let padding = seconds.split_once('.').map_or(0, |(_, digits)| (9 - digits.len()) % 3);
    let seconds = if seconds == ":00" { "" } else { seconds };
    Literal::String(format!("{minutes}{seconds}{}{zone}", "0".repeat(padding)))
}

fn convert_entity(entity: &Entity) -> (Vec<String>, Box<Literal>) {
    let properties = entity
        .list_properties()
        .into_iter()
        .map(|(name, value)| (name.to_owned(), Literal::from(value)));
    (
        entity.get_label().map(str::to_owned).into_iter().collect(),
        Box::new(Literal::Map(properties.collect())),
    )
}

impl From<&Value> for Literal {
    fn from(value: &Value) -> Self {
        match value {
            Value::Float(float) => convert_float(*float),
            Value::DateTime(time) => convert_time(&time.to_string()),
            Value::Timestamp(_) => convert_time(value.to_json().as_str().unwrap_or_default()),
            Value::List(list) => Self::List(list.iter().map(Self::from).collect()),
            Value::Map(map) => {
                Self::Map(map.iter().map(|(key, value)| (key.to_string(), value.into())).collect())
            }
            Value::Node(entity) | Value::Relationship(entity) => {
                let (labels, properties) = convert_entity(entity);
                if matches!(value, Value::Node(_)) {
                    Self::Node(labels, properties)
                } else {
                    Self::Relationship(labels, properties)
                }
            }
            Value::Path(path) => {
                let steps = path.relationships.iter().zip(&path.nodes[1..]).enumerate();
                let steps = steps.map(|(index, (relationship, node))| {
                    (path.is_forward(index), relationship.into(), node.into())
                });
                Self::Path(Box::new((&path.nodes[0]).into()), steps.collect())
            }
            other => match other.to_json() {
                Json::String(text) => Self::String(text),
                json => Self::Scalar(json.to_string()),
            },
        }
    }
}

impl Literal {
    pub(crate) fn parse(text: &str) -> Result<Self> {
        let mut parser = Parser(text);
        let literal =
            parser.parse_value().with_context(|| format!("cannot parse the value {text}"))?;
        ensure!(parser.0.trim().is_empty(), "cannot parse the end of the value {text}");
        Ok(literal)
    }

    pub(crate) fn to_json(&self) -> Result<Json> {
        Ok(match self {
            Self::Scalar(text) => serde_json::from_str(text)?,
            Self::String(text) => text.as_str().into(),
            Self::List(list) => list.iter().map(Self::to_json).collect::<Result<_>>()?,
            Self::Map(map) => {
                map.iter().map(|(key, value)| Ok((key, value.to_json()?))).collect::<Result<_>>()?
            }
            _ => bail!("a parameter cannot be a node, a relationship or a path"),
        })
    }

    pub(crate) fn sort_lists(&mut self) {
        match self {
            Self::List(list) => {
                list.iter_mut().for_each(Self::sort_lists);
                list.sort();
            }
            Self::Map(map) => map.values_mut().for_each(Self::sort_lists),
            Self::Node(_, properties) | Self::Relationship(_, properties) => {
                properties.sort_lists()
            }
            _ => {}
        }
    }
}

/// The text that remains to be parsed.
struct Parser<'a>(&'a str);

impl Parser<'_> {
    fn accept_prefix(&mut self, prefix: &str) -> bool {
        self.0 = self.0.trim_start();
        self.0.strip_prefix(prefix).map(|remainder| self.0 = remainder).is_some()
    }

    fn expect_prefix(&mut self, prefix: &str) -> Result<()> {
        ensure!(self.accept_prefix(prefix), "expected {prefix}");
        Ok(())
    }

    fn parse_word(&mut self) -> Result<String> {
        if self.accept_prefix("`") {
            return self.parse_quoted('`');
        }
        let end = self
            .0
            .find(|character: char| character.is_whitespace() || ",:)]}{".contains(character));
        let word;
        (word, self.0) = self.0.split_at(end.unwrap_or(self.0.len()));
        Ok(word.to_owned())
    }

    fn parse_quoted(&mut self, quote: char) -> Result<String> {
        let (mut text, mut characters) = (String::new(), self.0.chars());
        loop {
            match characters.next().context("a string is not closed")? {
                '\\' => match characters.next() {
                    Some('n') => text.push('\n'),
                    Some('t') => text.push('\t'),
                    Some(escaped @ ('\\' | '\'')) => text.push(escaped),
                    other => text.extend(std::iter::once('\\').chain(other)),
                },
                character if character == quote => break,
                character => text.push(character),
            }
        }
        self.0 = characters.as_str();
        Ok(text)
    }

    fn parse_items<T>(
        &mut self,
        closer: &str,
        parse_item: impl Fn(&mut Self) -> Result<T>,
    ) -> Result<Vec<T>> {
        let mut items = Vec::new();
        while !self.accept_prefix(closer) {
            if !items.is_empty() {
                self.expect_prefix(",")?;
            }
            items.push(parse_item(self)?);
        }
        Ok(items)
    }

    fn parse_entity(&mut self, closer: &str) -> Result<(Vec<String>, Box<Literal>)> {
        let mut labels = Vec::new();
        while self.accept_prefix(":") {
            labels.push(self.parse_word()?);
        }
        labels.sort();
        let properties = if self.0.starts_with('{') {
            self.parse_value()?
        } else {
            Literal::Map(BTreeMap::new())
        };
        self.expect_prefix(closer)?;
        Ok((labels, Box::new(properties)))
    }

    fn parse_value(&mut self) -> Result<Literal> {
        if self.accept_prefix("'") {
            return self.parse_quoted('\'').map(Literal::String);
        }
        if self.accept_prefix("(") {
            return self
                .parse_entity(")")
                .map(|(labels, properties)| Literal::Node(labels, properties));
        }
        if self.accept_prefix("[") {
            if self.0.starts_with(':') {
                return self
                    .parse_entity("]")
                    .map(|(labels, properties)| Literal::Relationship(labels, properties));
            }
            return self.parse_items("]", Self::parse_value).map(Literal::List);
        }
        if self.accept_prefix("{") {
            let entries = self.parse_items("}", |parser| {
                let key = parser.parse_word()?;
                parser.expect_prefix(":")?;
                Ok((key, parser.parse_value()?))
            });
            return Ok(Literal::Map(entries?.into_iter().collect()));
        }
        if self.accept_prefix("<") {
            let (start, mut steps) = (self.parse_value()?, Vec::new());
            while !self.accept_prefix(">") {
                let is_forward = !self.accept_prefix("<");
                self.expect_prefix("-")?;
                let relationship = self.parse_value()?;
                self.expect_prefix(if is_forward { "->" } else { "-" })?;
                steps.push((is_forward, relationship, self.parse_value()?));
            }
            return Ok(Literal::Path(Box::new(start), steps));
        }
        let word = self.parse_word()?;
        if ["null", "true", "false"].contains(&word.as_str()) {
            return Ok(Literal::Scalar(word));
        }
        Ok(match word.parse::<i64>() {
            Ok(integer) => Literal::Scalar(integer.to_string()),
            Err(_) => convert_float(word.parse()?),
        })
    }
}
