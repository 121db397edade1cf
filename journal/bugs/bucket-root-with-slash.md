# A bucket with a trailing slash was another location than the bucket

**Found by** an independent tester (a model).

**Symptom.** `--input x=s3://feeds/` and `s3://feeds/*` read only the last object of the bucket, with exit code 0. A glob directly below a
bucket matched nothing. `--table s3://costs/` and `--warehouse s3://bucket/` wrote keys that start with `/`.

**Cause.** `Location.parse` kept the slash after a bare bucket, because the optional key was matched greedily. `relativize` then matched no
listed object, `InputListing` turned that into the empty path, and each object replaced the previous one in its map.

**Fix.** Trailing slashes are removed after a bucket too. `Location.getListedPath` fails for a listed key that is not below its prefix, so a
mismatch can no longer drop files. Tables that were created with `--warehouse s3://bucket/` remain at `s3://bucket//NAME`, from where `copy`
moves them.

**Test.** `LocationSpellingTest`.
