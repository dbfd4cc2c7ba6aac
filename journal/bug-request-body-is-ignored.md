# Endpoints with query parameters ignored a body

**Found by** a model tester of the core.

**How it showed.** `DELETE /v1/pins` with a write ID in its body released the pin, and the ID's status was `not_committed`. `GET /v1/log` with a branch in its body answered for `main`.

**Cause.** Only the deletions of branches and tags looked at the body.

**Fix.** The extractor of query parameters refuses a body that is not empty.

**Test.** `an_endpoint_with_query_parameters_refuses_a_body`.
