package dev.stagewrite.spark;

import static scala.jdk.javaapi.CollectionConverters.asJava;

import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.spark.QueryContext;
import org.apache.spark.rdd.RDD;
import org.apache.spark.sql.catalyst.expressions.Alias;
import org.apache.spark.sql.catalyst.expressions.AttributeReference;
import org.apache.spark.sql.catalyst.expressions.ExprId;
import org.apache.spark.sql.catalyst.expressions.Expression;
import org.apache.spark.sql.catalyst.expressions.codegen.CodeAndComment;
import org.apache.spark.sql.catalyst.plans.QueryPlan;
import org.apache.spark.sql.catalyst.trees.Origin;
import org.apache.spark.sql.catalyst.trees.TreeNode;
import org.apache.spark.sql.execution.BaseSubqueryExec;
import org.apache.spark.sql.execution.SparkPlan;
import org.apache.spark.sql.execution.columnar.CachedRDDBuilder;
import org.apache.spark.sql.internal.SQLConf;
import org.apache.spark.sql.types.AtomicType;
import org.apache.spark.sql.types.StructType;
import org.apache.spark.util.SerializableConfiguration;

/**
 * Removes what differs between retries from the functions of a DataFrame's RDD: generated ids, call
 * sites and the application's addresses. Everything else that an executor receives is kept.
 */
final class TaskCodeNormalizer {
  /** Their fields are ids, call sites and values that Spark derives from those of a subclass. */
  private static final Set<Class<?>> BASE_CLASSES =
      Set.of(TreeNode.class, Expression.class, QueryPlan.class, SparkPlan.class);

  private static final Pattern IGNORED_SETTING =
      Pattern.compile(
          "spark\\.(app|driver|executor|master|jars|files|submit|repl|ui|yarn|kubernetes|default\\.parallelism|sql\\.warehouse)(\\..*)?|(?i:.*(secret|password|token|credential|access.?key).*)");

  private static final Pattern ICEBERG_FILE_IO = Pattern.compile(".*\\.iceberg\\..*FileIO\\w*");

  private static final Pattern ID_IN_NAME = Pattern.compile("#\\d+");

  private static final Pattern LIMIT_COUNTER = Pattern.compile("_limit_counter_\\d+");

  /** Spark passes variables to these under their own names, in the order of a hash set. */
  private static final Pattern SPLIT_FUNCTION =
      Pattern.compile("(_doAggregate_\\w+|_subExpr_\\d+)\\(([^()]*)\\)");

  /** Fields of Spark's operators that hold generated names and descriptions. */
  private static final Pattern IGNORED_PLAN_FIELD =
      Pattern.compile("(.*\\$)?(runId|countTerm|limitNotReachedChecks|metadata)");

  private final Map<ExprId, String> nameById = new HashMap<>();

  Object normalizeObject(Object value) {
    if (value instanceof ExprId id) {
      return nameById.computeIfAbsent(id, key -> "#" + nameById.size());
    }
    if (value instanceof AttributeReference column) {
      return new Object[] {
        removeIds(column.name()), column.exprId(), column.dataType(), column.metadata()
      };
    }
    if (value instanceof Alias alias) {
      return new Object[] {removeIds(alias.name()), alias.exprId(), alias.child()};
    }
    if (value instanceof TreeNode<?> node) {
      return listFields(node).toArray();
    }
    if (value instanceof StructType schema) {
      return schema.fields().clone(); // Its other fields are lazy.
    }
    if (value instanceof AtomicType type) {
      return type.json(); // Spark shares these objects, which have lazy fields.
    }
    if (ICEBERG_FILE_IO.matcher(value.getClass().getName()).matches()) {
      return value.getClass(); // It has the application's id and credentials.
    }
    if (value instanceof CachedRDDBuilder cache) {
      return cache.serializer(); // Its name has generated ids, and its plan is in the lineage.
    }
    if (value instanceof CodeAndComment code) {
      return normalizeCode(code.body());
    }
    if (value instanceof SerializableConfiguration configuration) {
      return selectSettings(configuration.value());
    }
    if (value instanceof SQLConf configuration) {
      return selectSettings(asJava(configuration.getAllConfs()).entrySet());
    }
    // A task cannot use a captured RDD. Those that it reads are in the lineage.
    return value instanceof RDD<?> || value instanceof Origin || value instanceof QueryContext
        ? "ignored"
        : value;
  }

  private static String normalizeCode(String code) {
    return SPLIT_FUNCTION
        .matcher(LIMIT_COUNTER.matcher(code).replaceAll("_limit_counter"))
        .replaceAll(
            call ->
                Matcher.quoteReplacement(
                    call.group(1) + Stream.of(call.group(2).split(", ", -1)).sorted().toList()));
  }

  private static String removeIds(String name) {
    return ID_IN_NAME.matcher(name).replaceAll("#");
  }

  private static Object selectSettings(Iterable<Map.Entry<String, String>> settings) {
    Map<String, String> selected = new TreeMap<>();
    settings.forEach(setting -> selected.put(setting.getKey(), setting.getValue()));
    selected.keySet().removeIf(IGNORED_SETTING.asMatchPredicate());
    // New strings, since serialization distinguishes equal objects from identical ones.
    return selected.entrySet().stream()
        .map(setting -> setting.getKey().length() + " " + setting)
        .toArray();
  }

  /** Returns the class and the fields that Java would serialize, without those of BASE_CLASSES. */
  private static List<Object> listFields(TreeNode<?> node) {
    List<Object> values = new ArrayList<>(List.of(node.getClass()));
    for (Class<?> type = node.getClass();
        !BASE_CLASSES.contains(type);
        type = type.getSuperclass()) {
      for (Field field : type.getDeclaredFields()) {
        boolean isIgnored =
            node instanceof SparkPlan
                && (IGNORED_PLAN_FIELD.matcher(field.getName()).matches()
                    || (node instanceof BaseSubqueryExec && field.getName().equals("name")));
        if (!isIgnored && (field.getModifiers() & (Modifier.STATIC | Modifier.TRANSIENT)) == 0) {
          values.add(RddDigest.readField(node, field));
        }
      }
    }
    return values;
  }
}
