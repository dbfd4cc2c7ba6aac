//! `zograph members`.

use anyhow::Result;
use zograph::{MemberInfo, MembersResponse};

use crate::client::Client;
use crate::output::{Output, format_table};

pub(super) async fn run_command(client: &Client, output: Output) -> Result<()> {
    let response: MembersResponse = client.get_json("/v1/members", &()).await?;
    output.print_value(&response, format_members)
}

fn format_members(response: &MembersResponse) -> String {
    if response.members.is_empty() {
        return "the database has no servers with peer connections".to_owned();
    }
    let format_member = |member: &MemberInfo| {
        vec![
            member.address.clone(),
            member.zone.as_deref().unwrap_or("-").to_owned(),
            member.release.clone(),
            (member.cache_capacity_bytes >> 20).to_string(),
            member.cache_used_bytes.map_or("no answer".to_owned(), |it| (it >> 20).to_string()),
        ]
    };
    let header = ["ADDRESS", "ZONE", "RELEASE", "CACHE MIB", "USED MIB"];
    format_table(&header, response.members.iter().map(format_member))
}
