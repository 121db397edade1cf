package dev.stagewrite.spark;

import static scala.jdk.javaapi.CollectionConverters.asJava;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Pattern;
import org.apache.hadoop.fs.Path;
import org.apache.spark.api.python.PythonFunction;
import org.apache.spark.rdd.RDD;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.catalyst.catalog.CatalogTable;
import org.apache.spark.sql.catalyst.catalog.CatalogTableType;
import org.apache.spark.sql.catalyst.catalog.HiveTableRelation;
import org.apache.spark.sql.catalyst.expressions.Alias;
import org.apache.spark.sql.catalyst.expressions.Attribute;
import org.apache.spark.sql.catalyst.expressions.CommonExpressionId;
import org.apache.spark.sql.catalyst.expressions.ExprId;
import org.apache.spark.sql.catalyst.expressions.NamedExpression;
import org.apache.spark.sql.catalyst.expressions.NondeterministicUnaryRDG;
import org.apache.spark.sql.catalyst.expressions.UnsafeProjection;
import org.apache.spark.sql.catalyst.expressions.VariableReference;
import org.apache.spark.sql.catalyst.expressions.objects.LambdaVariable;
import org.apache.spark.sql.catalyst.plans.logical.CTERelationDef;
import org.apache.spark.sql.catalyst.plans.logical.CTERelationRef;
import org.apache.spark.sql.catalyst.plans.logical.CollectMetrics;
import org.apache.spark.sql.catalyst.plans.logical.LocalRelation;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.catalyst.plans.logical.UnionLoop;
import org.apache.spark.sql.catalyst.plans.logical.UnionLoopRef;
import org.apache.spark.sql.execution.LogicalRDD;
import org.apache.spark.sql.execution.datasources.HadoopFsRelation;
import org.apache.spark.sql.execution.datasources.LogicalRelation;
import org.apache.spark.sql.execution.datasources.jdbc.JDBCRelation;
import org.apache.spark.sql.execution.datasources.v2.DataSourceV2Relation;
import org.apache.spark.sql.types.DataType;
import org.apache.spark.sql.types.Decimal;
import org.jspecify.annotations.Nullable;
import scala.Product;

/**
 * Identifies a query: its operators, literals, local rows, functions and the names of its sources.
 *
 * <p>Every field of the analyzed plan counts, except those that are known to differ between retries
 * of one query. So an unknown construct can cause a refusal, but not a skipped write. Committed
 * jobs store the digest: a change of this class makes their retries fail.
 */
final class QueryDigest {
  /** Fields of plan nodes that hold a random seed or the parallelism. */
  private static final Set<String> IGNORED_FIELDS =
      Set.of("seed", "randomSeed", "seedExpression", "numSlices");

  /** Source options that select no rows: credentials, and the ranges of a parallel JDBC read. */
  private static final Pattern IGNORED_OPTION =
      Pattern.compile(
          ".*(secret|password|token|credential|access.?key).*|lowerbound|upperbound|numpartitions");

  /** Operators whose functions address their input columns by name. */
  private static final Pattern NAME_READING_OPERATOR =
      Pattern.compile("InPandas|InArrow|InPySpark");

  private final ObjectDigest digest = new ObjectDigest();

  /** Replaces each generated id by a name that depends only on the query. */
  private final Map<Object, String> nameById = new HashMap<>();

  private int sourceCount;
  private int generatedNameCount;

  private QueryDigest() {}

  static String computeDigest(LogicalPlan analyzedPlan) {
    QueryDigest query = new QueryDigest();
    query.addValue(analyzedPlan);
    return query.digest.formatDigest();
  }

  private void addValue(@Nullable Object value) {
    if (value instanceof LogicalPlan operator) {
      addOperator(operator);
    } else if (value instanceof Alias alias) {
      // A generated alias may contain a seed. The names of the result are among the job's options.
      addValue(List.of(alias.child(), alias.exprId()));
    } else if (value instanceof Attribute column) {
      addValue(List.of(column.exprId(), column.dataType()));
    } else if (value instanceof NamedExpression variable) {
      addId(variable.exprId());
    } else if (value instanceof VariableReference variable) {
      addValue(List.of(variable.identifier().toString(), variable.varDef().currentValue()));
    } else if (value instanceof LambdaVariable variable) {
      addId("variable " + variable.id());
    } else if (value instanceof ExprId || value instanceof CommonExpressionId) {
      addId(value);
    } else if (value instanceof NondeterministicUnaryRDG) {
      digest.addClass(value.getClass().getName());
    } else if (value instanceof DataType type) {
      digest.addText(type.catalogString());
    } else if (value instanceof RDD<?> rdd) {
      RddDigest.addLineage(digest, rdd);
    } else {
      addPlainValue(value);
    }
  }

  private void addPlainValue(@Nullable Object value) {
    if (value == null
        || value instanceof String
        || value instanceof Number
        || value instanceof Boolean
        || value instanceof Decimal
        || value instanceof scala.Enumeration.Value) {
      digest.addText(value == null ? "null" : "=" + value);
    } else if (value instanceof scala.collection.Iterable<?> elements) {
      addValue(asJava(elements));
    } else if (value instanceof Iterable<?> elements && !(value instanceof java.nio.file.Path)) {
      digest.addText("[");
      elements.forEach(this::addValue);
      digest.addText("]");
    } else if (value instanceof Product node && !(value instanceof PythonFunction)) {
      addFields(node);
    } else {
      digest.addObject(value);
    }
  }

  private void addFields(Product node) {
    String className = node.getClass().getName();
    digest.addClass(className);
    for (int index = 0; index < node.productArity(); index++) {
      Object field = node.productElement(index);
      boolean isIgnored =
          className.startsWith("org.apache.spark.")
              && IGNORED_FIELDS.contains(node.productElementName(index));
      if (!isIgnored && !isChildOperator(node, field)) {
        addValue(field);
      }
    }
  }

  @SuppressWarnings("ReferenceEquality") // Equality would compare whole plans.
  private static boolean isChildOperator(Product node, @Nullable Object field) {
    return node instanceof LogicalPlan operator
        && (field instanceof scala.collection.Seq<?> elements
            ? elements.nonEmpty() && isChildOperator(node, elements.head())
            : asJava(operator.children()).stream().anyMatch(child -> child == field));
  }

  private void addId(Object id) {
    digest.addText(nameById.computeIfAbsent(id, key -> "#" + generatedNameCount++));
  }

  /** Adds the children first, so that the columns of a source have their names before any use. */
  private void addOperator(LogicalPlan operator) {
    asJava(operator.children()).forEach(this::addOperator);
    if (QuerySignature.IGNORED_OPERATORS.contains(operator.nodeName())
        || operator instanceof CollectMetrics) {
      return;
    }
    digest.addText(operator.nodeName() + "/" + operator.children().size());
    if (NAME_READING_OPERATOR.matcher(operator.nodeName()).find()) {
      asJava(operator.children()).forEach(child -> addValue(List.of(child.schema().fieldNames())));
    }
    if (operator instanceof CTERelationDef definition) {
      addId("cte " + definition.id());
    } else if (operator instanceof CTERelationRef reference) {
      addId("cte " + reference.cteId());
      addValue(reference.output());
    } else if (operator instanceof UnionLoop loop) {
      addId("cte " + loop.id());
      addValue(List.of(loop.outputAttrIds(), loop.limit(), loop.maxDepth()));
    } else if (operator instanceof UnionLoopRef reference) {
      addId("cte " + reference.loopId());
      addValue(List.of(reference.output(), reference.accumulated()));
    } else if (operator instanceof LocalRelation local) {
      addValue(local.output());
      UnsafeProjection projection = UnsafeProjection.create(local.schema());
      for (InternalRow row : asJava(local.data())) {
        digest.addBytes(projection.apply(row).getBytes());
      }
    } else if (operator instanceof LogicalRDD scan) {
      addValue(List.of(scan.output(), scan.rdd()));
    } else if (operator instanceof LogicalRelation scan) {
      nameColumns(scan);
      addRelation(scan);
    } else if (operator instanceof DataSourceV2Relation scan) {
      nameColumns(scan);
      addTable(scan);
    } else if (operator instanceof HiveTableRelation scan) {
      nameColumns(scan);
      addCatalogTable(scan.tableMeta());
    } else {
      addFields(operator);
    }
  }

  /** A source may gain columns before a retry, so only those that the query uses count. */
  private void nameColumns(LogicalPlan source) {
    sourceCount++;
    asJava(source.output())
        .forEach(column -> nameById.put(column.exprId(), sourceCount + "." + column.name()));
  }

  private void addCatalogTable(CatalogTable table) {
    digest.addText(table.qualifiedName());
    if (table.tableType().equals(CatalogTableType.EXTERNAL())) {
      digest.addText(table.storage().locationUri().toString());
    }
  }

  private void addRelation(LogicalRelation scan) {
    if (scan.catalogTable().isDefined()) {
      addCatalogTable(scan.catalogTable().get());
    } else if (scan.relation() instanceof HadoopFsRelation files) {
      digest.addClass(files.fileFormat().getClass().getName());
      Map<String, String> options = new HashMap<>(asJava(files.options()));
      options.replaceAll(
          (name, value) -> name.equalsIgnoreCase("path") ? qualifyPath(files, value) : value);
      addOptions(options);
      // Spark keeps a single path as it was given, but only the matches of several globs.
      if (!files.options().contains("path")) {
        addValue(
            asJava(files.location().rootPaths()).stream().map(Object::toString).sorted().toList());
      }
    } else if (scan.relation() instanceof JDBCRelation jdbc) {
      addOptions(asJava(jdbc.jdbcOptions().parameters()));
      if (jdbc.jdbcOptions().partitionColumn().isEmpty()) {
        addValue(List.of(jdbc.parts()));
      }
    } else {
      addValue(scan.relation());
    }
  }

  /** Resolves {@code text} in the default file system and its working directory, as Spark does. */
  private static String qualifyPath(HadoopFsRelation files, String text) {
    Path path = new Path(text);
    try {
      return path.getFileSystem(
              files.sparkSession().sessionState().newHadoopConfWithOptions(files.options()))
          .makeQualified(path)
          .toString();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void addTable(DataSourceV2Relation scan) {
    Map<String, String> options = new HashMap<>(scan.options());
    String location = scan.table().properties().get("location");
    // A retry may load the same Iceberg table from a later metadata file.
    if (location != null && scan.table().name().contains(".metadata.json")) {
      options.remove("path");
      digest.addText(location);
    } else {
      digest.addText(scan.name());
    }
    addOptions(options);
    addValue(scan.timeTravelSpec());
  }

  private void addOptions(Map<String, String> options) {
    Map<String, String> sorted = new TreeMap<>();
    options.forEach((name, value) -> sorted.put(name.toLowerCase(Locale.ROOT), value));
    sorted.keySet().removeIf(IGNORED_OPTION.asMatchPredicate());
    addValue(List.of(sorted.keySet(), sorted.values()));
  }
}
