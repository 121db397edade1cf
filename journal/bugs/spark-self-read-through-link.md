# Spark missed a scan of its own table behind a symbolic link

Found by an independent tester (a model), testing the clients. An overwrite that had read an outdated version erased a later
append.

**Cause.** Locations were compared as text.

**Fix.** They are parsed and compared as SQL jobs compare them, which also covers `s3a://` and `file:/`.

**Test.** `WriteRulesTest.refusesAnOutdatedScanOfATableThatIsWrittenThroughALink`.
