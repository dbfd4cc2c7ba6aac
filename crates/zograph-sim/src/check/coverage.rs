//! Counts what a checked history has exercised.

use zograph::WriteStatus;

use super::timeline::Timelines;
use crate::environment::Simulator;
use crate::workload::{Call, Query, Request, Response};

pub(super) fn count_events(simulator: &Simulator, calls: &[Call], timelines: &Timelines) {
    for call in calls {
        simulator.count_events(format!("call/{}", describe_call(call)), 1);
        if let Request::Query { query: Query::Select { table, column, .. }, .. } = call.request
            && let Some((_, Ok(Response::Answered { version, rows }))) = &call.outcome
            && let Some(state) = timelines.get_state(call.branch, *version)
            && state.tables.has_index(table, column) == Ok(true)
            && !rows.is_empty()
        {
            simulator.count_events(format!("model/index_read/{table:?}"), 1);
        }
    }
    for event in timelines.list_states().flat_map(|state| &state.events) {
        simulator.count_events(format!("model/{event}"), 1);
    }
}

fn describe_call(call: &Call) -> String {
    let request = match &call.request {
        Request::Write { change, .. } => change.get_name(),
        Request::Status { .. } => "status",
        Request::Read { .. } => "read",
        Request::Query { .. } => "query",
        Request::Pin { .. } => "pin",
    };
    let outcome = match call.outcome.as_ref().map(|(_, outcome)| outcome) {
        None => "NoResponse",
        Some(Err(error)) => return format!("{request}/{:?}", error.code),
        Some(Ok(
            Response::Written { replayed: true, .. } | Response::Executed { replayed: true, .. },
        )) => "Replayed",
        Some(Ok(Response::Status(WriteStatus::NotCommitted))) => "NotCommitted",
        Some(Ok(_)) => "Ok",
    };
    format!("{request}/{outcome}")
}
