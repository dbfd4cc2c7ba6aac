//! `zograph roles`.

use anyhow::Result;
use zograph::maintenance::BranchRequest;
use zograph::{FollowerRole, RolesResponse};

use super::BranchArgument;
use crate::client::Client;
use crate::output::{Output, format_table};

pub(super) async fn run_command(
    BranchArgument { branch }: BranchArgument,
    client: &Client,
    output: Output,
) -> Result<()> {
    let roles: RolesResponse = client.get_json("/v1/roles", &BranchRequest { branch }).await?;
    output.print_value(&roles, format_roles)
}

fn format_roles(roles: &RolesResponse) -> String {
    if !roles.has_committer {
        return "the branch is idle, and has no committer".to_owned();
    }
    let format_follower = |follower: &FollowerRole| {
        vec![
            if follower.standby { "standby" } else { "follower" }.to_owned(),
            follower.address.clone(),
            follower.lag.map_or("loading".to_owned(), |lag| lag.to_string()),
            match follower.serves_reads {
                true => format!("{:.2}", f64::from(follower.load_millicores) / 1000.0),
                false => "-".to_owned(),
            },
        ]
    };
    let address = roles.committer.as_deref().unwrap_or("(store only)");
    let committer = ["committer", address, "0", "-"].map(str::to_owned).to_vec();
    let followers = roles.followers.iter().flatten().map(format_follower);
    let rows = std::iter::once(committer).chain(followers);
    let table = format_table(&["ROLE", "ADDRESS", "LAG", "READ CORES"], rows);
    match (&roles.followers, &roles.committer) {
        (None, Some(_)) => {
            format!("{table}\nthe committer does not answer, so its followers are unknown")
        }
        _ => table,
    }
}
