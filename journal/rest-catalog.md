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

## A cold coordinator

That warm-up figure, later 731 ms, was blamed on the coordinator. Most of it was the load generator: against a stub in its own
process, its first seconds have a p99 of 470 to 600 ms. It now warms up on that stub. The benchmark then also kills the active
coordinator and moves the dashboards to the standby, and finally to the restarted coordinator as soon as it is ready.

On 11 loaded cores, the coordinator's pointer reads took 21 ms in the first two seconds and 3 ms after eight. Its optimizing compiler
used half of its CPU, more than a whole core. Three changes followed, which were not timed separately:

- A starting coordinator sends 500 requests through the catalog's code, which also reach the store's read path.
- Its JVM inlines less. planning-time.md compares the options.
- A new version's stored JSON is embedded as it is. All requests had waited for a second pointer read, and for Iceberg's parser and writer.

Every request still gets a pointer read that started after it. `bin/benchmark dashboards --runs 1`, two invocations at a time on 16
cores each; p99 in ms over 15 s:

| | Cold | Warm | Failover | Restart |
|---|---|---|---|---|
| Before, `081b1e8` | 35.1 | 8.7 | 41.9 | 32.3 |
| After, `deca305`, at the same time | 24.0 | 8.6 | 27.4 | 20.9 |
| `75d9439`, four invocations | 18.7 to 28.6 | 8.2 to 9.3 | 20.4 to 32.0 | 18.9 to 27.5 |

No request failed or saw an old version. The slowest request of a failover took 146 to 174 ms; that includes those that were in flight
to the killed process and were repeated. The aim of 10 ms holds only once the JVMs of the coordinator and the stores are compiled.
