# Stores that are not Amazon's

**The problem.** A model that read public reports found that collectors could not use a store that takes a bucket only in the host's name,
took Google's 404 to a delete for a failure, ignored `AWS_ENDPOINT_URL`, and sent a checksum that R2 may refuse. No hosted store was tried, then or now: the tests use mocks and SeaweedFS.

## The checksum

R2's table has CRC-32C only for multipart uploads, and users of R2 and Backblaze report 501 and 400 for `x-amz-checksum-*` headers.

| option | 4 MiB on one core | why or why not |
|---|---|---|
| CRC-32C everywhere, as before | 0.2 ms | Some stores refuse it. One that does not know it ignores it, and checks nothing. |
| CRC-32C until a store refuses it | 0.2 ms | Refusals have no common code, and a store that ignores it still checks nothing. |
| `Content-MD5` everywhere | 7.1 ms | Every store takes it. Amazon's has no need of that cost. |
| **MD5, but CRC-32C for Amazon's endpoints** | | Chosen. 500 MB of results a second cost 0.85 of a core over all collectors, and a full segment is stored 7 ms later. |

## Where the bucket goes

| option | why or why not |
|---|---|
| Always in the host's name, as AWS's Go SDK has it | MinIO and SeaweedFS need a wildcard in DNS for that, so working clusters would stop. |
| A list of providers' hosts | It is never complete, and misses a proxy in front of one. |
| **In the path until the store asks otherwise** | Chosen. CoreWeave, Tencent and Alibaba each have an error code for it. It costs one refused request for each process. `addressing_style` covers a store with another code. |

## AWS's settings

`AWS_CA_BUNDLE` replaces the system's authorities in AWS's tools. It first did so here too, but a host that sets it for those tools would then have lost its `SSL_CERT_FILE` in an upgrade. So it adds to them.
The machine's role is tried only for Amazon's endpoints, so naming another endpoint never makes a collector ask the metadata service.
