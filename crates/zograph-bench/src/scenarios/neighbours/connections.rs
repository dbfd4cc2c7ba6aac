//! Neighbours that hold connections open without using them.

use anyhow::{Context, Result};
use serde_json::json;
use tokio::io::AsyncWriteExt;
use tokio::net::TcpStream;

use super::phase::{Phase, build_upsert, generate_text};

pub(super) async fn run_stalled_uploads(phase: &Phase) -> Result<()> {
    hold_requests(phase, 4, "/v1/commit", 16 << 20, &" ".repeat(1000)).await
}

pub(super) async fn run_unread_responses(phase: &Phase) -> Result<()> {
    let table = phase.create_table(&[("text", "string")]).await?;
    let text_length = phase.scale_size(1_000_000);
    let build_row =
        |id| build_upsert(&table, json!({"id": id, "text": generate_text(text_length)}));
    phase.commit_in_parts(0..10, build_row).await?;
    let body = json!({"requests": [{"op": "scan", "table": table}]}).to_string();
    hold_requests(phase, 16, "/v1/read", body.len(), &body).await
}

/// Starts `count_per_server` requests on each server, which declare `content_length`, send `body`
/// and read nothing.
async fn hold_requests(
    phase: &Phase,
    count_per_server: usize,
    path: &str,
    content_length: usize,
    body: &str,
) -> Result<()> {
    let cluster = phase.session.cluster();
    let authorization = phase.session.api.client.get_authorization();
    let authorization = authorization.map(|value| format!("Authorization: {value}\r\n"));
    let hold = async {
        let mut connections = Vec::new();
        for ordinal in 0..count_per_server * cluster.get_server_count() {
            let url = cluster.build_url(ordinal % cluster.get_server_count(), "");
            let address = url.trim_start_matches("http://");
            let request = format!(
                "POST {path} HTTP/1.1\r\nHost: {address}\r\n{}Content-Length: {content_length}\r\n\r\n{body}",
                authorization.as_deref().unwrap_or_default()
            );
            let mut connection = TcpStream::connect(address)
                .await
                .with_context(|| format!("cannot connect to {url}"))?;
            connection.write_all(request.as_bytes()).await?;
            connections.push(connection);
        }
        tokio::time::sleep(phase.duration).await;
        Ok(())
    };
    phase.measure(hold).await
}
