package dev.stagewrite.engine;

import dev.stagewrite.core.StagewriteException;
import java.time.DateTimeException;
import java.time.ZoneId;

/** Converts the names of time zones. */
public final class TimeZones {
  private TimeZones() {}

  /** Parses {@code name}, whose letter case the engine ignores. */
  public static ZoneId parseTimeZone(String name) {
    String id =
        ZoneId.getAvailableZoneIds().stream().filter(name::equalsIgnoreCase).findAny().orElse(name);
    try {
      return ZoneId.of(id, ZoneId.SHORT_IDS);
    } catch (DateTimeException e) {
      throw StagewriteException.ofInvalidInput(
          "Time zone '%s' is unknown: expected an IANA name such as Asia/Singapore", name);
    }
  }
}
