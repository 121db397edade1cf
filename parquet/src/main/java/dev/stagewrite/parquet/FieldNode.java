package dev.stagewrite.parquet;

import dev.stagewrite.engine.Column;
import dev.stagewrite.engine.Sql;
import dev.stagewrite.engine.type.DefaultValue;
import dev.stagewrite.engine.type.SqlType;
import dev.stagewrite.engine.type.SqlType.Kind;
import dev.stagewrite.engine.type.SqlTypes;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.StringJoiner;
import java.util.function.Consumer;
import java.util.function.Function;
import org.apache.parquet.format.ConvertedType;
import org.apache.parquet.format.FieldRepetitionType;
import org.apache.parquet.format.LogicalType;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.Type;
import org.apache.parquet.format.VariantType;
import org.jspecify.annotations.Nullable;

/**
 * A column or a nested field of a Parquet file, independent of the writer's layout of lists and
 * maps.
 *
 * @param id the Iceberg field id, if the file has one
 * @param children a struct's or variant's fields, a list's element, or a map's key and value
 * @param leaf null for a nested type
 */
public record FieldNode(
    String name,
    @Nullable Integer id,
    boolean isOptional,
    Kind kind,
    List<FieldNode> children,
    @Nullable LeafType leaf) {
  private static final int MAXIMUM_DEPTH = 100;

  static void checkDepth(int depth) throws IOException {
    if (depth > MAXIMUM_DEPTH) {
      throw new IOException("its schema has more than " + MAXIMUM_DEPTH + " levels");
    }
  }

  /** Returns the type of the values; {@code defaultTimestamp} where the file does not state one. */
  public SqlType getType(SqlType defaultTimestamp) {
    if (leaf != null) {
      return Objects.requireNonNullElse(leaf.type(), defaultTimestamp);
    }
    List<SqlType.Field> fields =
        children.stream()
            .map(child -> new SqlType.Field(child.name(), child.getType(defaultTimestamp)))
            .toList();
    return switch (kind) {
      case LIST -> SqlType.ofList(fields.get(0).type());
      case MAP -> SqlType.ofMap(fields.get(0).type(), fields.get(1).type());
      case STRUCT -> SqlType.ofStruct(fields);
      default -> SqlType.of(kind);
    };
  }

  /** Returns why the values cannot be read, as the predicate of a sentence about the column. */
  public Optional<String> findProblem() {
    if (leaf != null && LeafType.UNSUPPORTED.equals(leaf.type())) {
      return Optional.of("has an unknown or unsupported logical type");
    }
    if (leaf != null && leaf.annotations().getPrecision() > Column.MAXIMUM_DECIMAL_PRECISION) {
      return Optional.of(
          "has a decimal with precision="
              + leaf.annotations().getPrecision()
              + "; at most "
              + Column.MAXIMUM_DECIMAL_PRECISION
              + " digits can be read without loss");
    }
    Set<String> names = new HashSet<>();
    for (FieldNode child : children) {
      Optional<String> problem =
          names.add(SqlTypes.foldName(child.name()))
              ? child.findProblem()
              : Optional.of("has two fields named '" + child.name() + "', ignoring case");
      if (problem.isPresent()) {
        return problem;
      }
    }
    return Optional.empty();
  }

  /** Returns this field with the names that {@code getName} gives to its descendants. */
  public FieldNode renameDescendants(Function<FieldNode, String> getName) {
    return rename(name, getName);
  }

  private FieldNode rename(String newName, Function<FieldNode, String> getName) {
    return new FieldNode(
        newName,
        id,
        isOptional,
        kind,
        children.stream().map(child -> child.rename(getName.apply(child), getName)).toList(),
        leaf);
  }

  /** Applies {@link LeafType#deferTextValidation} to every leaf. */
  public FieldNode deferTextValidation() {
    return kind == Kind.VARIANT
        ? this
        : new FieldNode(
            name,
            id,
            isOptional,
            kind,
            children.stream().map(FieldNode::deferTextValidation).toList(),
            leaf == null ? null : leaf.deferTextValidation());
  }

  /** Returns whether this field or a descendant has the physical type INT96. */
  public boolean containsInt96() {
    return leaf == null
        ? children.stream().anyMatch(FieldNode::containsInt96)
        : leaf.annotations().getType() == Type.INT96;
  }

  void forEachLeaf(Consumer<LeafType> action) {
    if (leaf != null) {
      action.accept(leaf);
    }
    children.forEach(child -> child.forEachLeaf(action));
  }

  /**
   * Returns the schema of a copy that will be converted to {@code target}. Lists and maps get the
   * standard three levels, which changes no definition or repetition level.
   */
  public List<SchemaElement> toElements(String copyName, SqlType target) {
    List<SchemaElement> elements = new ArrayList<>();
    appendElements(copyName, target, elements);
    return elements;
  }

  /** {@code target} is null inside a variant, whose shredded values keep the types of the file. */
  private void appendElements(
      String copyName, @Nullable SqlType target, List<SchemaElement> elements) {
    // Iceberg 1.9 writes a variant as a group without a logical type.
    boolean isVariant =
        kind == Kind.VARIANT
            || (kind == Kind.STRUCT && target != null && target.getKind() == Kind.VARIANT);
    SchemaElement element =
        leaf == null
            ? new SchemaElement()
            : target == null ? leaf.annotations().deepCopy() : leaf.toElement(target);
    elements.add(
        element
            .setName(copyName)
            .setRepetition_type(
                isOptional ? FieldRepetitionType.OPTIONAL : FieldRepetitionType.REQUIRED));
    if (kind == Kind.LIST || kind == Kind.MAP) {
      element
          .setNum_children(1)
          .setConverted_type(kind == Kind.LIST ? ConvertedType.LIST : ConvertedType.MAP);
      elements.add(
          new SchemaElement(kind == Kind.LIST ? "list" : "key_value")
              .setRepetition_type(FieldRepetitionType.REPEATED)
              .setNum_children(children.size()));
    } else if (leaf == null) {
      element
          .setNum_children(children.size())
          .setLogicalType(isVariant ? LogicalType.VARIANT(new VariantType()) : null);
    }
    for (int index = 0; index < children.size(); index++) {
      children
          .get(index)
          .appendElements(
              getChildName(index),
              isVariant || target == null ? null : getChildTarget(index, target),
              elements);
    }
  }

  private String getChildName(int index) {
    return switch (kind) {
      case LIST -> "element";
      case MAP -> index == 0 ? "key" : "value";
      default -> children.get(index).name();
    };
  }

  /** Returns the NULL type for a child that {@code target} does not have. */
  private SqlType getChildTarget(int index, SqlType target) {
    return target.findChildType(getChildName(index)).orElse(SqlType.NULL);
  }

  /** Returns whether a cast alone cannot convert the copy's values to {@code target}. */
  public boolean needsConversion(SqlType target, DefaultValue defaults) {
    if (leaf != null) {
      return leaf.needsConversion(target);
    }
    boolean hasSharedField = false;
    for (SqlType.Field field : target.getChildren()) {
      FieldNode child = findChild(field.name());
      DefaultValue childDefault = defaults.getChild(field.name());
      if (child == null
          ? childDefault.text() != null
          : child.needsConversion(field.type(), childDefault)) {
        return true;
      }
      hasSharedField |= child != null;
    }
    // DuckDB casts a struct only to one that shares a field with it.
    return target.getKind() == Kind.STRUCT && kind == Kind.STRUCT && !hasSharedField;
  }

  private @Nullable FieldNode findChild(String childName) {
    for (int index = 0; index < children.size(); index++) {
      if (SqlTypes.isSameName(getChildName(index), childName)) {
        return children.get(index);
      }
    }
    return null;
  }

  /** Returns what the writer meant by {@code value} of the copy, castable to {@code target}. */
  public String formatValue(
      String value, SqlType target, DefaultValue defaults, boolean isTruncated) {
    if (leaf != null) {
      return leaf.formatValue(name, value, target, isTruncated);
    }
    if (!needsConversion(target, defaults)) {
      return value;
    }
    return switch (kind) {
      case LIST ->
          "list_transform(%s, lambda item: %s)"
              .formatted(
                  value,
                  children
                      .get(0)
                      .formatValue(
                          "item",
                          getChildTarget(0, target),
                          defaults.getChild("element"),
                          isTruncated));
      case MAP ->
          "map_from_entries(list_transform(map_entries(%s), lambda item: %s))"
              .formatted(value, formatStruct("item", target, defaults, isTruncated));
      default ->
          "CASE WHEN %s IS NOT NULL THEN %s END"
              .formatted(value, formatStruct(value, target, defaults, isTruncated));
    };
  }

  private String formatStruct(
      String value, SqlType target, DefaultValue defaults, boolean isTruncated) {
    StringJoiner fields = new StringJoiner(", ", "{", "}");
    for (SqlType.Field field : target.getChildren()) {
      FieldNode child = findChild(field.name());
      DefaultValue childDefault = defaults.getChild(field.name());
      String key = Sql.quoteLiteral(field.name());
      fields.add(
          key
              + ": "
              + (child != null
                  ? child.formatValue(
                      "struct_extract(" + value + ", " + key + ")",
                      field.type(),
                      childDefault,
                      isTruncated)
                  : childDefault.text() == null ? "NULL" : Sql.quoteLiteral(childDefault.text())));
    }
    return fields.toString();
  }
}
