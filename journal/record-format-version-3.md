# Record format version 3

## Problem

Release 0.3.0 kept every record at version 2, so that 0.2.0 could share tables and jobs with it. A reader refuses unknown properties, so each new
fact needed a workaround: a `-c` suffix on the pointer for stored checks, a negative count in the lease, and states that were still written as
version 1. Worse, an earlier release could still write to a table and skip the rules that it did not know. Five known issues had this cause.

## Options

| Option | Result |
|---|---|
| Keep version 2 and add optional properties | An earlier release reads a record until the day that one has the new property. Whether it can write then depends on the data |
| Raise the version of only the types that change | There are 15 types, so a worker's abilities are a vector. A type that stays at 2 tells nothing about who wrote it |
| One version for all types | One number says which release wrote a record. A plan's version shows whether it may hold faults that were fixed since |

The third was chosen. None of this was timed: a current record is still decoded straight from its bytes, and only earlier ones pass through a tree.

## What version 3 holds

Version 3 stays open until 0.4.0 is released. These changes were agreed together, so that users upgrade once:

- A minimum writer version in every pointer value, the tombstone of `drop`, and a catalog table's state paths by UUID.
- The content digest of a Spark write in the job's state, and the submission id.
- Pinned inputs that outlive expiry, text sources in the plan, and the kinds of stages.
- Page and footer checksums.
- Later: merged exchanges, refresh records and deletion vectors.

Records of versions 1 and 2 still decode. `RecordFormat` applies one upgrade for each version in order, so a removed property needs an upgrade and a test.
An earlier release's open query job needs `--restart`, so its plan is only read, never run.

The first attempt kept the checksum as it was. The test that flips every bit then failed: one bit turns the digit `3` into `2`, and the record
would have passed through an upgrade. From version 3 the checksum is therefore XORed with the version.
