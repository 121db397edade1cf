package dev.stagewrite.core.storage;

import static java.nio.charset.StandardCharsets.UTF_8;

/** Increments a stored counter with conditional writes, in any process or class loader. */
public final class CounterIncrementer {
  static final int INCREMENT_COUNT = 150;

  private CounterIncrementer() {}

  /** Prints a line, then increments the counter at the path {@code arguments[0]}. */
  public static void main(String[] arguments) {
    ObjectStore store = new LocalObjectStore();
    Location location = Location.parse(arguments[0]);
    store.readObject(location);
    System.out.println("started");
    for (int count = 0; count < INCREMENT_COUNT; ) {
      StoredObject current = store.getObject(location).orElseThrow();
      String next = String.valueOf(Integer.parseInt(new String(current.content(), UTF_8)) + 1);
      if (store
          .putObject(
              location,
              Payload.of(next.getBytes(UTF_8)),
              WriteCondition.ifUnchanged(current.etag()))
          .isPresent()) {
        count++;
      }
    }
  }
}
