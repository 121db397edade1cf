# The store ignored conditions and options

Found by an independent tester (a model) of the store. A DELETE with a failing `x-amz-if-match-size` deleted the object, and a
PUT with a legal hold, tags or a wrong XXHASH64 checksum answered 200.

**Cause.** A list of five headers was refused, and every other unknown header was ignored.

**Fix.** `RequestHeaders` lists what each operation implements. Any other `If-*` or `x-amz-*` header answers 501, as do two
values of one condition or checksum. `If-Range` is honoured. A trailer that `x-amz-trailer` does not name answers 400, and a
checksum in both a header and a trailer is verified in both. A first version also refused checksum headers on reads, but the
AWS SDK for Java sends one with every GET.

**Test.** `RequestHeadersTest`.
