//! Runs a `SET` or `DELETE` of any number of rows, in bounded memory.
//!
//! A write must see all the rows before it, and none of its own effects among them. So the reads
//! before it run on a transaction without writes, while the write takes their rows in slices. Each
//! further write, and the reads after the last, get the same rows from another pass.

use std::future::poll_fn;
use std::pin::pin;
use std::sync::atomic::Ordering::Relaxed;
use std::task::Context;
use std::time::Duration;

use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use tokio::time::Instant;
use zograph_commit::Transaction;
use zograph_graph::{Graph, Spill};

use super::prefetch::PrefetchRounds;
use super::result::ResultBuilder;
use super::write::Writer;
use super::{Changes, Execution, Row, RowSink, Rows, State, stream_items};
use crate::error::{Reason, Result, WithSpan};
use crate::limits::Limits;
use crate::memory::Reservation;
use crate::plan::job::JobPlan;
use crate::plan::{Operator, Plan, Step, Write};
use crate::value::Value;

/// The rows whose reads are prefetched together.
const CHUNK_ROW_COUNT: usize = 1_024;
/// The rows that are written before their memory is released.
const SLICE_ROW_COUNT: usize = 32;
/// The time for one slice of a deletion, in which one node can have any number of edges.
const DELETION_TIMEOUT: Duration = Duration::from_secs(24 * 3_600);

/// One pass over the rows before the first write.
struct Pass<'a> {
    execution: Execution<'a>,
    rows: stream::Fuse<Rows<'a>>,
    limits: Limits,
}

impl<'a> Pass<'a> {
    fn start(execution: Execution<'a>, prefix: &'a [Operator], limits: Limits) -> Self {
        let outer = execution.create_row();
        let rows = execution.build_outermost_pipeline(prefix, vec![outer.clone()], &outer).fuse();
        Self { execution, rows, limits }
    }

    /// Returns no rows at the end. The time limit applies to each call.
    async fn read_chunk(&mut self) -> Result<(Vec<Row>, Reservation)> {
        let State { memory, scheduler, .. } = self.execution.state;
        let read = async {
            let (mut rows, mut reservation) = (Vec::new(), memory.create_reservation());
            let (start, mut byte_count) = (Instant::now(), 0);
            while let Some(row) = self.rows.try_next().await? {
                reservation.grow(memory.track_values(&row)?)?;
                byte_count += row.iter().map(measure_loaded_bytes).sum::<usize>();
                rows.push(row);
                if rows.len() == CHUNK_ROW_COUNT
                    || RowSink::is_batch_due(byte_count, RowSink::BATCH_BYTES, start)
                {
                    break;
                }
            }
            Ok((rows, reservation))
        };
        scheduler.run_query(self.limits, read).await
    }
}

fn measure_loaded_bytes(value: &Value) -> usize {
    let columns = value.as_entity().into_iter().flat_map(|entity| entity.list_columns());
    value.get_size() + columns.map(|(_, value)| value.get_size()).sum::<usize>()
}

/// Runs `read`, and calls `collect_reads` after each time slice, which bounds the recorded reads.
async fn collect_while_polling<T>(
    read: impl Future<Output = T>,
    mut collect_reads: impl FnMut(),
) -> T {
    let mut read = pin!(read);
    let poll_read = |context: &mut Context<'_>| {
        let poll = read.as_mut().poll(context);
        collect_reads();
        poll
    };
    poll_fn(poll_read).await
}

/// A statement that runs as a job.
pub(crate) struct JobRun<'a> {
    pub(crate) plan: &'a Plan,
    pub(crate) parts: JobPlan<'a>,
    /// The states of the reads before the first write, and of everything else.
    pub(crate) reader_state: State,
    pub(crate) writer_state: State,
    pub(crate) limits: Limits,
    pub(crate) report_progress: &'a (dyn Fn(u64) + Sync),
}

impl JobRun<'_> {
    /// Returns the rows of the result.
    pub(crate) async fn run_passes(
        &self,
        graph: &mut Graph<'_>,
        spill: &mut Spill,
    ) -> Result<Vec<Vec<Value>>> {
        let JobPlan { prefix, writes, suffix, outputs } = self.parts;
        let base = Transaction::new(graph.transaction().snapshot().clone());
        let mut writer = Writer::new(self.plan, &self.writer_state, graph);
        let evaluation = writer.get_execution().evaluate_row_counts();
        let row_counts = self.writer_state.scheduler.run_query(self.limits, evaluation).await?;
        (writer.row_counts, writer.spill) = (row_counts.clone(), Some(spill));
        let reader = Execution {
            plan: self.plan,
            state: &self.reader_state,
            transaction: &base,
            changes: &Changes::default(),
            row_counts: &row_counts,
            demand: usize::MAX,
            is_prefetch: false,
        };
        // Rows that are independent of each other can go through all writes at once.
        let group_length =
            if self.parts.find_row_local_table().is_some() { writes.len() } else { 1 };
        let has_suffix = !suffix.is_empty() || !outputs.is_empty();
        let check_repeatability = || {
            let has_several_passes = has_suffix || group_length < writes.len();
            if has_several_passes && self.reader_state.random_count.load(Relaxed) > 0 {
                return Reason::LimitExceeded.fail(
                    "the statement exceeds the limits of one commit, and as a job it cannot call \
                     rand() before a write that another clause follows",
                );
            }
            Ok(())
        };
        let mut row_count = 0;
        for group in writes.chunks(group_length) {
            let mut pass = Pass::start(reader, prefix, self.limits);
            while let (rows, _reservation) =
                collect_while_polling(pass.read_chunk(), || writer.collect_reads(&base)).await?
                && !rows.is_empty()
            {
                check_repeatability()?;
                row_count += rows.len() as u64;
                self.write_chunk(&mut writer, group, rows).await?;
                writer.collect_reads(&base);
                (self.report_progress)(row_count);
            }
            check_repeatability()?;
        }
        let Some(spill) = writer.spill.take().filter(|_| has_suffix) else { return Ok(Vec::new()) };
        let result = self.read_result(&writer, Pass::start(reader, prefix, self.limits));
        let collect_reads = || {
            spill.collect_reads(&base);
            spill.collect_reads(writer.get_execution().transaction);
        };
        collect_while_polling(result, collect_reads).await
    }

    async fn write_chunk<'a>(
        &'a self,
        writer: &mut Writer<'a, '_>,
        group: &'a [Operator],
        mut rows: Vec<Row>,
    ) -> Result<()> {
        let (mut remainder, mut rounds) = (&mut rows[..], PrefetchRounds::default());
        while !remainder.is_empty() {
            let mut row_count = remainder.len();
            if let Step::Write(write) = &group[0].step
                && writer.needs_prefetch(write, remainder)
            {
                let prefetch = rounds.prefetch_next(writer.get_execution(), write, remainder);
                row_count =
                    self.writer_state.scheduler.run_query(self.limits, prefetch.map(Ok)).await?;
            }
            let round;
            (round, remainder) = remainder.split_at_mut(row_count);
            self.write_slices(writer, group, round).await?;
        }
        Ok(())
    }

    async fn write_slices<'a>(
        &'a self,
        writer: &mut Writer<'a, '_>,
        group: &'a [Operator],
        rows: &mut [Row],
    ) -> Result<()> {
        let scheduler = &self.writer_state.scheduler;
        let deletes = group.iter().any(|it| matches!(it.step, Step::Write(Write::Delete { .. })));
        let timeout = if deletes { DELETION_TIMEOUT } else { self.limits.timeout };
        for slice in rows.chunks_mut(SLICE_ROW_COUNT) {
            let apply_group = async {
                let mut rows: Vec<_> = slice.iter_mut().map(std::mem::take).collect();
                for operator in group {
                    let Step::Write(write) = &operator.step else { continue };
                    rows = writer.apply_to_rows(write, rows).await.with_span(operator.span)?;
                }
                Ok(())
            };
            scheduler.run_query(Limits { timeout, ..self.limits }, apply_group).await?;
            writer.release_changes().await?;
            tokio::task::consume_budget().await;
        }
        tokio::task::yield_now().await;
        Ok(())
    }

    async fn read_result(
        &self,
        writer: &Writer<'_, '_>,
        pass: Pass<'_>,
    ) -> Result<Vec<Vec<Value>>> {
        let (execution, scheduler) = (writer.get_execution(), &self.writer_state.scheduler);
        let chunks = stream::try_unfold(pass, move |mut pass| async move {
            let (rows, _) = pass.read_chunk().await?;
            scheduler.restart_timeout(Duration::ZERO);
            Result::<_>::Ok((!rows.is_empty()).then(|| (stream_items(rows), pass)))
        });
        let rows = execution.build_pipeline(self.parts.suffix, chunks.try_flatten().boxed(), None);
        let mut result =
            ResultBuilder::new(false, self.limits.result_bytes, &self.writer_state.memory);
        let collection =
            result.add_rows(execution, execution.attach_join_tables(rows), self.parts.outputs);
        scheduler.run_query(self.limits, collection).await?;
        Ok(result.rows)
    }
}
