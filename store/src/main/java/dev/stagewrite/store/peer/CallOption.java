package dev.stagewrite.store.peer;

import io.vertx.core.MultiMap;
import java.util.EnumSet;
import java.util.Set;

/** The optional properties of a peer call. Each is a header without a meaningful value. */
public enum CallOption {
  /** The batch may be written although the leader's disk is below its reserve. */
  USE_RESERVE("x-stagewrite-reserve"),
  /** A follower passes the call on to its leader, which the sender may be unable to reach. */
  RELAY("x-stagewrite-relay");

  final String headerName;

  CallOption(String headerName) {
    this.headerName = headerName;
  }

  public static Set<CallOption> parseHeaders(MultiMap headers) {
    Set<CallOption> options = EnumSet.allOf(CallOption.class);
    options.removeIf(option -> !headers.contains(option.headerName));
    return options;
  }
}
