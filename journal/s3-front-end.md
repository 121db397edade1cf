# The store's S3 front end

## ETags

S3's ETag is an MD5 of the body, which costs more CPU than receiving the body does. Nothing in the
protocol needs it: an ETag only has to change with the content. Bodies of at most 64 KiB get an MD5,
so that small objects behave as on S3. Larger ones get a random ETag with a `-1` suffix, which
clients know from multipart uploads and do not compare with an MD5.

## Multipart uploads

Completion copies the parts into one value. An object that only listed its parts would complete at
once, but every overwrite and delete would then have to release keys in other Raft groups, and
survive a crash halfway. Stagewrite uploads its files in one request, so the copy is paid only by
other clients. The ETag is a hash of the upload id and the parts, which lets a repeated completion
recognize its own result without further state.

## Buckets

A linearizable read of the bucket for every write would add a round trip, always to the same group.
Existence is cached for 500 ms, and DeleteBucket waits for the caches and restores the bucket if a
write arrived meanwhile. `warehouse` is built in, so the main job never reads a bucket's key.

## Stale listings

The injected staleness hides an entry by its modification time and keeps deleted entries in the
memory of the node that deleted them. An overwritten key also disappears for the period, which is
harsher than real stores are, and still within the advertised bound.

## Cost

In a CPU profile of one of three nodes under `bin/benchmark store`, parsing, authenticating and
routing were 3.7% of the samples, of which the signature check was 2.3 points. Signing keys are
cached per event loop. That was too small a share to optimize further.
