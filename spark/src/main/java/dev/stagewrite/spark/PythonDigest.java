package dev.stagewrite.spark;

import static scala.jdk.javaapi.CollectionConverters.asJava;

import dev.stagewrite.spark.PickleParser.Kind;
import dev.stagewrite.spark.PickleParser.Node;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.spark.SparkContext;
import org.apache.spark.api.python.PythonBroadcast;
import org.apache.spark.api.python.PythonFunction;
import org.apache.spark.broadcast.Broadcast;
import org.jspecify.annotations.Nullable;

/**
 * Identifies PySpark's pickled functions and rows, without what differs between two runs of a
 * script: broadcast and class ids, the script's path, batch sizes and the order of sets.
 */
final class PythonDigest {
  /** A larger pickle is compared byte by byte, since its graph could exhaust the driver's heap. */
  private static final int MAXIMUM_PARSED_SIZE_BYTES = 32 << 20;

  private static final List<String> ELEMENTWISE_STEPS =
      List.of("RDD.map.<locals>.func", "RDD.flatMap.<locals>.func", "RDD.filter.<locals>.func");

  private final Map<Long, String> digestByBroadcastId = new LinkedHashMap<>();
  private final IdentityHashMap<Object, String> digestByContainer = new IdentityHashMap<>();

  private PythonDigest() {}

  static String computeFunctionDigest(PythonFunction function) throws IOException {
    PythonDigest python = new PythonDigest();
    List<Broadcast<PythonBroadcast>> broadcasts = new ArrayList<>(function.broadcastVars());
    // A broadcast can refer only to earlier ones.
    broadcasts.sort(Comparator.comparingLong(Broadcast::id));
    for (Broadcast<PythonBroadcast> broadcast : broadcasts) {
      python.digestByBroadcastId.put(
          broadcast.id(), python.hashFile(Path.of(broadcast.value().path())));
      python.digestByContainer.clear();
    }
    return python.hashValue(python.parsePickle(readCommand(function)), 0)
        + python.digestByBroadcastId.values();
  }

  /** Returns true if an RDD's {@code function} consists only of map, flatMap and filter. */
  static boolean isElementwise(PythonFunction function) {
    PickleParser parser = new PickleParser();
    if (parser.parsePickle(readCommand(function)).isEmpty()) {
      return false;
    }
    int otherStepCount = 1;
    for (Node call : parser.getCalls()) {
      // These are the arguments of cloudpickle's _function_setstate.
      if (call.items.get(1) instanceof Object[] arguments
          && arguments.length == 2
          && arguments[1] instanceof Object[] state
          && state.length == 2
          && state[1] instanceof Node slots) {
        // Each pipeline_func combines two steps.
        otherStepCount +=
            slots.items.contains("PipelinedRDD.__init__.<locals>.pipeline_func") ? 1 : 0;
        otherStepCount -= ELEMENTWISE_STEPS.stream().anyMatch(slots.items::contains) ? 1 : 0;
      }
    }
    return otherStepCount == 0;
  }

  private static byte[] readCommand(PythonFunction function) {
    byte[] command = new byte[function.command().size()];
    int index = 0;
    for (Object element : asJava(function.command())) {
      command[index++] = (Byte) element;
    }
    return command;
  }

  /** Takes the elements of a parallelized collection, each of which is a pickled list of rows. */
  static String computeRowDigest(List<byte[]> batches) {
    ObjectDigest digest = new ObjectDigest();
    for (byte[] batch : batches) {
      PythonDigest python = new PythonDigest();
      Object value = python.parsePickle(batch);
      for (Object row :
          value instanceof Node list && list.kind == Kind.LIST ? list.items : List.of(value)) {
        digest.addText(python.hashValue(row, 0));
      }
    }
    return digest.formatDigest();
  }

  private String hashFile(Path file) throws IOException {
    if (Files.size(file) <= MAXIMUM_PARSED_SIZE_BYTES) {
      Object value = parsePickle(Files.readAllBytes(file));
      // PySpark broadcasts the pickle of a function that exceeds 1 MiB.
      return hashValue(value instanceof byte[] command ? parsePickle(command) : value, 0);
    }
    ObjectDigest digest = new ObjectDigest();
    try (InputStream input = Files.newInputStream(file)) {
      byte[] chunk;
      do {
        chunk = input.readNBytes(1 << 20);
        digest.addBytes(chunk);
      } while (chunk.length > 0);
    }
    return digest.formatDigest();
  }

  /** Returns the normalized graph, or {@code bytes} if they cannot be parsed. */
  private Object parsePickle(byte[] bytes) {
    if (bytes.length > MAXIMUM_PARSED_SIZE_BYTES) {
      return bytes;
    }
    PickleParser parser = new PickleParser();
    Optional<Object> root = parser.parsePickle(bytes);
    root.ifPresent(graph -> parser.getCalls().forEach(this::normalizeCall));
    return root.orElse(bytes);
  }

  private void normalizeCall(Node call) {
    Object[] arguments = (Object[]) call.items.get(1);
    switch (formatCallable((Node) call.items.get(0))) {
      case "pyspark.core.broadcast._from_id" ->
          arguments[0] =
              digestByBroadcastId.getOrDefault(
                  ((Number) arguments[0]).longValue(), arguments[0].toString());
      case "pyspark.accumulators._deserialize_accumulator" -> arguments[0] = "aid";
      case "pyspark.cloudpickle.cloudpickle._make_skeleton_class" ->
          arguments[4] = "class_tracking_id";
      case "pyspark.cloudpickle.cloudpickle._make_skeleton_enum" ->
          arguments[5] = "class_tracking_id";
      case "pyspark.cloudpickle.cloudpickle._builtin_type[CodeType]" ->
          arguments[10] = "co_filename";
      // A function that reads __file__ also has it among its captured values.
      case "pyspark.cloudpickle.cloudpickle._make_function" -> clearEntry(arguments[1], "__file__");
      case "pyspark.cloudpickle.cloudpickle._function_setstate" ->
          clearDefaultSliceCount(arguments[1]);
      case "pyspark.serializers.BatchedSerializer" ->
          call.items.forEach(state -> clearEntry(state, "batchSize"));
      default -> {}
    }
  }

  /** {@code parallelize(range(...))} captures {@code numSlices}, {@code size}, start and step. */
  private static void clearDefaultSliceCount(Object state) {
    if (state instanceof Object[] parts
        && parts.length == 2
        && parts[1] instanceof Node slots
        && slots.items.contains("SparkContext.parallelize.<locals>.getStart")
        && slots.items.get(slots.items.indexOf("__closure__") + 1) instanceof Object[] cells
        && cells.length == 4
        && cells[0] instanceof Node cell
        && cell.items.get(1) instanceof Object[] contents
        && contents[0] instanceof Number sliceCount
        && sliceCount.longValue() == SparkContext.getOrCreate().defaultParallelism()) {
      contents[0] = "defaultParallelism";
    }
  }

  private static String formatCallable(Node callable) {
    return callable.kind == Kind.GLOBAL
        ? callable.items.get(0) + "." + callable.items.get(1)
        : formatCallable((Node) callable.items.get(0))
            + Arrays.toString((Object[]) callable.items.get(1));
  }

  private static void clearEntry(Object value, String key) {
    if (value instanceof Node dictionary && dictionary.kind == Kind.DICT) {
      for (int index = 0; index < dictionary.items.size(); index += 2) {
        if (key.equals(dictionary.items.get(index))) {
          dictionary.items.set(index + 1, key);
        }
      }
    }
  }

  /** The result does not depend on whether equal values are one object. */
  private String hashValue(@Nullable Object value, int depth) {
    if (value instanceof Node node) {
      return hashContainer(node, node.kind.name(), node.items, depth);
    }
    if (value instanceof Object[] tuple) {
      return hashContainer(tuple, "TUPLE", Arrays.asList(tuple), depth);
    }
    if (value instanceof byte[] bytes) {
      ObjectDigest digest = new ObjectDigest();
      digest.addBytes(bytes);
      return "bytes " + digest.formatDigest();
    }
    return value == null ? "None" : value.getClass().getSimpleName() + " " + value;
  }

  private String hashContainer(Object container, String kind, List<Object> items, int depth) {
    String known = digestByContainer.putIfAbsent(container, "ancestor " + depth);
    if (known != null) {
      return known;
    }
    List<String> itemDigests = new ArrayList<>();
    for (Object item : items) {
      itemDigests.add(hashValue(item, depth + 1));
    }
    if (kind.equals(Kind.SET.name())) {
      itemDigests.sort(Comparator.naturalOrder());
    }
    ObjectDigest digest = new ObjectDigest();
    digest.addText(kind);
    itemDigests.forEach(digest::addText);
    String result = digest.formatDigest();
    digestByContainer.put(container, result);
    return result;
  }
}
