//! Fits a response into an agent's context while keeping it valid JSON.

use serde_json::{Value, json};

const NOTICE: &str =
    "The result was too large: lists were shortened. Ask for less with a limit or a filter.";

/// Returns `response` as JSON of at most `max_bytes`, which must exceed the notice's length.
///
/// Only the outermost lists are shortened, so every row that is shown is whole and exact.
pub(super) fn truncate_output(mut response: Value, max_bytes: usize) -> String {
    let mut text = response.to_string();
    while text.len() > max_bytes {
        let Some(fields) = response.as_object_mut() else { break };
        // The cursor would continue after the omitted rows.
        fields.remove("next_cursor");
        fields.insert("truncated".to_owned(), NOTICE.into());
        let mut lists = Vec::new();
        collect_outermost_lists(&mut response, &mut lists);
        let Some(list) = lists.into_iter().max_by_key(|list| json!(list).to_string().len()) else {
            break;
        };
        let kept_count = (list.len() * max_bytes / text.len()).min(list.len() * 9 / 10);
        list.truncate(kept_count);
        text = response.to_string();
    }
    if text.len() > max_bytes { json!({"truncated": NOTICE}).to_string() } else { text }
}

fn collect_outermost_lists<'a>(value: &'a mut Value, lists: &mut Vec<&'a mut Vec<Value>>) {
    match value {
        Value::Array(items) if !items.is_empty() => lists.push(items),
        Value::Object(fields) => {
            fields.values_mut().for_each(|field| collect_outermost_lists(field, lists))
        }
        _ => {}
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn output_keeps_a_prefix_of_whole_rows_and_drops_the_cursor() {
        let rows: Vec<_> = (0..500).map(|index| json!([index, "é".repeat(index % 40)])).collect();
        let response =
            json!({"version": 7, "columns": ["a", "b"], "rows": rows, "next_cursor": "c"});
        assert_eq!(truncate_output(response.clone(), 1 << 20), response.to_string());
        for max_bytes in (1_000..20_000).step_by(997) {
            let text = truncate_output(response.clone(), max_bytes);
            assert!(
                (max_bytes / 3..=max_bytes).contains(&text.len()),
                "{} of {max_bytes}",
                text.len()
            );
            let output: Value = serde_json::from_str(&text).unwrap();
            assert!(rows.starts_with(output["rows"].as_array().unwrap()));
            assert_eq!(
                (&output["columns"], output.get("next_cursor")),
                (&response["columns"], None)
            );
            assert_eq!(output["truncated"], NOTICE);
        }
    }

    #[test]
    fn output_without_lists_is_still_bounded() {
        let output = truncate_output(json!({"plan": "x".repeat(5_000)}), 1_000);
        assert_eq!(output, json!({"truncated": NOTICE}).to_string());
    }
}
