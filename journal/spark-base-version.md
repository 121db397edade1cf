# The base version of a Spark overwrite

**Problem.** An overwrite whose rows came from its own table through `collect()`, an RDD or a literal erased a rival's later commit.
Release 0.3.0 searched Spark's recorded plans, call sites and stages for such reads, in 900 lines. Its manual listed eight kinds that it missed, and
a literal cannot be detected at all.

| Option | Result |
|---|---|
| Detect more reads | Rejected. Each earlier extension had new holes and new false refusals |
| The version when `save` is called | Misses every read before `save` |
| The version at the application's start | Chosen. No read of the current table by the application is older, so nothing needs detecting |

**Advancing.** "Any commit of the thread" is wrong: an append on top of a rival would hide the rival from rows that were collected before it. The same holds for a
dynamic overwrite, and for a commit with `base-version`. So the commit's predecessor must be the base, compactions aside. A full overwrite has no
parent link, so the predecessor comes from the snapshot log. That costs one read of the head after each commit.

**Finding the start.** The connector is loaded at the first `save`, so it must date the versions afterwards.

| Clock | Result |
|---|---|
| Snapshot timestamps | Rejected. They come from the writer's clock, and precede its checks and any delay of its commit |
| `publishedAtMillis` of a pointer record | Rejected. It follows the publication, but still compares two machines' clocks |
| The age of the pointer itself | Removed. Its content is written before the rename or the upload's end, so the commit of a writer that was paused in between counted as earlier, and was replaced |
| The age of the pointer's record by the store's clock, against the JVM's uptime | Chosen. It compares two durations, and usually needs one HEAD request for each table |

S3 states whole seconds, so a commit within a second of the start can fall on either side. A start that the last 100 metadata files
or the snapshot log no longer cover is unknown, and refuses the overwrite.

The first implementation took the JVM's start time as uptime zero. The uptime also includes the JVM's initialization, so a commit just before
the application counted as a rival, and a test failed once in two runs. That offset is now measured, and capped at one second.

**Cost.** A long application needs `base-version` after any other writer's commit, also one of its own other threads. A thread that collects,
appends and then overwrites with the collected rows now replaces its own append, which 0.3.0 refused. A new thread or stream could safely inherit its creator's
base. It does not, because one rule for each thread is easier to state and check.

**Test.** `BaseVersionTest`.
