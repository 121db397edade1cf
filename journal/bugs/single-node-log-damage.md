# A single node took log damage for a torn append

Found by an independent tester (a model) of the store. After one flipped bit in an entry's length, a single node reported
ready without 15 of 20 acknowledged writes, and had truncated its log.

**Cause.** Ratis ignores an entry that reaches the end of its file and truncates the file there, in closed segments too.
`TornLogTail` removed the zero padding so that this rule covered torn appends, and checked nothing else.

**Fix.** `TornLogTail` verifies every segment before Ratis opens it. It removes an entry only if the entry's length agrees
with the length of its payload and the data ends before the entry does, or if at most 32 bytes remain, which no write fits in.
Searching for valid entries behind the damage would refuse a torn object that contains a log. Anything else leaves the node
unready and the file unchanged. A start reads the log once more.

**Tests.** `SingleNodeLogTest`; `TornLogTailTest` flips every bit and tears at every byte.
