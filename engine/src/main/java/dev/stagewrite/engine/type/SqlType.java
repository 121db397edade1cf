package dev.stagewrite.engine.type;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * A DuckDB type. Its string and JSON forms are SQL text; for a parsed nested type, the text that
 * was parsed.
 */
public final class SqlType {
  /** The most digits that a decimal has in DuckDB and in Iceberg. */
  public static final int MAXIMUM_DECIMAL_PRECISION = 38;

  public static final SqlType NULL = of(Kind.NULL);
  public static final SqlType BOOLEAN = of(Kind.BOOLEAN);
  public static final SqlType INTEGER = of(Kind.INTEGER);
  public static final SqlType BIGINT = of(Kind.BIGINT);
  public static final SqlType DATE = of(Kind.DATE);
  public static final SqlType TIMESTAMP = of(Kind.TIMESTAMP);
  public static final SqlType TIMESTAMPTZ = of(Kind.TIMESTAMPTZ);
  public static final SqlType VARCHAR = of(Kind.VARCHAR);
  public static final SqlType BLOB = of(Kind.BLOB);

  private final Kind kind;
  private final String sql;
  private final List<Integer> parameters;
  private final List<Field> children;

  /** A type without its parameters. */
  public enum Kind {
    NULL,
    BOOLEAN,
    TINYINT,
    SMALLINT,
    INTEGER,
    BIGINT,
    HUGEINT,
    UTINYINT,
    USMALLINT,
    UINTEGER,
    UBIGINT,
    UHUGEINT,
    FLOAT,
    DOUBLE,
    DECIMAL,
    DATE,
    TIME,
    TIME_NS,
    TIMETZ,
    TIMESTAMP_S,
    TIMESTAMP_MS,
    TIMESTAMP,
    TIMESTAMP_NS,
    TIMESTAMPTZ,
    TIMESTAMPTZ_NS,
    INTERVAL,
    /** Text, with or without a collation. */
    VARCHAR,
    JSON,
    ENUM,
    BLOB,
    UUID,
    BIT,
    BIGNUM,
    VARIANT,
    LIST,
    ARRAY,
    MAP,
    STRUCT,
    UNION,
    /** Any other type, of which only the text is known. */
    OTHER
  }

  /** A named child of a nested type. */
  public record Field(String name, SqlType type) {}

  private SqlType(Kind kind, String sql, List<Integer> parameters, List<Field> children) {
    this.kind = kind;
    this.sql = sql;
    this.parameters = parameters;
    this.children = List.copyOf(children);
  }

  /** Parses a type as {@code DESCRIBE} prints it. Unknown text gives {@link Kind#OTHER}. */
  @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
  public static SqlType parse(String text) {
    SqlType type = SqlTypeParser.parseType(text);
    return type.children.isEmpty()
        ? type
        : new SqlType(type.kind, text, type.parameters, type.children);
  }

  /** Returns the type of a {@code kind} that has no parameters. */
  public static SqlType of(Kind kind) {
    return ofText(
        kind,
        switch (kind) {
          case NULL -> "\"NULL\"";
          case TIMETZ -> "TIME WITH TIME ZONE";
          case TIMESTAMPTZ -> "TIMESTAMP WITH TIME ZONE";
          case DECIMAL, ENUM, LIST, ARRAY, MAP, STRUCT, UNION, OTHER ->
              throw new IllegalArgumentException("kind=" + kind + " needs parameters");
          default -> kind.name();
        });
  }

  static SqlType ofText(Kind kind, String sql) {
    return new SqlType(kind, sql, List.of(), List.of());
  }

  /** Returns {@code DECIMAL(precision,scale)}. */
  public static SqlType ofDecimal(int precision, int scale) {
    return new SqlType(
        Kind.DECIMAL,
        "DECIMAL(" + precision + "," + scale + ")",
        List.of(precision, scale),
        List.of());
  }

  /** Returns {@code element[]}. */
  public static SqlType ofList(SqlType element) {
    return new SqlType(
        Kind.LIST, element + "[]", List.of(), List.of(new Field("element", element)));
  }

  /** Returns {@code element[length]}. */
  public static SqlType ofArray(SqlType element, int length) {
    return new SqlType(
        Kind.ARRAY,
        element + "[" + length + "]",
        List.of(length),
        List.of(new Field("element", element)));
  }

  /** Returns {@code MAP(key, value)}. */
  public static SqlType ofMap(SqlType key, SqlType value) {
    return new SqlType(
        Kind.MAP,
        "MAP(" + key + ", " + value + ")",
        List.of(),
        List.of(new Field("key", key), new Field("value", value)));
  }

  /** Returns the struct of {@code fields}. */
  public static SqlType ofStruct(List<Field> fields) {
    return ofFields(Kind.STRUCT, fields);
  }

  static SqlType ofFields(Kind kind, List<Field> fields) {
    String sql =
        fields.stream()
            .map(field -> SqlTypes.quoteName(field.name()) + " " + field.type())
            .collect(Collectors.joining(", ", kind + "(", ")"));
    return new SqlType(kind, sql, List.of(), fields);
  }

  public Kind getKind() {
    return kind;
  }

  /**
   * Returns a struct's or union's fields, a list's or array's element, or a map's key and value.
   */
  public List<Field> getChildren() {
    return children;
  }

  /** Returns the fields of an unnamed struct, whose kind is {@link Kind#OTHER}; otherwise none. */
  public List<SqlType> listTupleFields() {
    return SqlTypeParser.parseTupleFields(sql);
  }

  /** Returns the type of the child that has {@code name}, ignoring case. */
  public Optional<SqlType> findChildType(String name) {
    return children.stream()
        .filter(child -> SqlTypes.isSameName(child.name(), name))
        .map(Field::type)
        .findFirst();
  }

  /** Returns this type with {@code mapType} applied to the type of each child. */
  public SqlType mapChildren(UnaryOperator<SqlType> mapType) {
    return withChildren(
        children.stream()
            .map(child -> new Field(child.name(), mapType.apply(child.type())))
            .toList());
  }

  public SqlType withChildren(List<Field> fields) {
    return switch (kind) {
      case LIST -> ofList(fields.get(0).type());
      case ARRAY -> ofArray(fields.get(0).type(), getArrayLength());
      case MAP -> ofMap(fields.get(0).type(), fields.get(1).type());
      case STRUCT, UNION -> ofFields(kind, fields);
      default -> this;
    };
  }

  /** Returns the number of digits of a decimal. */
  public int getPrecision() {
    return parameters.get(0);
  }

  /** Returns the number of fractional digits of a decimal. */
  public int getScale() {
    return parameters.get(1);
  }

  /** Returns the number of elements of an array. */
  public int getArrayLength() {
    return parameters.get(0);
  }

  /** Returns whether this is a signed or unsigned integer of up to 128 bits. */
  public boolean isInteger() {
    return switch (kind) {
      case TINYINT, SMALLINT, INTEGER, BIGINT, HUGEINT -> true;
      case UTINYINT, USMALLINT, UINTEGER, UBIGINT, UHUGEINT -> true;
      default -> false;
    };
  }

  public boolean isFloatingPoint() {
    return kind == Kind.FLOAT || kind == Kind.DOUBLE;
  }

  /** Returns whether this type or one nested in it, at any depth, satisfies {@code condition}. */
  public boolean containsType(Predicate<SqlType> condition) {
    return condition.test(this)
        || children.stream().anyMatch(child -> child.type().containsType(condition));
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof SqlType type
        && kind == type.kind
        && parameters.equals(type.parameters)
        && children.equals(type.children)
        && (!children.isEmpty() || sql.equals(type.sql));
  }

  @Override
  public int hashCode() {
    return children.isEmpty() ? sql.hashCode() : children.hashCode();
  }

  @JsonValue
  @Override
  public String toString() {
    return sql;
  }
}
