//! Grouping and duplicate removal.
//!
//! The tables are `IndexMap`s also because those store hashes: growing one, which cannot yield,
//! hashes no key again.

use async_fn_stream::try_fn_stream;
use futures::{StreamExt, TryStreamExt};
use indexmap::{IndexMap, IndexSet};
use itertools::Itertools;
use smallvec::SmallVec;

use super::sort::RUN_ROWS;
use super::{Execution, Row, Rows};
use crate::error::{Result, WithSpan};
use crate::function::aggregate::Accumulator;
use crate::memory::Reservation;
use crate::plan::{Aggregate, GroupOrder, Slot};
use crate::value::{CompactId, GroupKey, Value};

/// The bytes of a hash table entry besides its values.
const ENTRY_BYTES: usize = 64;

pub(super) fn copy_slots(row: &Row, slots: &[Slot]) -> GroupKey {
    GroupKey(slots.iter().map(|&slot| row[slot].clone()).collect())
}

/// The values that a `DISTINCT` aggregate has had, each with the position of its group.
#[derive(Default)]
struct SeenValues {
    entities: IndexSet<(usize, CompactId)>,
    others: IndexSet<GroupKey>,
}

impl<'a> Execution<'a> {
    /// Counts the work of hashing `key`, and returns the bytes that a table holding it must count.
    fn measure_key(self, key: &GroupKey) -> Result<usize> {
        self.state.scheduler.add_bytes(key.0.iter().map(Value::get_size).sum());
        Ok(self.state.memory.track_values(&key.0)? + ENTRY_BYTES)
    }

    /// Adds `key` to `seen`, and returns whether it is new.
    pub(super) fn insert_key(
        self,
        seen: &mut IndexSet<GroupKey>,
        key: GroupKey,
        reservation: &mut Reservation,
    ) -> Result<bool> {
        let byte_count = self.measure_key(&key)?;
        let is_new = seen.insert(key);
        reservation.grow(if is_new { byte_count } else { 0 })?;
        Ok(is_new)
    }

    /// Adds `value` to the values of `group`, and returns whether it is new.
    fn insert_value(
        self,
        seen: &mut SeenValues,
        group: usize,
        value: &Value,
        reservation: &mut Reservation,
    ) -> Result<bool> {
        let Some(entity) = value.as_entity() else {
            let key = GroupKey(vec![group.into(), value.clone()]);
            return self.insert_key(&mut seen.others, key, reservation);
        };
        let id = CompactId::new(entity);
        let byte_count = id.get_entry_size();
        let is_new = seen.entities.insert((group, id));
        reservation.grow(if is_new { byte_count } else { 0 })?;
        Ok(is_new)
    }

    pub(super) fn remove_duplicates(self, input: Rows<'a>, slots: &'a [Slot]) -> Rows<'a> {
        let (mut seen, mut reservation) = (IndexSet::new(), self.state.memory.create_reservation());
        let filter = move |row: Row| {
            let is_new = self.insert_key(&mut seen, copy_slots(&row, slots), &mut reservation);
            std::future::ready(is_new.map(|is_new| is_new.then_some(row)))
        };
        input.try_filter_map(filter).boxed()
    }

    /// Returns one copy of `template` per group, with the keys and the aggregates set.
    pub(super) fn aggregate_rows(
        self,
        mut input: Rows<'a>,
        keys: &'a [Slot],
        aggregates: &'a [Aggregate],
        order: GroupOrder,
        template: Row,
    ) -> Rows<'a> {
        try_fn_stream(move |output| async move {
            let create_group = || {
                aggregates
                    .iter()
                    .map(|aggregate| Accumulator::new(aggregate.function))
                    .collect::<Vec<_>>()
            };
            let mut reservation = self.state.memory.create_reservation();
            let mut groups = IndexMap::new();
            if keys.is_empty() {
                groups.insert(GroupKey(Vec::new()), create_group());
            }
            let mut seen: Vec<_> = aggregates.iter().map(|_| SeenValues::default()).collect();
            while let Some(row) = input.try_next().await? {
                let mut position = 0;
                if !keys.is_empty() {
                    let key = copy_slots(&row, keys);
                    let (byte_count, group_count) = (self.measure_key(&key)?, groups.len());
                    let entry = groups.entry(key);
                    position = entry.index();
                    entry.or_insert_with(create_group);
                    if position == group_count {
                        reservation
                            .grow(byte_count + aggregates.len() * size_of::<Accumulator>())?;
                    }
                }
                for ((aggregate, accumulator), seen) in
                    aggregates.iter().zip(&mut groups[position]).zip(&mut seen)
                {
                    let arguments: SmallVec<[Value; 2]> =
                        aggregate.arguments.iter().map(|&slot| row[slot].clone()).collect();
                    if let Some(value) = arguments.first() {
                        if value.is_null()
                            || aggregate.is_distinct
                                && !self.insert_value(seen, position, value, &mut reservation)?
                        {
                            continue;
                        }
                        if accumulator.retains_next_value(aggregate.function) {
                            reservation.grow(self.state.memory.track_value(value)?)?;
                        }
                    }
                    match (accumulator, aggregate.weight) {
                        (Accumulator::Count(count), Some(slot)) => {
                            *count += row[slot].to_integer()? as usize;
                        }
                        (accumulator, _) => accumulator
                            .add_row(aggregate.function, &arguments)
                            .with_span(aggregate.span)?,
                    }
                }
            }
            drop(seen);
            // A sort cannot yield, so the groups are sorted in runs and merged.
            let (mut groups, mut runs) = (groups.into_iter(), Vec::new());
            let is_sorted = order == GroupOrder::Key;
            while groups.len() > 0 {
                let mut run = groups
                    .by_ref()
                    .take(if is_sorted { RUN_ROWS } else { usize::MAX })
                    .collect_vec();
                if is_sorted {
                    run.sort_unstable_by(|left, right| left.0.compare(&right.0));
                }
                self.state.scheduler.add_work_and_yield(2 * run.len()).await;
                runs.push(run);
            }
            drop(groups);
            let is_less =
                |left: &(GroupKey, _), right: &(GroupKey, _)| left.0.compare(&right.0).is_lt();
            for (key, accumulators) in runs.into_iter().kmerge_by(is_less) {
                self.state.scheduler.add_work_and_yield(1).await;
                let mut row = template.clone();
                keys.iter().zip(key.0).for_each(|(&slot, value)| row[slot] = value);
                for (aggregate, accumulator) in aggregates.iter().zip(accumulators) {
                    row[aggregate.output] =
                        accumulator.into_value(aggregate.function).with_span(aggregate.span)?;
                }
                output.emit(row).await;
            }
            Ok(())
        })
        .boxed()
    }
}
