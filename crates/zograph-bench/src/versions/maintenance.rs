//! Garbage collection and verification of a database with many branches.

use anyhow::{Result, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use hyper::Method;
use serde_json::{Value, json};

use super::{Fixture, Item};
use crate::api::{Receipt, RetryPolicy};
use crate::cluster::ClusterOptions;
use crate::report::Report;

const SETUP_CONCURRENCY: usize = 32;

#[derive(Clone, Debug, clap::Args)]
pub(crate) struct MaintenanceOptions {
    /// Forks of `main`, each of which changes one row.
    #[arg(long = "branches", default_value_t = 1_500)]
    branch_count: u64,
    /// Rows of `main`.
    #[arg(long = "rows", default_value_t = 10_000, value_parser = clap::value_parser!(u64).range(1..))]
    row_count: u64,
    #[command(flatten)]
    cluster: ClusterOptions,
}

impl Fixture {
    /// Returns the result of a verification that has found no problem.
    pub(super) async fn verify_branches(&self, all_branches: bool) -> Result<Value> {
        let body = json!({"all_branches": all_branches});
        let result = self.api.run_job("/v1/verify", &body).await?["result"].take();
        ensure!(result["problems"] == json!([]), "the verification has found problems: {result}");
        Ok(result)
    }

    async fn measure_collection(&self, name: &str, report: &mut Report) -> Result<Value> {
        let body = json!({"all_branches": true});
        Ok(self.measure(name, report, self.api.run_job("/v1/gc", &body)).await?["result"].take())
    }
}

async fn visit_forks(
    indexes: impl Iterator<Item = u64>,
    visit: impl AsyncFn(u64, String) -> Result<()>,
) -> Result<()> {
    let visits = stream::iter(indexes).map(|index| visit(index, format!("fork-{index}")));
    visits.buffer_unordered(SETUP_CONCURRENCY).try_collect().await
}

pub(crate) async fn run_maintenance(options: MaintenanceOptions) -> Result<Report> {
    let MaintenanceOptions { branch_count, row_count, cluster } = options;
    let fixture = Fixture::start(&cluster, row_count).await?;
    let create_change = |index: u64| fixture.create_item(index % row_count, index + 1);
    let create_fork = async |index, name: String| {
        fixture.create_fork(&name).await?;
        fixture.upsert_rows(&name, "Item", [create_change(index)]).await.map(drop)
    };
    let delete_fork = async |_, name: String| {
        let (path, policy) =
            (format!("/v1/branches?branch={name}&write_id=delete"), RetryPolicy::default());
        fixture
            .api
            .send(Method::DELETE, &path, Default::default(), policy)
            .await
            .parse::<Receipt>()
            .map(drop)
    };
    let check_fork = async |index, name: String| {
        let expected = create_change(index);
        let read = json!({"op": "get", "table": "Item", "key": {"id": expected.id}});
        let rows: Vec<Item> = fixture.read_rows(&name, read).await?;
        ensure!(rows == [expected], "branch {name} has the wrong rows {rows:?}");
        Ok(())
    };
    let steps = async |report: &mut Report| {
        visit_forks(0..branch_count, create_fork).await?;
        let result = fixture.measure("verify", report, fixture.verify_branches(true)).await?;
        let expected_count = (branch_count + 1) * row_count;
        ensure!(result["row_count"] == expected_count, "expected {expected_count} rows: {result}");
        for name in ["first_gc", "second_gc"] {
            let result = fixture.measure_collection(name, report).await?;
            ensure!(result["expired_version_count"] == 0, "{name} has expired versions: {result}");
        }

        let deleted_count = branch_count / 3;
        visit_forks(0..deleted_count, delete_fork).await?;
        fixture.api.post::<Value>("/v1/retention", &json!({"retention_s": 0})).await?;
        let result = fixture.measure_collection("expiring_gc", report).await?;
        let is_released = result["released_pin_count"] == deleted_count;
        ensure!(is_released, "expected {deleted_count} released pins: {result}");
        visit_forks(deleted_count..branch_count, check_fork).await?;
        fixture.verify_branches(true).await.map(drop)
    };
    fixture.run_steps(steps).await
}
