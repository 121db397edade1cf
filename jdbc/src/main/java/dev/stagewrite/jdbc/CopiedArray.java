package dev.stagewrite.jdbc;

import java.sql.Array;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.SQLFeatureNotSupportedException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.apache.arrow.driver.jdbc.shaded.org.apache.arrow.vector.util.Text;
import org.jspecify.annotations.Nullable;

/** A list's own elements. Arrow's array is an offset into a buffer that later rows overwrite. */
final class CopiedArray implements Array {
  private final int baseType;
  private final String baseTypeName;
  private final List<@Nullable Object> elements = new ArrayList<>();

  private CopiedArray(Array arrow) throws SQLException {
    baseType = arrow.getBaseType();
    baseTypeName = arrow.getBaseTypeName();
    for (Object element : (Object[]) arrow.getArray()) {
      elements.add(copyElement(element));
    }
  }

  /** Returns a column's value in classes of the JDK, and independent of the result's position. */
  static Object copyValue(Object value) throws SQLException {
    return value instanceof Array array ? new CopiedArray(array) : copyNested(value);
  }

  private static @Nullable Object copyElement(@Nullable Object value) {
    return value == null ? null : copyNested(value);
  }

  private static Object copyNested(Object value) {
    if (value instanceof List<?> list) {
      return list.stream().map(CopiedArray::copyElement).toList();
    }
    if (value instanceof Map<?, ?> map) {
      Map<Object, @Nullable Object> copy = new LinkedHashMap<>();
      map.forEach((key, element) -> copy.put(copyNested(key), copyElement(element)));
      return copy;
    }
    return value instanceof Text ? value.toString() : value;
  }

  @Override
  public String getBaseTypeName() {
    return baseTypeName;
  }

  @Override
  public int getBaseType() {
    return baseType;
  }

  @Override
  public Object getArray() {
    return elements.toArray();
  }

  @Override
  public Object getArray(long index, int count) throws SQLException {
    if (index < 1 || index > elements.size() + 1 || count < 0) {
      throw new SQLException(
          "An array of %d elements has no slice with index=%d and count=%d"
              .formatted(elements.size(), index, count));
    }
    return elements.stream().skip(index - 1).limit(count).toArray();
  }

  @Override
  public Object getArray(Map<String, Class<?>> types) throws SQLException {
    throw createRefusal();
  }

  @Override
  public Object getArray(long index, int count, Map<String, Class<?>> types) throws SQLException {
    throw createRefusal();
  }

  @Override
  public ResultSet getResultSet() throws SQLException {
    throw createRefusal();
  }

  @Override
  public ResultSet getResultSet(Map<String, Class<?>> types) throws SQLException {
    throw createRefusal();
  }

  @Override
  public ResultSet getResultSet(long index, int count) throws SQLException {
    throw createRefusal();
  }

  @Override
  public ResultSet getResultSet(long index, int count, Map<String, Class<?>> types)
      throws SQLException {
    throw createRefusal();
  }

  /** The elements are on the heap. */
  @Override
  public void free() {}

  @Override
  public String toString() {
    return elements.toString();
  }

  private static SQLException createRefusal() {
    return new SQLFeatureNotSupportedException("Read an array's elements with getArray()");
  }
}
