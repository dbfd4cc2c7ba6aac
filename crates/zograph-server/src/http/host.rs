//! The check against DNS rebinding. A web page that rebinds its own name to a loopback address
//! sends that name as the host, and no `Origin` with a GET.

use std::net::{Ipv4Addr, Ipv6Addr};

use axum::http::{HeaderMap, Uri, header};

/// Returns whether every host that the request names is `localhost` or an IP address.
pub(super) fn has_local_host(headers: &HeaderMap, uri: &Uri) -> bool {
    headers.get_all(header::HOST).iter().all(|host| host.to_str().is_ok_and(is_local_authority))
        && uri.authority().is_none_or(|authority| is_local_authority(authority.as_str()))
}

fn is_local_authority(authority: &str) -> bool {
    let is_port = |text: &str| text.bytes().all(|byte| byte.is_ascii_digit());
    let split = authority.rsplit_once(':').filter(|(_, port)| is_port(port));
    let host = split.map_or(authority, |(host, _)| host);
    match host.strip_prefix('[').and_then(|host| host.strip_suffix(']')) {
        Some(address) => address.parse::<Ipv6Addr>().is_ok(),
        None => host.parse::<Ipv4Addr>().is_ok() || host.eq_ignore_ascii_case("localhost"),
    }
}
