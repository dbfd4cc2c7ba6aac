//! `zograph pin`.

use axum::http::Method;
use zograph::maintenance::{
    CreatePinRequest, ListPinsRequest, ListPinsResponse, PinInfo, ReleasePinRequest,
    RenewPinRequest,
};
use zograph_store::boxed_future;

use super::{BranchArgument, Client, Output, Result, Subcommand, parse_seconds};
use crate::output::format_table;

const PAGE_LENGTH: usize = 10_000;

#[derive(Subcommand)]
pub(crate) enum Command {
    /// Pin a version
    Create {
        #[command(flatten)]
        branch: BranchArgument,
        /// The version [default: the latest]
        #[arg(long)]
        version: Option<u64>,
        /// How long the pin lasts, such as 90s, 12h or 30d [default: 7d]
        #[arg(long = "retention", value_name = "DURATION", value_parser = parse_seconds)]
        retention_s: Option<u64>,
    },
    /// List a branch's pins
    List {
        #[command(flatten)]
        branch: BranchArgument,
    },
    /// Extend a pin
    Renew {
        pin_id: String,
        #[command(flatten)]
        branch: BranchArgument,
        /// How long the pin lasts from now [default: 7d]
        #[arg(long = "retention", value_name = "DURATION", value_parser = parse_seconds)]
        retention_s: Option<u64>,
    },
    /// Remove a pin before it expires
    Release {
        pin_id: String,
        #[command(flatten)]
        branch: BranchArgument,
    },
}

#[boxed_future]
pub(super) async fn run_command(command: Command, client: &Client, output: Output) -> Result<()> {
    match command {
        Command::Create { branch: BranchArgument { branch }, version, retention_s } => {
            let request = CreatePinRequest { branch, version, retention_s, write_id: None };
            output.print_value(
                &client.send_write(Method::POST, "/v1/pins", &request).await?,
                format_pin,
            )
        }
        Command::Renew { pin_id, branch: BranchArgument { branch }, retention_s } => {
            let request = RenewPinRequest { branch, pin_id, retention_s, write_id: None };
            output.print_value(
                &client.send_write(Method::POST, "/v1/pins/renew", &request).await?,
                format_pin,
            )
        }
        Command::Release { pin_id, branch: BranchArgument { branch } } => {
            let request = ReleasePinRequest { branch, pin_id, write_id: None };
            let pin: PinInfo = client.send_write(Method::DELETE, "/v1/pins", &request).await?;
            output.print_value(&pin, |pin| format!("released pin {}", pin.pin_id))
        }
        Command::List { branch: BranchArgument { branch } } => {
            let build_query = |cursor| ListPinsRequest {
                branch: branch.clone(),
                limit: Some(PAGE_LENGTH),
                cursor,
            };
            let split_page = |page: ListPinsResponse| (page.pins, page.next_cursor);
            let pins = client.list_all_items("/v1/pins", build_query, split_page).await?;
            let list = ListPinsResponse { pins, next_cursor: None };
            output.print_value(&list, |list| {
                let rows = list.pins.iter().map(|pin| {
                    vec![pin.pin_id.clone(), pin.version.to_string(), pin.expires_at.clone()]
                });
                format_table(&["PIN_ID", "VERSION", "EXPIRES_AT"], rows)
            })
        }
    }
}

fn format_pin(pin: &PinInfo) -> String {
    format!("pin {} keeps version {} until {}", pin.pin_id, pin.version, pin.expires_at)
}
