# Checking the store from outside

## Linearizability

`StoreLinearizabilityTest` runs store nodes as processes, with a TCP proxy on each link. Three
clients per node send GET, HEAD, DELETE and conditional and plain PUT to a few busy keys, with one
attempt per request. One value in eight is large enough to travel outside the log. A write that
fails is recorded as unknown: it may take effect at any later time, or never. At the end every key
is read through every node, and each key's history is searched for a valid order.

The search is exponential in a key's unknown outcomes. A key with three of them is therefore no
longer written, but it is still read.

A round has each of eleven faults once: SIGKILL of one node, of all, and during a recovery; SIGSTOP;
one node isolated, each in quick succession, and one link cut; a disk rolled back; a disk rolled
back or wiped while only a lagging peer is up; and each disk wiped in turn.

```sh
./mvnw package -pl system-tests -am -Dtest=StoreLinearizabilityTest \
  -Dstagewrite.seed=11 -Dstagewrite.rounds=3 -Dstagewrite.nodes=3
```

| Seed | Nodes | Rounds | Operations | Acknowledged writes | Unknown | Violations |
|---|---|---|---|---|---|---|
| 11 | 3 | 3 | 89,827 | 22,832 | 97 | 0 |
| 12 | 5 | 2 | 112,114 | 23,640 | 79 | 0 |
| 13 | 3 | 2 | 55,444 | 14,538 | 52 | 0 |
| 14 | 3 | 2 | 57,447 | 15,293 | 52 | 0 |

To show that the test can fail, `RecoveryGate` was changed to wait for one other member instead of
both. The short form then reported a read that missed an acknowledged write.

The seed fixes the faults and the clients' choices, not the timing. SIGKILL leaves the page cache
intact, so this test says nothing about a missing fsync.

## The main job on other stores

The reference query over four input files, with `run`, each store as one process on loopback:

- SeaweedFS 4.18: two overwrites of 5,502,695 rows. `verify --rerun` agreed with the unsplit query,
  and `verify` passed again after `expire` and `gc`.
- MinIO 2025-01-20: refused with exit code 2, because it accepts `If-Match` on a missing key.

## Speed

```sh
bin/benchmark store --stores stagewrite,minio,seaweedfs --peer-programs DIRECTORY --seconds 3
```

Servers on 8 cores and the client on 4, of a 32-core VM whose other cores and one disk were busy.
The bundled store and SeaweedFS are three processes with three copies. MinIO refuses several nodes
on loopback inside a container, so it is one process with four erasure-coded drives: it writes two
bytes per byte, not three, and sends none between nodes. SeaweedFS has its default settings, which
do not ask for fsync. The bundled store gets 50 s of further warm-up for its JIT compiler.

| Three alternating runs | Bundled store | MinIO | SeaweedFS |
|---|---|---|---|
| 1 KB conditional PUT/s | 5,788; 7,751; 7,763 | 796; 695; 950 | 1,956; 2,396; 2,595 |
| 1 KB GET/s | 16,641; 19,982; 52,644 | 6,897; 10,515; 13,068 | 11,559; 13,922; 14,514 |
| Server CPU us per GET | 197; 215; 137 | 724; 703; 564 | 584; 555; 530 |
| 36 MB PUT, CPU s/GB | 6.12; 6.83; 6.89 | 4.28; 4.62; 4.21 | 29.0; 29.8; 29.1 |
| 36 MB GET, CPU s/GB | 0.63; 0.53; 0.52 | 1.66; 1.23; 1.43 | 1.72; 1.63; 1.57 |

The longest write was 1.56 s with a leader paused and 0.97 s with one killed; in another run, on
overloaded cores, 1.63 s and 1.86 s.

Against the better peer's median, small PUTs are 3.2 times as fast (the goal is 5) and small GETs
1.4 times (the goal is 2). Large GETs take 0.37 of the CPU and large PUTs 1.6 times as much (the goal
is 0.5 for both).

| Second series, on a quieter machine | Bundled store | MinIO | SeaweedFS |
|---|---|---|---|
| 1 KB conditional PUT/s | 9,462; 9,301; 11,065 | 881; 1,052; 853 | 2,205; 3,048; 3,657 |
| 1 KB GET/s | 40,145; 42,138; 48,029 | 11,075; 10,604; 14,478 | 12,668; 16,859; 19,529 |
| 36 MB PUT, CPU s/GB | 6.42; 5.61; 5.93 | 3.90; 4.20; 3.63 | 31.46; 28.18; 27.96 |
| 36 MB GET, CPU s/GB | 0.58; 0.45; 0.47 | 1.58; 1.67; 1.50 | 1.69; 1.46; 1.37 |

Here the ratios are 3.1, 2.5, 0.31 for large GETs and 1.5 for large PUTs. The longest write was
4.61 s with a leader paused and 1.04 s with one killed.

The first measurement had 3 s of warm-up and showed no advantage at all. The JIT compiler was the
cause: it still took 29% of a node's CPU in a profile that began after 30 s of load, and a fresh
cluster does only about 900 small PUTs a second. The largest single item of that profile was the
`write` call that copies a large body into the page cache.
