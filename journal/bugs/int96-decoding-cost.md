# `INT96` of other writers than Spark was slow

**Found by** an independent tester (a model) of the later input fixes.

**Cause.** SQL decoded each value through twelve slices, hexadecimal text and 128-bit arithmetic.

**Fix.** The copy declares the twelve bytes an interval, whose months, days and milliseconds are their three words.

**Measured.** A copy of 10 million values took 22.5 s of CPU, and now takes 3.8 s; 0.2.0, which drops fractions, takes 3.1 s.

**Tests.** `WriterMetadataTest.decodesEveryBitOfUndeclaredInt96` checks the values; no test limits the time. `ScanPropertyTest` had lost `INT96`
as a local time, and now runs each seed with Spark's key and with an Arrow schema.
