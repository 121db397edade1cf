package dev.stagewrite.core.job;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.stagewrite.core.Json;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.table.TableHead;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.iceberg.PartitionField;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.PartitionSpecParser;
import org.apache.iceberg.Schema;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.transforms.Transforms;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types;
import org.jspecify.annotations.Nullable;

/** Parses partition fields, and assigns their ids and the id of their spec. */
final class PartitionSpecAssigner {
  private static final int FIRST_FIELD_ID = 1000;
  private static final String COLUMN = "(?<column>\"(?:[^\"]|\"\")+\"|[^\"(),]*[^\"(),\\s])";
  private static final Pattern FIELD_PATTERN =
      Pattern.compile(
          "\\G\\s*(?:(?<transform>\\w+)\\s*\\(\\s*(?:(?<width>\\d{1,9})\\s*,\\s*)?)?"
              + COLUMN
              + "\\s*(?<close>\\))?\\s*(?:,|$)");

  /** pyiceberg skips matching uuid and double partitions, and Iceberg Java skips NaN partitions. */
  private static final Set<Type.TypeID> UNSAFE_IDENTITY_TYPES =
      Set.of(Type.TypeID.UUID, Type.TypeID.FLOAT, Type.TypeID.DOUBLE);

  private record Term(int sourceId, String transform, String name) {
    boolean matchesField(PartitionField field) {
      return field.sourceId() == sourceId && field.transform().toString().equals(transform);
    }
  }

  private PartitionSpecAssigner() {}

  /** Returns the spec of a job's files; {@code head} is null for a new table. */
  static PartitionSpec assignSpec(
      Schema schema, List<String> partitionBy, WriteMode mode, @Nullable TableHead head) {
    TableMetadata metadata = head == null ? null : head.metadata();
    boolean isInCatalog = head != null && head.isInCatalog();
    String text = String.join(",", partitionBy).strip();
    List<Term> terms =
        partitionBy.equals(SchemaAssigner.UNPARTITIONED) ? List.of() : parseTerms(schema, text);
    PartitionSpec spec;
    if (metadata != null && mode == WriteMode.OVERWRITE && text.isEmpty()) {
      spec = buildSpec(schema, inheritTerms(schema, metadata), metadata, isInCatalog);
    } else if (metadata == null || mode == WriteMode.OVERWRITE) {
      spec = buildSpec(schema, terms, metadata, isInCatalog);
    } else if (text.isEmpty() || matchesSpec(terms, metadata.spec())) {
      spec =
          buildSpec(
              schema,
              metadata.spec().fields().stream()
                  .map(
                      field ->
                          new Term(field.sourceId(), field.transform().toString(), field.name()))
                  .toList(),
              metadata,
              isInCatalog);
    } else {
      throw StagewriteException.ofInvalidInput(
          "Mode %s cannot change the partitioning of table %s from %s to %s. Use mode overwrite, or omit the partition fields",
          mode.getOptionValue(),
          metadata.location(),
          metadata.spec().fields().stream()
              .map(field -> field.transform() + "(" + schema.findColumnName(field.sourceId()) + ")")
              .toList(),
          partitionBy);
    }
    if (mode == WriteMode.OVERWRITE_PARTITIONS) {
      PartitionOverwriteRules.checkSpec(spec);
    }
    return spec;
  }

  /**
   * Returns the table's partition fields over the columns of {@code schema} with the same names.
   */
  private static List<Term> inheritTerms(Schema schema, TableMetadata metadata) {
    String text =
        metadata.spec().fields().stream()
            .filter(field -> !field.transform().isVoid())
            .map(field -> formatField(field, metadata.schema()))
            .collect(Collectors.joining(", "));
    try {
      return parseTerms(schema, text);
    } catch (StagewriteException e) {
      throw StagewriteException.ofInvalidInput(
          "Table %s is partitioned by %s, which does not fit the result. %s. Pass --partition-by with other fields, or --unpartitioned",
          metadata.location(), text, e.getMessage());
    }
  }

  /** Returns a field in the syntax of {@code --partition-by}. Iceberg prints {@code bucket[16]}. */
  private static String formatField(PartitionField field, Schema schema) {
    String transform = field.transform().toString();
    return (transform.endsWith("]")
            ? transform.replace("[", "(").replace("]", ", ")
            : transform + "(")
        + '"'
        + schema.findColumnName(field.sourceId()).replace("\"", "\"\"")
        + "\")";
  }

  private static List<Term> parseTerms(Schema schema, String text) {
    List<Term> terms = new ArrayList<>();
    Matcher matcher = FIELD_PATTERN.matcher(text);
    for (int offset = 0; offset < text.length(); offset = matcher.end()) {
      if (!matcher.find()
          || (matcher.group("transform") == null) != (matcher.group("close") == null)) {
        throw createSyntaxException(text.substring(offset));
      }
      Term term = parseTerm(schema, matcher);
      if (terms.contains(term)) {
        throw StagewriteException.ofInvalidInput(
            "Partition field '%s' appears twice in '%s'", matcher.group().strip(), text);
      }
      terms.add(term);
    }
    return terms;
  }

  private static Term parseTerm(Schema schema, Matcher matcher) {
    String function =
        Objects.requireNonNullElse(matcher.group("transform"), "identity").toLowerCase(Locale.ROOT);
    String width = matcher.group("width");
    boolean isValid =
        width == null
            ? function.matches("identity|(year|month|day|hour)s?")
            : function.matches("bucket|truncate") && Integer.parseInt(width) > 0;
    if (!isValid) {
      throw createSyntaxException(matcher.group());
    }
    function = function.replaceFirst("s$", "");
    String transform = width == null ? function : function + "[" + Integer.parseInt(width) + "]";
    Types.NestedField source = findSource(schema, matcher.group("column"), "Partition");
    String column = requireNonNull(schema.findColumnName(source.fieldId()));
    if (!source.type().isPrimitiveType()
        || schema.accessorForField(source.fieldId()) == null
        || !Transforms.fromString(transform).canTransform(source.type())) {
      throw StagewriteException.ofInvalidInput(
          "Cannot partition by %s of column '%s', which has type %s or is inside a list or map",
          transform, column, source.type());
    }
    if (function.equals("identity") && UNSAFE_IDENTITY_TYPES.contains(source.type().typeId())) {
      throw StagewriteException.ofInvalidInput(
          "Cannot partition by column '%s' of type %s: readers' filters on such partitions miss rows. Cast it to a decimal or string, or use bucket(N, COLUMN) for a uuid",
          column, source.type());
    }
    return new Term(
        source.fieldId(),
        transform,
        function.equals("identity")
            ? column
            : column + "_" + function.replace("truncate", "trunc"));
  }

  /** Finds a column by its optionally quoted name; {@code role} starts the error message. */
  static Types.NestedField findSource(Schema schema, String text, String role) {
    String name =
        text.startsWith("\"") ? text.substring(1, text.length() - 1).replace("\"\"", "\"") : text;
    Types.NestedField field = schema.findField(name);
    field = field == null ? schema.caseInsensitiveFindField(name) : field;
    if (field == null) {
      throw StagewriteException.ofInvalidInput(
          "%s column '%s' is not in the output, whose columns are %s",
          role, name, schema.columns().stream().map(Types.NestedField::name).toList());
    }
    return field;
  }

  private static PartitionSpec buildSpec(
      Schema schema, List<Term> terms, @Nullable TableMetadata metadata, boolean isInCatalog) {
    // Renaming a partition field adds a spec with the same fields, so the default comes first.
    List<PartitionSpec> specs =
        metadata == null
            ? List.of()
            : Stream.concat(Stream.of(metadata.spec()), metadata.specs().stream()).toList();
    int specId =
        specs.stream()
            .filter(spec -> matchesSpec(terms, spec))
            .map(PartitionSpec::specId)
            .findFirst()
            .orElseGet(() -> specs.stream().mapToInt(PartitionSpec::specId).max().orElse(-1) + 1);
    // A commit renames colliding fields of existing specs, but a catalog has no such update.
    List<PartitionSpec> immutableSpecs = isInCatalog ? specs : List.of();
    List<PartitionField> immutableFields =
        immutableSpecs.stream().flatMap(spec -> spec.fields().stream()).toList();
    checkColumnNames(schema, immutableFields);
    for (PartitionSpec spec : immutableSpecs) {
      if (spec.specId() == specId) {
        byte[] content = PartitionSpecParser.toJson(spec).getBytes(StandardCharsets.UTF_8);
        return PartitionSpecParser.fromJson(schema, Json.decodeValue(content, ObjectNode.class));
      }
    }
    int nextFieldId = metadata == null ? FIRST_FIELD_ID : metadata.lastAssignedPartitionId() + 1;
    ObjectNode json = Json.MAPPER.createObjectNode().put("spec-id", specId);
    ArrayNode fields = json.putArray("fields");
    Set<String> names = new HashSet<>();
    for (Term term : terms) {
      PartitionField existing =
          specs.stream()
              .flatMap(spec -> spec.fields().stream())
              .filter(term::matchesField)
              .findFirst()
              .orElse(null);
      int fieldId = existing == null ? nextFieldId++ : existing.fieldId();
      Types.NestedField column = schema.findField(term.name());
      boolean isNameFree =
          (column == null || column.fieldId() == term.sourceId())
              && immutableFields.stream()
                  .noneMatch(
                      field -> field.fieldId() != fieldId && field.name().equals(term.name()))
              && names.add(term.name());
      fields
          .addObject()
          .put("name", isNameFree ? term.name() : term.name() + "_" + fieldId)
          .put("transform", term.transform())
          .put("source-id", term.sourceId())
          .put("field-id", fieldId);
    }
    return PartitionSpecParser.fromJson(schema, json);
  }

  /** Iceberg refuses a column with the name of a partition field whose source is another column. */
  private static void checkColumnNames(Schema schema, List<PartitionField> fields) {
    for (PartitionField field : fields) {
      Types.NestedField column = schema.findField(field.name());
      String source = schema.findColumnName(field.sourceId());
      if (column != null && source != null && column.fieldId() != field.sourceId()) {
        throw StagewriteException.ofInvalidInput(
            "Column '%s' has the name of the table's current or earlier partition field %s(%s), which a catalog cannot rename. Rename the column",
            field.name(), field.transform(), source);
      }
    }
  }

  private static boolean matchesSpec(List<Term> terms, PartitionSpec spec) {
    return terms.size() == spec.fields().size()
        && IntStream.range(0, terms.size())
            .allMatch(index -> terms.get(index).matchesField(spec.fields().get(index)));
  }

  private static StagewriteException createSyntaxException(String text) {
    return StagewriteException.ofInvalidInput(
        "Partition field '%s' is invalid: expected COLUMN, year(COLUMN), month(COLUMN), day(COLUMN), hour(COLUMN), bucket(N, COLUMN) or truncate(W, COLUMN), with N and W above 0",
        text.strip());
  }
}
