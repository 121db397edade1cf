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
