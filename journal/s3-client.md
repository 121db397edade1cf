# The S3 client

## Problem

The first client was the AWS SDK's `S3Client` on Apache HttpClient. Every batch makes several
requests and moves all of its bytes through it, and every command pays for its start. It also had
one endpoint, and no timeout on a write: a paused node blocked an upload for ever.

## CPU cost

One thread in a fresh JVM, against one store node on a busy machine. Each cell has three runs, with
the four clients run side by side. CPU per request is the whole process's, JIT compiler included,
because a worker rarely sends enough requests to get past that phase.

| Client | First PUT, s | CPU ms per GET, first 1,000 | Next 10,000 | 36 MB PUT, CPU s/GB | GET, CPU s/GB |
|---|---|---|---|---|---|
| `S3Client`, Apache 5 | 1.67, 1.36, 1.44 | 6.3, 5.7, 6.3 | 1.80, 1.44, 1.85 | 1.96, 1.98, 2.32 | 0.39, 0.34, 0.39 |
| The same, payload unsigned | 1.73, 1.36, 1.37 | 6.3, 5.9, 5.8 | 1.64, 1.61, 1.76 | 1.12, 1.28, 1.20 | 0.40, 0.32, 0.32 |
| `S3Client`, URLConnection, unsigned | 1.57, 1.25, 1.11 | 6.2, 5.9, 5.7 | 1.88, 1.80, 1.86 | 1.74, 1.76, 1.92 | 0.40, 0.36, 0.42 |
| SDK signer and Apache 5, no pipeline | 0.89, 0.63, 0.69 | 2.3, 1.9, 1.9 | 0.80, 1.06, 0.91 | 0.48, 0.53, 0.91 | 0.30, 0.37, 0.31 |

- Not hashing the payload gains 0.8 s/GB by itself. The SDK hashes on `http` whatever it is told, so
  the signer is given an `https` URL; the scheme is not part of the signature. The CRC32C header is
  signed. That detects corruption, but unlike SHA-256 it does not stop an attacker on the path; TLS
  does.
- Changing the HTTP client under the pipeline gains nothing. The wrong guess was that it would.
- Dropping the pipeline gains a further 0.7 s/GB on PUT, two thirds of the CPU of a cold request, and
  half of the start. Reads were already limited by the kernel's copy.

The client therefore takes credentials, signatures, AWS's endpoint rules and XML parsing from the
SDK, and sends requests itself. The `S3Client` version is in "Add the commit protocol and the object
store clients" (1da9eb1). The price is that HTTP proxies, directory buckets and access points are
not supported, and that requests are built by this project; they were checked against the bundled
store, MinIO and SeaweedFS, but not against AWS. Keeping `S3Client` for listings and deletes alone
was rejected without a measurement: the first listing of every job would pay for its start.

When warm, a small request costs about 110 us, of which the signer is a fifth and system calls are
about two fifths. The remaining start-up is class loading with no large single item.

`STAGEWRITE_S3_CHECKSUM=md5` is off by default because MD5 is much slower than the hardware CRC32C.
Parts of a multipart upload always use it, since stores differ in their support for part checksums.

## Failover

- A timeout scaled to the size must allow for the slowest legitimate transfer, so it is long exactly
  where a stall costs most. The timer instead measures progress (256 KiB per timeout), and only the
  wait after an upload scales with the size. It doubles after each timeout, so a store that is slow
  everywhere still gets its requests through.
- With a paused leader, one write once took 4.6 s, which matches a 1.5 s timeout and a doubled one.
  With several endpoints the timeout now doubles only every second time. That cause is inferred, and
  two timeouts in a row would still take 3 s.
- Avoiding an endpoint for a fixed time makes a real request stall each time that the period ends.
  An avoided endpoint gets background HEAD requests instead.
- Failure and slowness are one number: a failure sets the latency estimate to a minute.
- After one broken connection, the endpoint's idle connections are closed. Otherwise a restarted
  node would cost one retry, with backoff, for each pooled connection.

## Check against the SDK

A checker who did not write the client sent the same requests through it and through `S3Client` 2.59.7 to one local stub, in
26 cases, and compared the requests, the results and the retries. The S3 documentation was that in botocore's service model. The SDK's
source was available only as single files of older commits: `AwsErrorCode`, `SdkDefaultRetrySetting`, `XmlDomParser`,
`DecorateErrorFromResponseBodyUnmarshaller` and three S3 interceptors. Nothing ran against AWS. `AwsBehaviorTest` has each fault.

| Fault | The SDK or the documentation | Fix |
|---|---|---|
| Any 404, such as a proxy's, meant that the object is missing | Only `NoSuchKey` does | A 404 to a GET needs an S3 error code. A HEAD response has none, and a refused write is read back |
| Every error inside a 200 was retried and reported as an outage, also `AccessDenied` and `PreconditionFailed` | It is handled by its code | The same |
| A completion that got 409 was repeated, and one that got `NoSuchUpload` failed | After 409 the upload must start again | Both start it again |
| `BandwidthLimitExceeded` and `InternalError` with status 400 were not retried | Retried | The SDK's lists replace the client's own |
| No download was verified | The SDK asks AWS for a trailing MD5 | Whole objects are verified by CRC32C. S3 has no documented checksum for a range |
| XML bodies had no content type, and errors no request id | Both are present | Added |

No fault: the encoding of keys, prefixes and continuation tokens; `+` in listed keys; `Content-Length: 0` on a POST; empty objects;
`Content-Encoding`; the regional endpoint of us-east-1; the markers of upload listings. Neither client follows a 307 or retries `BadDigest`,
`IncompleteBody` or `ExpiredToken`.

Three differences remain on purpose. The SDK takes an empty 200 for an empty listing, which would drop input; the client retries it. The
payload is unsigned, as measured above. The backoff ends at 0.5 s instead of 20 s, so that writes resume soon after an election.

## The local store

A review found three gaps in durability and atomicity, all fixed, none reproduced by a power loss:

- A reader could see a pointer whose directory was not synced yet, and record the job as committed.
  `getObject` now syncs the directory.
- A writer could use a directory that another thread had created and not yet synced. Each process
  now syncs the names of all ancestors once.
- An unconditional replacement did not take the lock, and could be lost under a conditional one.

## The SDK for every other store

The own client had never met AWS, and a reading against its documentation found gaps: FIPS and virtual-hosted endpoints,
encryption and requester-pays headers, proxies, expired tokens and throttled keys of a bulk delete. Closing each by hand would
rebuild the SDK's pipeline. So `SdkObjectStore` now serves every store but the bundled one, at the CPU cost in the table above,
and the own client lost AWS's endpoint rules, its error codes and multipart uploads.

The variable selects the client. Probing an endpoint for the placement header was rejected: the probe would need the proxy and
addressing settings that only the SDK has. The SDK's retries stay off, because they cover no response body.
