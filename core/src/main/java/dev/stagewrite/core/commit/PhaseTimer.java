package dev.stagewrite.core.commit;

import java.util.StringJoiner;

/** Measures consecutive phases for a log line. Not thread-safe. */
final class PhaseTimer {
  private final StringJoiner fields = new StringJoiner(" ");
  private long phaseStartNanos = System.nanoTime();

  void endPhase(String name) {
    long nowNanos = System.nanoTime();
    addField(name + "Millis", Math.round((double) (nowNanos - phaseStartNanos) / 1e6));
    phaseStartNanos = nowNanos;
  }

  void addField(String name, long value) {
    fields.add(name + "=" + value);
  }

  String formatFields() {
    return fields.toString();
  }
}
