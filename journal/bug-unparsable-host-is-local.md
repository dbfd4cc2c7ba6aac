# A `Host` that did not parse counted as local

**Found by** a model tester of access control. An open loopback listener gave every right to `a{b.site.example` and
`[site.example]`.

**Cause.** A parse error was treated like a missing header, and any bracket like an IPv6 address. Only the first host of
a request was checked.

**Fix.** Every `Host` header and the URI's authority must be `localhost`, an IPv4 address or a bracketed IPv6 address,
with an optional port.

**Tests.** `revocation::host_is_local_only_if_it_parses_as_localhost_or_an_address`.
