//! Joins with the rows of a build.

use async_fn_stream::try_fn_stream;
use futures::{StreamExt, TryStreamExt};

use super::{BatchExecution, Batches, Extension};
use crate::plan::Slot;
use crate::plan::batch::VectorExpression;
use crate::value::Coercion;

impl<'a> BatchExecution<'a> {
    pub(super) fn join_build(
        self,
        mut input: Batches<'a>,
        slot: Slot,
        build: usize,
        keys: &'a [(VectorExpression, Coercion)],
        live: &'a [Slot],
    ) -> Batches<'a> {
        let (build, max_count) = (self.run.get_build(build), self.run.batch_row_count);
        try_fn_stream(move |output| async move {
            let mut extension = Extension::new([slot]);
            while let Some(batch) = input.try_next().await? {
                let (vectors, _reservation) =
                    self.evaluate_all(keys.iter().map(|(key, _)| key), &batch).await?;
                let is_open = self.select_open_rows(&batch);
                for row in 0..batch.length as u32 {
                    let values = vectors
                        .iter()
                        .zip(keys)
                        .map(|(it, (_, coercion))| (it.get_value(row as usize), *coercion));
                    let chain = build.table.as_ref().and_then(|table| {
                        let mut index = table.find_chain(values)?;
                        Some(std::iter::from_fn(move || table.advance_chain(&mut index)))
                    });
                    let all_ids = if chain.is_none() { build.ids.as_slice() } else { &[] };
                    for &id in chain.into_iter().flatten().chain(all_ids) {
                        if !is_open(row) {
                            break;
                        }
                        extension.push(row, [id]);
                        if extension.rows.len() == max_count {
                            output.emit(extension.take_batch(&batch, live, self.graph)).await;
                        }
                    }
                }
                if let Some(last) = extension.take_batch(&batch, live, self.graph).into_option() {
                    output.emit(last).await;
                }
                self.add_rows(batch.length * 16 * keys.len()).await;
            }
            Ok(())
        })
        .boxed()
    }
}
