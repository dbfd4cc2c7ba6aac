//! The part of Gherkin that the kit uses: backgrounds, scenarios, outlines, doc strings and tables.

#[derive(Clone, Default)]
pub(crate) struct Step {
    /// Without its keyword.
    pub(crate) text: String,
    pub(crate) doc_string: String,
    pub(crate) table: Vec<Vec<String>>,
}

#[derive(Clone, Default)]
pub(crate) struct Scenario {
    pub(crate) name: String,
    pub(crate) steps: Vec<Step>,
}

fn split_row(line: &str) -> Vec<String> {
    let (mut cells, mut cell) = (Vec::new(), String::new());
    let mut characters = line.chars().skip(1);
    while let Some(character) = characters.next() {
        match character {
            '|' => cells.push(std::mem::take(&mut cell).trim().to_owned()),
            '\\' => match characters.next() {
                Some('n') => cell.push('\n'),
                Some(escaped @ ('|' | '\\')) => cell.push(escaped),
                other => cell.extend(std::iter::once('\\').chain(other)),
            },
            _ => cell.push(character),
        }
    }
    cells
}

/// Returns one scenario per row of an `Examples` table.
fn expand_outline(name: &str, steps: &[Step], examples: &[Vec<String>]) -> Vec<Scenario> {
    let expand = |(number, values): (usize, &Vec<String>)| {
        let substitute = |text: &String| {
            examples[0]
                .iter()
                .zip(values)
                .fold(text.clone(), |text, (name, value)| text.replace(&format!("<{name}>"), value))
        };
        let steps = steps.iter().map(|step| Step {
            text: substitute(&step.text),
            doc_string: substitute(&step.doc_string),
            table: step.table.iter().map(|row| row.iter().map(substitute).collect()).collect(),
        });
        Scenario { name: format!("{name} #{number}"), steps: steps.collect() }
    };
    examples.iter().enumerate().skip(1).map(expand).collect()
}

pub(crate) fn parse_feature(text: &str) -> Vec<Scenario> {
    const EXAMPLES: &str = "Examples:";
    // The first element collects the steps of the background.
    let mut outlines = vec![Scenario::default()];
    let mut lines = text.lines().map(str::trim);
    while let Some(line) = lines.next() {
        if let Some(name) =
            line.strip_prefix("Scenario:").or_else(|| line.strip_prefix("Scenario Outline:"))
        {
            outlines
                .push(Scenario { name: name.trim().to_owned(), steps: outlines[0].steps.clone() });
        }
        let Some(Scenario { steps, .. }) = outlines.last_mut() else { continue };
        let step_text = ["Given ", "When ", "Then ", "And ", "But "]
            .iter()
            .find_map(|keyword| line.strip_prefix(keyword));
        if let Some(text) = step_text.or(line.starts_with(EXAMPLES).then_some(EXAMPLES)) {
            steps.push(Step { text: text.trim_end_matches('#').to_owned(), ..Step::default() });
        } else if let Some(step) = steps.last_mut() {
            if line.starts_with('|') {
                step.table.push(split_row(line));
            } else if line == r#"""""# {
                step.doc_string = lines
                    .by_ref()
                    .take_while(|other| *other != line)
                    .collect::<Vec<_>>()
                    .join("\n");
            }
        }
    }
    let expand = |outline: Scenario| {
        let (examples, steps): (Vec<_>, Vec<_>) =
            outline.steps.iter().cloned().partition(|step| step.text == EXAMPLES);
        if examples.is_empty() {
            return vec![outline];
        }
        examples
            .iter()
            .flat_map(|examples| expand_outline(&outline.name, &steps, &examples.table))
            .collect()
    };
    outlines.into_iter().skip(1).flat_map(expand).collect()
}
