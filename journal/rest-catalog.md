# Serving the REST catalog

## Problem

1,000 dashboards load a table every 2 s from any coordinator, and none may see a version older than
one that a commit has acknowledged.

## Options

| Option | Verdict |
|---|---|
| Cache the table for a short time | Serves an old version for that time. |
| Invalidate a cache on commit | Standbys, `job commit`, `rollback` and Spark commit without telling this coordinator. |
| Let a request join a pointer read that is in flight | That read may have been answered before a commit that was acknowledged before the request. |
| Let requests share only a read that has not started | Chosen. |

Up to eight reads of a table run at a time, so that one that hangs on a failed store node delays
only its own callers. Below that rate each request costs one small GET; above it, requests share
reads and the store's load stops growing. The encoded response is cached under the metadata file's
name, which never repeats.

Iceberg's clients require a namespace, and tables often sit directly in the bucket, so the
namespace `default` names the warehouse itself.

## Measurements

`bin/benchmark dashboards --seconds 12`, with three stores, the worker and the load generator on the
same 12 cores and about one commit a second: p99 was 15.6, 24.0 and 12.9 ms, and p50 about 3 ms. No
request failed or saw an old version. That meets the 50 ms required and misses the aim of 10 ms. In
the warm-up run, when all 1,000 connections reach cold JVMs, p99 was 1.1 s. At the lowest CPU
priority on an overloaded machine, p99 was 47 to 96 ms, and 5.8 s in the warm-up.
