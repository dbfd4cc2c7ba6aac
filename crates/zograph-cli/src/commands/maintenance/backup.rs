//! `zograph backup`.

use std::collections::BTreeMap;
use std::sync::Arc;

use clap::Args;
use clap::builder::BoolishValueParser;
use zograph::maintenance::{BackupOptions, BackupReport};
use zograph::{Error, ErrorCode, Runtime, Store, StoreOptions};
use zograph_store::S3Backend;

use super::{Client, IfMissing, Output, Result};

/// If any variable starts with this and `AWS_`, the destination reads no plain `AWS_*` variable.
const DESTINATION_VARIABLE_PREFIX: &str = "ZOGRAPH_DESTINATION_";

#[derive(Args)]
pub(in crate::commands) struct BackupArguments {
    /// s3://BUCKET/PREFIX or a directory, with no database or an earlier backup of this one. Its
    /// settings are the ZOGRAPH_DESTINATION_AWS_* variables if any is set, and otherwise AWS_*
    destination: String,
    /// Also look for the objects of earlier backups, and copy those that are missing or truncated
    #[arg(long)]
    rescan: bool,
    /// Memory for the objects in transfer
    #[arg(long, value_name = "MIB", default_value_t = 512, value_parser = clap::value_parser!(u32).range(1..))]
    buffer_mib: u32,
    /// Allow the destination's S3 credentials from the instance or container metadata service
    #[arg(long, env = "ZOGRAPH_DESTINATION_INSTANCE_CREDENTIALS", value_parser = BoolishValueParser::new())]
    destination_instance_credentials: bool,
    /// Accept a destination that applies If-Match to a missing key
    #[arg(long, env = "ZOGRAPH_DESTINATION_ALLOW_UNSAFE_IF_MATCH", value_parser = BoolishValueParser::new())]
    destination_allow_unsafe_if_match: bool,
    /// Accept MinIO as the destination
    #[arg(long, env = "ZOGRAPH_DESTINATION_ALLOW_NON_ATOMIC_PUTS", value_parser = BoolishValueParser::new())]
    destination_allow_non_atomic_puts: bool,
}

pub(super) async fn run_backup(
    arguments: BackupArguments,
    client: &Client,
    output: Output,
) -> Result<()> {
    let Some(database) = client.open_local_database(IfMissing::Fail).await? else {
        let message = "backup needs --store instead of --server, because no server writes to a \
                       store that a caller names";
        return Err(Error::new(ErrorCode::InvalidRequest, message).into());
    };
    let options = StoreOptions {
        instance_credentials: arguments.destination_instance_credentials,
        allow_unsafe_if_match: arguments.destination_allow_unsafe_if_match,
        allow_non_atomic_puts: arguments.destination_allow_non_atomic_puts,
    };
    let destination = connect_destination(&arguments.destination, &options).await?;
    let buffer_bytes = u64::from(arguments.buffer_mib) << 20;
    let options = BackupOptions { rescan: arguments.rescan, buffer_bytes };
    let report = database.back_up(destination, options).await?;
    output.print_value(&report, format_backup)
}

async fn connect_destination(url: &str, options: &StoreOptions) -> Result<Store, Error> {
    let mut variables: BTreeMap<String, String> = std::env::vars_os()
        .filter_map(|(name, value)| Some((name.into_string().ok()?, value.into_string().ok()?)))
        .collect();
    let own_variables = Vec::from_iter(variables.iter().filter_map(|(name, value)| {
        let name = name.strip_prefix(DESTINATION_VARIABLE_PREFIX)?;
        name.starts_with("AWS_").then(|| (name.to_owned(), value.clone()))
    }));
    if own_variables.is_empty() || !url.starts_with("s3://") {
        return Ok(Store::connect(url, options, Runtime::system()).await?);
    }
    // A mixture could send the source's session token or credentials to another endpoint.
    variables.retain(|name, _| !name.starts_with("AWS_"));
    variables.extend(own_variables);
    let backend = S3Backend::new(url, variables, options).map_err(|error| {
        let error = Error::from(error);
        let message = format!(
            "{error} (for the destination, start each name with {DESTINATION_VARIABLE_PREFIX})"
        );
        Error::new(error.code, message)
    })?;
    Ok(Store::new(Arc::new(backend), Runtime::system()))
}

fn format_backup(report: &BackupReport) -> String {
    format!(
        "backed up {} branches, with main at version {}\ncopied: {} objects ({} bytes)\n\
         deleted from the destination: {} expired objects",
        report.branch_count,
        report.main_version,
        report.copied_object_count,
        report.copied_bytes,
        report.deleted_object_count
    )
}
