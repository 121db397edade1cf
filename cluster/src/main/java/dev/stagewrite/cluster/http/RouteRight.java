package dev.stagewrite.cluster.http;

import java.util.List;

/** Who may call a route. A named user's prefixes then decide which tables it reaches. */
enum RouteRight {
  /** Needs no credential, so the response has no details. */
  PUBLIC(Caller.Kind.values()),
  /** Reads metadata and progress. */
  OBSERVE(Caller.Kind.ADMINISTRATOR, Caller.Kind.USER, Caller.Kind.READER),
  /** Runs SQL or changes a table. */
  EXECUTE(Caller.Kind.ADMINISTRATOR, Caller.Kind.USER),
  /** Shows the tables of all users. */
  MONITOR(Caller.Kind.ADMINISTRATOR, Caller.Kind.READER),
  ADMINISTER(Caller.Kind.ADMINISTRATOR);

  @SuppressWarnings("ImmutableEnumChecker") // List.of is immutable.
  private final List<Caller.Kind> kinds;

  RouteRight(Caller.Kind... kinds) {
    this.kinds = List.of(kinds);
  }

  boolean admits(Caller caller) {
    return kinds.contains(caller.kind());
  }
}
