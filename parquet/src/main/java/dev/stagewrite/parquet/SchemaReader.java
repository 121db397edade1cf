package dev.stagewrite.parquet;

import dev.stagewrite.engine.type.SqlType.Kind;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import org.apache.parquet.format.ConvertedType;
import org.apache.parquet.format.FieldRepetitionType;
import org.apache.parquet.format.LogicalType;
import org.apache.parquet.format.SchemaElement;
import org.jspecify.annotations.Nullable;

/** Builds the fields of a footer's schema, by the format's rules for legacy lists and maps. */
final class SchemaReader {
  private final Iterator<SchemaElement> elements;
  private final WriterMetadata writer;
  private int leafCount;

  private record Group(SchemaElement element, List<Group> children) {
    boolean isRepeated() {
      return element.getRepetition_type() == FieldRepetitionType.REPEATED;
    }

    /** Returns the only child, if that is repeated. */
    @Nullable Group findRepeatedChild() {
      return children.size() == 1 && children.get(0).isRepeated() ? children.get(0) : null;
    }
  }

  private SchemaReader(List<SchemaElement> schema, WriterMetadata writer) {
    elements = schema.listIterator(Math.min(1, schema.size()));
    this.writer = writer;
  }

  /** Returns the top-level columns, and names those that have no name as DuckDB does. */
  static List<ParquetField> listFields(List<SchemaElement> schema, WriterMetadata writer)
      throws IOException {
    SchemaReader reader = new SchemaReader(schema, writer);
    ArrowField arrow = writer.readArrowSchema();
    List<ParquetField> fields = new ArrayList<>();
    while (reader.elements.hasNext()) {
      int firstLeafIndex = reader.leafCount;
      Group group = reader.readGroup(0);
      ArrowField arrowField = arrow.getChild(fields.size(), group.element().getName());
      if (group.element().getName().isEmpty()) {
        group.element().setName("C" + fields.size());
      }
      fields.add(
          new ParquetField(
              reader.toField(group, arrowField),
              firstLeafIndex,
              reader.leafCount - firstLeafIndex));
    }
    return fields;
  }

  private Group readGroup(int depth) throws IOException {
    FieldNode.checkDepth(depth);
    SchemaElement element = elements.hasNext() ? elements.next() : null;
    if (element == null || element.getNum_children() < (element.isSetType() ? 0 : 1)) {
      throw new IOException("its schema is malformed");
    }
    List<Group> children = new ArrayList<>();
    while (children.size() < element.getNum_children()) {
      children.add(readGroup(depth + 1));
    }
    leafCount += children.isEmpty() ? 1 : 0;
    return new Group(element, children);
  }

  /** A repeated field outside a list or a map is a required list of required values. */
  private FieldNode toField(Group group, ArrowField arrow) {
    return group.isRepeated()
        ? createNode(group, Kind.LIST, List.of(toValue(group, arrow.getChild(0))), null)
        : toValue(group, arrow);
  }

  /** Describes one occurrence of {@code group}. */
  private FieldNode toValue(Group group, ArrowField arrow) {
    SchemaElement element = group.element();
    if (group.children().isEmpty()) {
      LeafType leaf = LeafType.of(element, arrow, writer);
      return createNode(group, leaf.getKind(), List.of(), leaf);
    }
    ConvertedType converted = element.getConverted_type();
    LogicalType logical = Objects.requireNonNullElseGet(element.getLogicalType(), LogicalType::new);
    Group repeated = group.findRepeatedChild();
    boolean isMap =
        converted == ConvertedType.MAP
            || converted == ConvertedType.MAP_KEY_VALUE
            || logical.isSetMAP();
    if (repeated != null && isMap && repeated.children().size() == 2) {
      ArrowField entry = arrow.getChild(0);
      return createNode(
          group,
          Kind.MAP,
          List.of(
              toField(repeated.children().get(0), entry.getChild(0)),
              toField(repeated.children().get(1), entry.getChild(1))),
          null);
    }
    // A map without values is the list of its keys.
    if (repeated != null && (isMap || converted == ConvertedType.LIST || logical.isSetLIST())) {
      String name = repeated.element().getName();
      boolean isElement =
          repeated.children().size() != 1
              || repeated.findRepeatedChild() != null
              || name.equals("array")
              || name.equals(element.getName() + "_tuple");
      return createNode(
          group,
          Kind.LIST,
          List.of(toValue(isElement ? repeated : repeated.children().get(0), arrow.getChild(0))),
          null);
    }
    List<FieldNode> fields = new ArrayList<>();
    for (Group child : group.children()) {
      fields.add(toField(child, arrow.getChild(fields.size(), child.element().getName())));
    }
    return createNode(group, logical.isSetVARIANT() ? Kind.VARIANT : Kind.STRUCT, fields, null);
  }

  private static FieldNode createNode(
      Group group, Kind kind, List<FieldNode> children, @Nullable LeafType leaf) {
    SchemaElement element = group.element();
    return new FieldNode(
        element.getName(),
        element.isSetField_id() ? element.getField_id() : null,
        element.getRepetition_type() == FieldRepetitionType.OPTIONAL,
        kind,
        children,
        leaf);
  }
}
