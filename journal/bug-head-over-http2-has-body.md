# The response to HEAD had a body over HTTP/2

**Found by** a model reviewer of the HTTP server. `curl -I --http2-prior-knowledge URL/readyz` failed with a protocol error.

**Cause.** Only the router removed the body, and `/readyz` and refusals precede it. hyper removes it only over HTTP/1.1.

**Fix.** The connection removes the body of every response to HEAD, and keeps its `Content-Length`. It costs nothing.

**Test.** `http2::response_to_head_has_no_body`.
