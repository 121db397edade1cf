/*
 * A group of three store replicas with elections, restarts, temporary errors and one disk fault. It checks when a replica may give up its log.
 *
 * Safety: every committed entry is on some disk and in the log of every later leader.
 * Liveness: once the faults end, every replica catches up. Every step spends a fault or makes progress, so each run ends, and its last state is checked.
 * The exception is a log that is damaged while another replica is still being copied: the group then waits for its operator.
 *
 * A log is a bit set. Term t has the entries 2t (the leader's first) and 2t + 1 (a write), so Raft's order of logs is the order of numbers.
 * An election is one step of a candidate and a voter. The third member can stay leader of an earlier term.
 *
 * Each guard can be omitted:
 *   OMIT_REPLACEMENT_RULE  Release 0.4.0: a replica that fails to open is erased if both peers have an entry.
 *   OMIT_LOG_PROTECTION    Release 0.4.0: an error during an open deletes the log.
 *   OMIT_CAUGHT_UP         After an error, the peers need not have passed their recovery gate.
 *   OMIT_PEER_PROGRESS     After an error, the peers need not have applied each other's entries.
 *   OMIT_DAMAGE_CASE       Proven damage is treated like an error. A restart of all three then never ends.
 *   OMIT_EMPTIED_MARK      An emptied peer counts as intact. Checked with two disk faults, when the group may stop but must not lose an entry.
 */
#ifdef OMIT_EMPTIED_MARK
#define TWO_DAMAGED_LOGS
#endif
#ifdef TWO_DAMAGED_LOGS
#define DISK_FAULT_LIMIT 2
#else
#define DISK_FAULT_LIMIT 1
#endif
#define FAULT_LIMIT 2

#define CLOSED 0
#define OPEN 1
#define FENCED 2
#define CAUGHT_UP 3
#define NONE (-1)

#define FIRST_PEER ((self + 1) % 3)
#define SECOND_PEER ((self + 2) % 3)
#define SLOT(member, other) (2 * (member) + ((other) + 2 - (member)) % 3)
#define MAXIMUM(first, second) ((first) > (second) -> (first) : (second))
#define FIRST_ENTRY(member) (1 << 2 * term[member])
#define HAS_REPORTS(member) (report[2 * (member)] != NONE && report[2 * (member) + 1] != NONE)
#define TARGET(member) MAXIMUM(report[2 * (member)], report[2 * (member) + 1])
#define SUPPORTS(member, candidate) (phase[member] == CAUGHT_UP || (phase[member] == FENCED && log[candidate] >= TARGET(member)))
#define HAS_LEADER (isLeader[0] || isLeader[1] || isLeader[2])
/* The entries that a member can have applied under the given leader. */
#define APPLIED(member, leader) (isLeader[leader] && term[leader] == term[member] && (committed & FIRST_ENTRY(leader)) -> log[member] & committed : 0)
#define HAS_APPLIED(member, target) (APPLIED(member, 0) >= (target) || APPLIED(member, 1) >= (target) || APPLIED(member, 2) >= (target))
#define IS_CURRENT(member) (phase[member] == CAUGHT_UP && (log[member] & committed) == committed)

/* Durable */
short log[3] = 1;
byte term[3];
bool isEmptied[3];
bool isDamaged[3];
/* Volatile. A closed replica uses report and approves for its replacement, and an open one uses report for its gate. */
byte phase[3] = CAUGHT_UP;
bool isLeader[3] = { true, false, false };
short acknowledged[3];
short report[6] = NONE;
bool approves[6];

short committed = 1;
byte faultCount, diskFaultCount;
bool hasWritten;

inline clearReports(member) {
  report[2 * member] = NONE; report[2 * member + 1] = NONE;
  approves[2 * member] = false; approves[2 * member + 1] = false
}

inline stepDown(member) {
  isLeader[member] = false; acknowledged[member] = 0
}

inline closeReplica(member) {
  phase[member] = CLOSED; stepDown(member); clearReports(member)
}

inline eraseReplica() {
  log[self] = 0; term[self] = 0; isDamaged[self] = false; clearReports(self);
  assert(((log[0] | log[1] | log[2]) & committed) == committed)
}

#if defined(OMIT_REPLACEMENT_RULE)
#define HAS_PASSED_GATE(peer) false
#define APPROVES(peer) (log[peer] != 0)
#else
#ifdef OMIT_CAUGHT_UP
#define HAS_PASSED_GATE(peer) true
#define HOLDS_TARGET(peer) (log[peer] >= TARGET(self))
#else
#define HAS_PASSED_GATE(peer) (phase[peer] == CAUGHT_UP)
#define HOLDS_TARGET(peer) HAS_APPLIED(peer, TARGET(self))
#endif
#ifdef OMIT_PEER_PROGRESS
#define APPROVES_AFTER_ERROR(peer) HAS_PASSED_GATE(peer)
#else
#define APPROVES_AFTER_ERROR(peer) (HAS_PASSED_GATE(peer) && HAS_REPORTS(self) && HOLDS_TARGET(peer))
#endif
#if defined(OMIT_DAMAGE_CASE)
#define APPROVES(peer) APPROVES_AFTER_ERROR(peer)
#elif defined(OMIT_EMPTIED_MARK)
#define APPROVES(peer) (isDamaged[self] || APPROVES_AFTER_ERROR(peer))
#else
#define APPROVES(peer) (isDamaged[self] -> !isEmptied[peer] : APPROVES_AFTER_ERROR(peer))
#endif
#endif

#define MISSING(peer) (log[self] & ~log[peer])

/* The steps that a replica takes with one peer. */
#define PEER_STEPS(peer) \
  :: d_step { report[SLOT(self, peer)] == NONE && phase[peer] != CLOSED \
       && (phase[self] == OPEN || (phase[self] == CLOSED && !isDamaged[self] && log[self] != 0 && HAS_PASSED_GATE(peer))) -> \
       report[SLOT(self, peer)] = log[peer]; \
       term[self] = (phase[self] == OPEN -> MAXIMUM(term[self], term[peer]) : term[self]) } \
  :: d_step { phase[self] != CLOSED && phase[peer] != CLOSED && log[peer] < report[SLOT(self, peer)] -> report[SLOT(self, peer)] = log[peer] } \
  :: d_step { phase[self] == CLOSED && log[self] != 0 && phase[peer] != CLOSED && !approves[SLOT(self, peer)] && APPROVES(peer) -> \
       approves[SLOT(self, peer)] = true } \
  :: d_step { phase[self] >= FENCED && phase[peer] >= FENCED && term[peer] > term[self] -> term[self] = term[peer]; stepDown(self) } \
  :: d_step { !isLeader[self] && !isLeader[peer] && (!HAS_LEADER || faultCount < FAULT_LIMIT) \
       && SUPPORTS(self, self) && SUPPORTS(peer, self) && log[self] >= log[peer] && term[self] >= term[peer] -> \
       faultCount = faultCount + HAS_LEADER; \
       term[self]++; term[peer] = term[self]; isLeader[self] = true; \
       assert(term[self] < 7 && (log[self] & committed) == committed); \
       log[self] = log[self] | FIRST_ENTRY(self) } \
  :: d_step { isLeader[self] && phase[peer] >= FENCED && term[peer] == term[self] && MISSING(peer) != 0 -> \
       log[peer] = (log[peer] & log[self]) | (MISSING(peer) & -MISSING(peer)); \
       acknowledged[self] = (log[peer] >= FIRST_ENTRY(self) -> acknowledged[self] | log[peer] : acknowledged[self]) }

active [3] proctype Replica() {
  byte self = _pid;
end:
  do
  PEER_STEPS(FIRST_PEER)
  PEER_STEPS(SECOND_PEER)
  /* An acknowledgement can arrive after its sender has lost the entry. */
  :: d_step { (acknowledged[self] & ~committed) != 0 -> committed = committed | acknowledged[self] }
  :: d_step { isLeader[self] && !hasWritten -> hasWritten = true; log[self] = log[self] | 2 * FIRST_ENTRY(self) }
  :: d_step { phase[self] == CLOSED && !isDamaged[self] ->
       phase[self] = OPEN; isEmptied[self] = isEmptied[self] || log[self] == 0; clearReports(self) }
  :: d_step { phase[self] == OPEN && HAS_REPORTS(self) -> phase[self] = FENCED }
  :: d_step { phase[self] == FENCED && HAS_APPLIED(self, TARGET(self)) ->
       phase[self] = CAUGHT_UP; isEmptied[self] = false; clearReports(self) }
  :: d_step { approves[2 * self] && approves[2 * self + 1] -> eraseReplica() }
  /* A crash, or an error that closes the replica */
  :: d_step { faultCount < FAULT_LIMIT && phase[self] != CLOSED -> faultCount++; closeReplica(self) }
  /* A power loss of all nodes */
  :: d_step { self == 0 && faultCount < FAULT_LIMIT -> faultCount++; closeReplica(0); closeReplica(1); closeReplica(2) }
  /* Damage. The entries of a damaged log count as held, because an operator may still recover them. */
  :: d_step { diskFaultCount < DISK_FAULT_LIMIT && phase[self] == CLOSED && !isDamaged[self] && log[self] != 0 ->
       diskFaultCount++; isDamaged[self] = true; clearReports(self) }
#ifndef TWO_DAMAGED_LOGS
  /* A replaced disk */
  :: d_step { diskFaultCount < DISK_FAULT_LIMIT && phase[self] == CLOSED ->
       diskFaultCount++; eraseReplica() }
#endif
#ifdef OMIT_LOG_PROTECTION
  :: d_step { phase[self] == CLOSED && log[self] != 0 -> eraseReplica() }
#endif
  od
}

active proctype Monitor() {
  d_step { faultCount = FAULT_LIMIT; diskFaultCount = DISK_FAULT_LIMIT; hasWritten = true };
  timeout;
#ifndef TWO_DAMAGED_LOGS
  assert((HAS_LEADER && IS_CURRENT(0) && IS_CURRENT(1) && IS_CURRENT(2))
    || ((isDamaged[0] || isDamaged[1] || isDamaged[2]) && (isEmptied[0] || isEmptied[1] || isEmptied[2])))
#endif
}
