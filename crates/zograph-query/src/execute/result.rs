//! The rows of a result, in which every node and relationship has its current columns.

use std::borrow::Cow;
use std::mem::{replace, take};
use std::sync::Arc;

use futures::TryStreamExt;
use indexmap::IndexSet;
use serde_json::json;
use tokio::time::Instant;

use super::aggregate::copy_slots;
use super::sink::position::CheckpointTracker;
use super::{Execution, RowSink, Rows, State};
use crate::error::{QueryError, Reason, Result};
use crate::memory::{Memory, Reservation};
use crate::plan::Slot;
use crate::value::{Entity, GroupKey, Path, Value};

/// The bytes of a column's name and entry in the JSON object of an entity.
const FIELD_BYTES: usize = 64;

pub(super) struct ResultBuilder {
    pub(super) rows: Vec<Vec<Value>>,
    /// Present for `UNION`.
    seen: Option<(IndexSet<GroupKey>, Reservation)>,
    /// The time at which the previous batch of a streamed result was sent.
    batch_start: Instant,
    /// The rows that this run has streamed before `rows`.
    sent_row_count: u64,
    /// The branches that have been added.
    branch_count: usize,
    byte_count: usize,
    limit_bytes: usize,
    reservation: Reservation,
}

fn list_entities(value: &Value, entities: &mut Vec<Arc<Entity>>) {
    match value {
        Value::Node(entity) | Value::Relationship(entity) => entities.push(Arc::clone(entity)),
        Value::List(_) | Value::Map(_) | Value::Path(_) => {
            value.list_children().for_each(|child| list_entities(child, entities))
        }
        _ => {}
    }
}

impl ResultBuilder {
    pub(super) fn new(is_distinct: bool, limit_bytes: usize, memory: &Memory) -> Self {
        let seen = is_distinct.then(|| (IndexSet::new(), memory.create_reservation()));
        Self {
            rows: Vec::new(),
            seen,
            batch_start: Instant::now(),
            sent_row_count: 0,
            branch_count: 0,
            byte_count: 0,
            limit_bytes,
            reservation: memory.create_reservation(),
        }
    }

    /// Adds the rows of the next branch of the query.
    pub(super) async fn add_rows<'a>(
        &mut self,
        execution: Execution<'a>,
        input: Rows<'a>,
        outputs: &'a [Slot],
    ) -> Result<()> {
        let (branch_index, start) = (self.branch_count, execution.get_start());
        self.branch_count += 1;
        if start.is_some_and(|start| branch_index < start.branch_index) {
            return Ok(());
        }
        if outputs.is_empty() {
            return input.try_for_each(|_| std::future::ready(Ok(()))).await;
        }
        let mut rows = execution.map_items(input, move |row| async move {
            let source_row = execution.find_source_row(branch_index, &row);
            Ok(Some((execution.load_entities(copy_slots(&row, outputs).0).await?, source_row)))
        });
        let row_count = self.sent_row_count + self.rows.len() as u64;
        let row_count = row_count.wrapping_add(start.map_or(0, |start| start.row_count));
        let mut tracker = CheckpointTracker::new(execution, branch_index, row_count);
        while let Some(((values, byte_count), source_row)) = rows.try_next().await? {
            if let Some((seen, reservation)) = &mut self.seen
                && !execution.insert_key(seen, GroupKey(values.clone()), reservation)?
            {
                continue;
            }
            self.byte_count += byte_count;
            if self.byte_count > self.limit_bytes {
                return Err(self.create_size_error(execution));
            }
            self.reservation.grow(execution.state.memory.track_values(&values)?)?;
            self.rows.push(values);
            tracker.add_row(source_row)?;
            let State { sink, memory, scheduler, .. } = execution.state;
            if let Some(sink) = sink
                && RowSink::is_batch_due(self.byte_count, sink.batch_bytes, self.batch_start)
            {
                let reservation = replace(&mut self.reservation, memory.create_reservation());
                self.sent_row_count += self.rows.len() as u64;
                let (rows, checkpoint) = (take(&mut self.rows), tracker.take_checkpoint());
                sink.send_partial(rows, checkpoint, reservation, scheduler).await?;
                (self.byte_count, self.batch_start) = (0, Instant::now());
            }
        }
        Ok(())
    }

    fn create_size_error(&self, execution: Execution<'_>) -> QueryError {
        let (limit_kib, row_count) = (self.limit_bytes / 1_024, self.rows.len());
        let prefix = format!("the result exceeds {limit_kib} KiB after {row_count} rows");
        if execution.state.sink.is_some() {
            Reason::LimitExceeded.to_error(format!("one row of the result exceeds {limit_kib} KiB"))
        } else if !execution.transaction.is_read_only() {
            Reason::ResultTooLarge
                .to_error(format!("{prefix}; add LIMIT, or return fewer properties"))
        } else {
            let version = execution.transaction.snapshot().version();
            let details = json!({"version": version, "columns": execution.plan.query.columns});
            let message = format!("{prefix}; add LIMIT, or stream it with /v1/query-stream");
            Reason::ResultTooLarge.to_error(message).with_details(details)
        }
    }
}

impl Execution<'_> {
    /// Loads the entities in `values`. Returns the values and their size.
    async fn load_entities(self, mut values: Vec<Value>) -> Result<(Vec<Value>, usize)> {
        let mut byte_count: usize = values.iter().map(Value::get_size).sum();
        self.state.scheduler.add_bytes(byte_count);
        let mut entities = Vec::new();
        values.iter().for_each(|value| list_entities(value, &mut entities));
        if entities.len() > 1 {
            Box::pin(self.prefetch_rows(entities.clone())).await;
        }
        for entity in &entities {
            let row = self.find_row(entity).await?;
            byte_count += row
                .iter()
                .flat_map(|row| &row.values)
                .map(|value| value.get_size() + FIELD_BYTES)
                .sum::<usize>();
        }
        if !entities.is_empty() && !self.changes.is_empty() {
            values = values.iter().map(|value| self.apply_changes(value)).collect::<Result<_>>()?;
        }
        Ok((values, byte_count))
    }

    /// Replaces the entities in `value` by ones that have their current rows.
    fn apply_changes(&self, value: &Value) -> Result<Value> {
        replace_entities(value, &|entity| {
            let row = self.changes.find_cached_row(entity)?;
            Some(Entity::new(&entity.table, entity.key.clone(), row.map(Cow::into_owned)))
        })
    }
}

/// Returns `value` with each entity for which `replace` returns another replaced.
fn replace_entities(
    value: &Value,
    replace: &impl Fn(&Entity) -> Option<Arc<Entity>>,
) -> Result<Value> {
    let apply_to_all = |values: &[Value]| {
        values.iter().map(|value| replace_entities(value, replace)).collect::<Result<Vec<_>>>()
    };
    match value {
        Value::Node(entity) | Value::Relationship(entity) => {
            Ok(replace(entity).map_or_else(|| value.clone(), Entity::into_value))
        }
        Value::List(list) => Value::create_list(apply_to_all(list)?),
        Value::Map(map) => Value::create_map(
            map.iter()
                .map(|(key, value)| Ok((Arc::clone(key), replace_entities(value, replace)?)))
                .collect::<Result<_>>()?,
        ),
        Value::Path(path) => Value::create_path(Path {
            nodes: apply_to_all(&path.nodes)?,
            relationships: apply_to_all(&path.relationships)?,
        }),
        _ => Ok(value.clone()),
    }
}
