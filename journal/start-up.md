# Start-up time of the command

## Problem

A cold command loads thousands of classes, and DuckDB's driver inflates a 71 MB library from its jar into a temporary
file at every start. A killed process also leaks that file.

## Decision

`bin/stagewrite` fills a cache once for each build: the driver's jar without its libraries, the one library beside it,
and a class data archive recorded from one small job on a store, a coordinator and a worker. `Main` builds the option
model of the named command only. The three changes were not measured separately; docs/performance.md has the result.

## What failed

The first archive was a dynamic one (`-XX:ArchiveClassesAtExit`). JDK 17.0.15 crashed in one of its dumps, in
`adjust_lambda_proxy_class_dictionary`. The launcher then named a missing archive, which also turns off the JDK's own,
and `run` on a cluster took 1.3 s. A static dump from a class list replaced it, and the flag is passed only when the
archive exists.
