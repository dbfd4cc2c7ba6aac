//! Numbers the distinct values and the distinct rows of batches.

use std::hash::{Hash, Hasher};

use async_fn_stream::try_fn_stream;
use foldhash::HashMap;
use futures::{StreamExt, TryStreamExt};
use zograph_graph::ScalarType;

use super::{Batch, BatchExecution, Batches};
use crate::columnar::{Codebook, NULL_INDEX, Scalars, Vector};
use crate::error::Result;
use crate::memory::Memory;
use crate::plan::Slot;
use crate::plan::batch::WEIGHT;
use crate::value::operators::create_overflow_error;
use crate::value::{Value, hash_value, order_values};

/// A value as a hash key, with the equivalence of `DISTINCT`.
struct ValueKey(Value);

impl PartialEq for ValueKey {
    fn eq(&self, other: &Self) -> bool {
        order_values(&self.0, &other.0).is_eq()
    }
}

impl Eq for ValueKey {}

impl Hash for ValueKey {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        hash_value(&self.0, hasher);
    }
}

/// Returns the bytes of a hash table with `capacity` entries of type `T`.
pub(super) fn measure_table<T>(capacity: usize) -> usize {
    capacity * 8 / 7 * (size_of::<T>() + 1)
}

/// Gives equal values equal numbers; 0 is null. It hashes values only after they have had two forms.
#[derive(Default)]
pub(super) struct Interner {
    form: Form,
    /// An upper bound on the numbers so far.
    pub(super) max_number: u32,
    value_bytes: usize,
}

#[derive(Default)]
enum Form {
    #[default]
    Unknown,
    /// A number is a code plus 1. With whether each number has occurred.
    Codes(Codebook, Vec<bool>),
    Bits(ScalarType, HashMap<i64, u32>),
    Values(HashMap<ValueKey, u32>),
}

impl Interner {
    pub(super) fn intern_values(
        &mut self,
        vector: &Vector,
        length: usize,
        memory: &Memory,
    ) -> Result<Vec<u32>> {
        let max_number = &mut self.max_number;
        let mut create_number = || {
            *max_number += 1;
            *max_number
        };
        match (&mut self.form, vector) {
            (_, Vector::Constant(Value::Null)) => return Ok(vec![0; length]),
            (Form::Unknown, Vector::Coded(codebook, _)) => {
                self.form = Form::Codes(codebook.clone(), Vec::new())
            }
            (Form::Unknown, Vector::Scalars(scalars))
                if scalars.scalar_type != ScalarType::Float64 =>
            {
                self.form = Form::Bits(scalars.scalar_type, HashMap::default());
            }
            (Form::Codes(own, is_seen), Vector::Coded(codebook, codes))
                if own.is_same(codebook) =>
            {
                let numbers: Vec<_> = codes.iter().map(|code| code.wrapping_add(1)).collect();
                *max_number = numbers.iter().copied().fold(*max_number, u32::max);
                is_seen.resize(*max_number as usize + 1, false);
                numbers.iter().for_each(|&number| is_seen[number as usize] = true);
                return Ok(numbers);
            }
            (Form::Bits(own_type, numbers), Vector::Scalars(scalars))
                if *own_type == scalars.scalar_type =>
            {
                let intern = |(row, &bits)| {
                    if scalars.is_null(row) {
                        0
                    } else {
                        *numbers.entry(bits).or_insert_with(&mut create_number)
                    }
                };
                return Ok(scalars.bits.iter().enumerate().map(intern).collect());
            }
            (Form::Values(numbers), _) => {
                let (mut results, mut previous) = (Vec::with_capacity(length), HashMap::default());
                for row in 0..length {
                    let code =
                        if let Vector::Coded(_, codes) = vector { Some(codes[row]) } else { None };
                    let mut number = if vector.is_null(row) {
                        Some(0)
                    } else {
                        code.and_then(|it| previous.get(&it).copied())
                    };
                    if number.is_none() {
                        let (value, old_count) = (vector.get_value(row), numbers.len());
                        let byte_count = memory.track_value(&value)?;
                        number = Some(
                            *numbers.entry(ValueKey(value)).or_insert_with(&mut create_number),
                        );
                        self.value_bytes += byte_count * (numbers.len() - old_count);
                        previous.extend(code.zip(number));
                    }
                    results.extend(number);
                }
                return Ok(results);
            }
            _ => self.convert_to_values(),
        }
        self.intern_values(vector, length, memory)
    }

    fn convert_to_values(&mut self) {
        let (numbers, vector): (Vec<u32>, _) = match std::mem::take(&mut self.form) {
            Form::Codes(codebook, is_seen) => {
                let numbers: Vec<_> =
                    (1..is_seen.len() as u32).filter(|&number| is_seen[number as usize]).collect();
                let codes = numbers.iter().map(|number| number - 1).collect();
                (numbers, Vector::Coded(codebook, codes))
            }
            Form::Bits(scalar_type, numbers) => {
                let (bits, numbers) = numbers.into_iter().unzip();
                (numbers, Vector::Scalars(Scalars::new(scalar_type, bits)))
            }
            _ => (Vec::new(), Vector::NULL),
        };
        let entries = numbers
            .into_iter()
            .enumerate()
            .map(|(row, number)| (ValueKey(vector.get_value(row)), number));
        let entries: Vec<_> = entries.collect();
        self.value_bytes = entries.iter().map(|(key, _)| key.0.get_size()).sum();
        self.form = Form::Values(entries.into_iter().collect());
    }

    pub(super) fn get_byte_count(&self) -> usize {
        match &self.form {
            Form::Unknown => 0,
            Form::Codes(_, is_seen) => is_seen.len(),
            Form::Bits(_, numbers) => measure_table::<(i64, u32)>(numbers.capacity()),
            Form::Values(numbers) => {
                self.value_bytes + measure_table::<(ValueKey, u32)>(numbers.capacity())
            }
        }
    }
}

/// Numbers the distinct rows of some slots from 0, in the order of their first occurrence.
pub(super) struct Grouper<'a> {
    slots: &'a [Slot],
    interners: Vec<Interner>,
    /// For each slot after the first: the pairs of the number of the earlier slots and its own.
    pairs: Vec<HashMap<[u32; 2], u32>>,
    /// The group of each number of all slots.
    groups: Vec<u32>,
    pub(super) group_count: usize,
}

impl<'a> Grouper<'a> {
    pub(super) fn new(slots: &'a [Slot]) -> Self {
        let interners = slots.iter().map(|_| Interner::default()).collect();
        let pairs = slots.iter().skip(1).map(|_| HashMap::default()).collect();
        Self { slots, interners, pairs, groups: Vec::new(), group_count: 0 }
    }

    /// Returns the group of each row of `batch`, and the first row of each new group.
    pub(super) fn assign_groups(
        &mut self,
        batch: &Batch,
        memory: &Memory,
    ) -> Result<(Vec<u32>, Vec<u32>)> {
        let (mut numbers, mut max_number) = (vec![0; batch.length], 0);
        for (index, (&slot, interner)) in self.slots.iter().zip(&mut self.interners).enumerate() {
            let own_numbers =
                interner.intern_values(batch.get_vector(slot), batch.length, memory)?;
            let Some(pairs) = index.checked_sub(1).map(|index| &mut self.pairs[index]) else {
                (numbers, max_number) = (own_numbers, interner.max_number as usize);
                continue;
            };
            for (number, own_number) in numbers.iter_mut().zip(own_numbers) {
                let next_number = pairs.len() as u32;
                *number = *pairs.entry([*number, own_number]).or_insert(next_number);
            }
            max_number = pairs.len();
        }
        self.groups.resize(max_number + 1, NULL_INDEX);
        let mut first_rows = Vec::new();
        for (row, number) in (0..).zip(&mut numbers) {
            let group = &mut self.groups[*number as usize];
            if *group == NULL_INDEX {
                *group = (self.group_count + first_rows.len()) as u32;
                first_rows.push(row);
            }
            *number = *group;
        }
        self.group_count += first_rows.len();
        Ok((numbers, first_rows))
    }

    pub(super) fn get_byte_count(&self) -> usize {
        let pair_bytes =
            self.pairs.iter().map(|pairs| measure_table::<([u32; 2], u32)>(pairs.capacity()));
        self.interners.iter().map(Interner::get_byte_count).chain(pair_bytes).sum::<usize>()
            + size_of_val(&self.groups[..])
    }
}

/// Merges neighbors that have the same codes in all `live` slots, if that leaves few rows.
pub(super) fn collapse_rows(batch: Batch, live: &[Slot]) -> Result<Batch> {
    let mut is_first = vec![false; batch.length];
    is_first[0] = true;
    for &slot in live.iter().filter(|&&slot| slot != WEIGHT) {
        match &**batch.get_vector(slot) {
            Vector::Constant(_) => {}
            Vector::Coded(_, codes) => is_first[1..]
                .iter_mut()
                .zip(codes.iter().zip(&codes[1..]))
                .for_each(|(flag, (left, right))| *flag |= left != right),
            _ => return Ok(batch),
        }
    }
    if is_first.iter().filter(|&&it| it).count() > batch.length.div_ceil(2) {
        return Ok(batch);
    }
    let (first_rows, weights) =
        (super::kernels::list_rows(&is_first, |&it| it), batch.get_integers(WEIGHT, 1));
    let ends = first_rows[1..].iter().map(|&row| row as usize).chain([batch.length]);
    let sum = |(&start, end): (&u32, usize)| {
        let total: i128 =
            weights[start as usize..end].iter().map(|&weight| i128::from(weight)).sum();
        i64::try_from(total).map_err(|_| create_overflow_error())
    };
    let totals: Vec<_> = first_rows.iter().zip(ends).map(sum).collect::<Result<_>>()?;
    let length = if totals == [0] { 0 } else { totals.len() };
    let mut collapsed = batch.select_rows(&first_rows[..length], live);
    collapsed.set_vector(WEIGHT, Vector::from_integers(totals));
    Ok(collapsed)
}

impl<'a> BatchExecution<'a> {
    pub(super) fn remove_duplicates(
        self,
        mut input: Batches<'a>,
        slots: &'a [Slot],
        live: &'a [Slot],
    ) -> Batches<'a> {
        let memory = &self.execution.state.memory;
        try_fn_stream(move |output| async move {
            let (mut grouper, mut reservation) = (Grouper::new(slots), memory.create_reservation());
            while let Some(batch) = input.try_next().await? {
                let (_, first_rows) = grouper.assign_groups(&batch, memory)?;
                reservation.resize(grouper.get_byte_count())?;
                self.add_rows(2 * slots.len() * batch.length).await;
                if let Some(distinct) = batch.filter_rows(&first_rows, live).into_option() {
                    output.emit(distinct).await;
                }
            }
            Ok(())
        })
        .boxed()
    }
}
