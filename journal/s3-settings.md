# The bucket URL and the source of credentials are chosen outside `object_store`

**Problem.** Two settings had a wrong effect and no error. Both follow from `AmazonS3Builder::build` of `object_store` 0.14.3.

- With virtual-hosted requests it takes an endpoint for the URL of the bucket, and ignores the bucket's name. A backup shares
  the source's variables, so a backup to another bucket was written into the source's bucket.
- It uses a container's full URI only together with a token file, and a web identity only with a role. Otherwise it uses the instance's role.

It also ignores `AWS_USE_FIPS_ENDPOINT`, `AWS_EC2_METADATA_DISABLED` and the partitions outside `amazonaws.com`.

**Decision.** `resolve_bucket_url` and `select_credential_source` are pure functions of the variables, so their tests compare strings and send
nothing. The host names and the rules for containers were compared with the endpoint rules and the providers of botocore. Nothing ran against AWS.

| Option for an endpoint with virtual-hosted requests | Result |
|---|---|
| Always prepend the bucket, as the SDKs do | Breaks every working configuration, whose endpoint has the bucket already |
| Prepend it unless the host starts with it | The backup goes to `backups.data.HOST`, which is a third bucket |
| Require that the host starts with the bucket | `data.prod.HOST` passes for both `data` and `data.prod` |
| Require that the first label is the bucket | Chosen: one endpoint passes for one bucket. A name with dots needs path-style requests |

A full URI without a token file could have been refused, but the SDKs accept it, so `container.rs` has a provider for all container endpoints.
