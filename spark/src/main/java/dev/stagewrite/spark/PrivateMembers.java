package dev.stagewrite.spark;

import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Reads what the connector cannot name at compile time: private fields of Spark, and the classes of
 * Iceberg's runtime, whose names the connector's jar relocates. A null value is returned as empty.
 */
final class PrivateMembers {
  private PrivateMembers() {}

  /** Scala prefixes the name of a field that an inner class uses. */
  static Optional<Object> readField(Object target, String name) {
    try {
      Field field =
          Stream.of(target.getClass().getDeclaredFields())
              .filter(
                  found -> found.getName().equals(name) || found.getName().endsWith("$$" + name))
              .findFirst()
              .orElseThrow(NoSuchFieldException::new);
      field.setAccessible(true);
      return Optional.ofNullable(field.get(target));
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException("Field '" + name + "' of " + target + " is not readable", e);
    }
  }

  static Optional<Object> callGetter(Object target, String name) {
    try {
      Method getter = target.getClass().getMethod(name);
      getter.setAccessible(true);
      return Optional.ofNullable(getter.invoke(target));
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException("Method '" + name + "' of " + target + " failed", e);
    }
  }
}
