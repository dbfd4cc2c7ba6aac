# Access control and admission

## Problem

Hundreds of stateless servers must agree on who may do what, with no service besides the object store. A revocation
must reach all of them in seconds, a check must not add a store request to a 20 µs read, and one of 3,000 agents must
not be able to crowd the others out.

## Where tokens live

The request rates here are arithmetic for 400 servers, not measurements.

| Option | Revocation | Store load | Verdict |
|---|---|---|---|
| Signed tokens | Needs a list anyway | None | No gain |
| An object per token, read per request | At once | A 20 ms GET on every request | Too slow |
| An object per token, cached | Cache age | 3,000 agents behind a round-robin proxy almost never hit a server's cache | Too slow |
| Rows in a system branch | Cache age | Head reads | Makes authentication depend on a committer |
| **One object, cached whole** | 5 s | 200 GETs/s while all are in use, none when idle | Chosen |

- A copy is refreshed every 2 s and never used after 5 s, counted from the start of its read. Serving from an older
  copy during a store outage would keep reads at a stated version alive, but would make the revocation bound false.
- An unknown secret waits for a fresh read, so a new token works at once. Those reads are shared and spaced 250 ms
  apart, which caps what wrong secrets can cost at 4 GETs/s per server.
- The object has a revision counter. ETags are content hashes, so without it "create, then revoke" would return to an
  earlier body, and a delayed copy of the creating put could restore the token.
- Secrets have 256 random bits, so one BLAKE3 hash protects them; a password hash would only cost time. A token made no
  measurable difference to a point read (`peer-transport.md`).

The cost is that every refresh fetches all tokens, about 100 bytes each, hence the limit of 10,000.

## Rights checks

A handler can reach the database only through the caller's `authorize_*` methods, apart from one accessor named
unchecked for filtered listings. A test sends a token without rights to every operation in the OpenAPI document.

That was not enough. A review found that a cursor names the branch that it continues in, and has an unkeyed checksum,
so a log page could list a branch other than the request's; `ancestors=true` did the same openly. Checking the branch
of every returned commit in the route stopped that, but a forged cursor still gave 403 for a branch that exists and 404
for one that does not. A merge conflict also showed the value in a base of a third branch, and a failed merge job showed
the source's values to any reader of the target. The database handle now carries the caller's read right, and each
operation consults it before it opens a branch that the request did not name. Refusing a merge whose base is unreadable
was the alternative; it would stop a token for `agent/*` from merging two forks of `main`.

## Peers

Mutual TLS would need a certificate authority and a certificate for every server's own address. Sending a shared secret
would disclose it to whatever has taken over a dead committer's port. Instead both sides prove knowledge of a secret in
the store by a keyed hash of two nonces. Under TLS the hash includes the session's exported key, so peers can accept any
certificate: a test relays the handshake through a second TLS session and is refused, and it fails if the exported key
is left out of the hash.

## Fairness

| Option | Drawback |
|---|---|
| A rate limit per token | Needs a number that depends on the hardware and the commit size, and wastes idle capacity |
| Fair queueing | Queues, where the aim is to refuse early |
| **A client may hold no more than is free** | A lone client gets half of the capacity |

The last rule needs no setting and one counter per client. With 100 slots, three greedy clients that arrive in turn get
50, 25 and 13, and 12 remain. The default capacity is set at twice what one client should get.

## What failed: limiting only the bytes of a body

The first version bounded body bytes and nothing else. Measured with single 16 MiB bodies sent in turn to one server,
release build:

| Body | Server's peak memory | Time to the refusal |
|---|--:|--:|
| One list of 8 million zeros | 609 MB | |
| 4 million one-element lists | 718 MB | 1.4 s |
| Lists nested 100 deep | 1,102 MB | 3.7 s |

serde buffers a mutation until it has seen its `op`, at 32 bytes or more for a value of 2 bytes. A client that
disconnected also released its reservation while its body was still being parsed. Now a body above 128 KiB has its
values counted first: more than 2,000,000 are refused unparsed, the rest are charged at 32 bytes each, and the parsing
thread owns the reservation.

The same three bodies are then refused in 0.07 s each, at a peak of 63 MB (development build). The worst body found
under the limit, 2 million values nested 100 deep, peaks at 314 MB and uses a client's whole share.
