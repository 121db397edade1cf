package dev.stagewrite.jdbc;

import java.lang.reflect.Method;
import java.sql.ResultSetMetaData;
import java.sql.SQLException;
import java.sql.Types;
import java.util.Optional;

/** The columns of a result, with the true type of each {@link TimeType}. */
final class ResultMetadataCalls extends Calls<ResultSetMetaData> {
  private final ResultSetMetaData arrow;

  ResultMetadataCalls(ResultSetMetaData arrow) {
    super(ResultSetMetaData.class);
    this.arrow = arrow;
  }

  @Override
  Object findDelegate(Method method) {
    return arrow;
  }

  /** Arrow's driver drops a field's type name, so a coordinator sends it as the table's name. */
  Optional<TimeType> findTimeType(int column) throws SQLException {
    return TimeType.findType(arrow.getTableName(column));
  }

  public String getTableName(int column) {
    return "";
  }

  public String getColumnTypeName(int column) throws SQLException {
    return findTimeType(column).map(TimeType::name).orElse(arrow.getColumnTypeName(column));
  }

  public int getColumnType(int column) throws SQLException {
    return findTimeType(column).map(type -> type.jdbcType).orElse(arrow.getColumnType(column));
  }

  public String getColumnClassName(int column) throws SQLException {
    if (arrow.getColumnType(column) == Types.FLOAT) {
      return Float.class.getName();
    }
    return findTimeType(column)
        .map(type -> type.javaType.getName())
        .orElse(arrow.getColumnClassName(column));
  }
}
