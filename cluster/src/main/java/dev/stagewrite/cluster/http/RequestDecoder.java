package dev.stagewrite.cluster.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.MapperFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.stagewrite.cluster.api.JobSubmission;
import dev.stagewrite.cluster.api.SqlSubmission;
import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.Json;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.planner.request.QueryRequest;
import dev.stagewrite.query.statement.SqlRequest;
import java.io.IOException;
import java.util.Map;
import java.util.stream.Stream;

/** Decodes the bodies of the job API. It normalizes locations, and refuses unknown properties. */
final class RequestDecoder {
  /** Jackson would read 0.9 as the age 0, and an empty string as an omitted isDryRun. */
  private static final ObjectMapper EXACT_MAPPER =
      new JsonMapper.Builder((JsonMapper) Json.MAPPER.copy())
          .disable(DeserializationFeature.ACCEPT_FLOAT_AS_INT)
          .disable(MapperFeature.ALLOW_COERCION_OF_SCALARS)
          .build();

  private RequestDecoder() {}

  record TableRequest(Location table) {}

  record JobListRequest(Location table, String jobIdPrefix) {
    JobListRequest {
      requireNonNull(jobIdPrefix, "jobIdPrefix is missing");
    }
  }

  static JobSubmission decodeSubmission(byte[] body) {
    ObjectNode tree = parseBody(body);
    if (tree.get("query") instanceof ObjectNode query) {
      completeQuery(query);
    }
    tree.putIfAbsent("shouldCommit", tree.booleanNode(true));
    return convertTree(Json.MAPPER, tree, JobSubmission.class);
  }

  static SqlSubmission decodeSqlSubmission(byte[] body) {
    ObjectNode tree = parseBody(body);
    if (!(tree.get("script") instanceof ObjectNode script)
        || !Stream.of("jobId", "sql").allMatch(name -> script.path(name).isTextual())) {
      throw StagewriteException.ofInvalidInput(
          "A SQL request needs script.jobId and script.sql as strings");
    }
    SqlRequest defaults = SqlRequest.of(script.path("jobId").asText(), script.path("sql").asText());
    completeOptions("script", script, defaults);
    Json.MAPPER.valueToTree(SqlSubmission.of(defaults)).forEachEntry(tree::putIfAbsent);
    return convertTree(Json.MAPPER, tree, SqlSubmission.class);
  }

  static QueryRequest decodeQuery(byte[] body) {
    ObjectNode tree = parseBody(body);
    completeQuery(tree);
    return convertTree(Json.MAPPER, tree, QueryRequest.class);
  }

  static Location decodeTable(byte[] body) {
    return decodeTableRequest(body, TableRequest.class).table();
  }

  /** Decodes a request whose property {@code table} is a location, and normalizes that. */
  static <T> T decodeTableRequest(byte[] body, Class<T> type) {
    ObjectNode tree = parseBody(body);
    if (!tree.path("table").isTextual()) {
      throw StagewriteException.ofInvalidInput(
          "Malformed request: table is missing, or is not a string");
    }
    return convertTree(
        EXACT_MAPPER,
        tree.put("table", normalizeLocation(tree.path("table").asText()).uri()),
        type);
  }

  private static ObjectNode parseBody(byte[] body) {
    try {
      if (Json.MAPPER.reader().with(StreamReadFeature.STRICT_DUPLICATE_DETECTION).readTree(body)
          instanceof ObjectNode tree) {
        return tree;
      }
      throw new IOException("expected a JSON object");
    } catch (IOException e) {
      throw new StagewriteException(
          ErrorCode.INVALID_INPUT, "Malformed request: " + e.getMessage(), e);
    }
  }

  /** Adds the defaults of the omitted options. */
  private static void completeQuery(ObjectNode query) {
    if (!Stream.of("jobId", "table", "sql").allMatch(name -> query.path(name).isTextual())) {
      throw StagewriteException.ofInvalidInput(
          "A query request needs jobId, table and sql as strings");
    }
    Location table = normalizeLocation(query.path("table").asText());
    completeOptions(
        "query",
        query,
        QueryRequest.of(query.path("jobId").asText(), table, query.path("sql").asText(), Map.of()));
    query.put("table", table.uri());
  }

  /** Checks the request {@code name}, normalizes its inputs, and adds the omitted options. */
  private static void completeOptions(String name, ObjectNode query, Object defaults) {
    query
        .properties()
        .forEach(option -> checkElements(name + "." + option.getKey(), option.getValue()));
    for (JsonNode locations : query.path("inputs")) {
      for (int index = 0; locations instanceof ArrayNode array && index < array.size(); index++) {
        array.set(index, Location.parseInput(new Location(array.get(index).asText()).uri()).uri());
      }
    }
    Json.MAPPER
        .valueToTree(defaults)
        .properties()
        .forEach(option -> query.putIfAbsent(option.getKey(), option.getValue()));
  }

  private static void checkElements(String propertyName, JsonNode value) {
    if (value.isTextual() && !UTF_8.newEncoder().canEncode(value.textValue())) {
      throw StagewriteException.ofInvalidInput("%s has an unpaired UTF-16 surrogate", propertyName);
    }
    for (JsonNode element : value) {
      // Its conversion to a string would change 1.10 to 1.1, and round long numbers.
      if (element.isFloatingPointNumber()) {
        throw StagewriteException.ofInvalidInput(
            "%s has the number %s; expected a string", propertyName, element);
      }
      if (element.isNull()) {
        throw StagewriteException.ofInvalidInput("%s must not contain null", propertyName);
      }
      checkElements(propertyName, element);
    }
  }

  /** Unlike {@link Location#parse}, it refuses a path, which could be relative to this process. */
  private static Location normalizeLocation(String uri) {
    return Location.parse(new Location(uri).uri());
  }

  private static <T> T convertTree(ObjectMapper mapper, JsonNode tree, Class<T> type) {
    try {
      return mapper
          .reader(
              DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES,
              DeserializationFeature.FAIL_ON_NUMBERS_FOR_ENUMS)
          .treeToValue(tree, type);
    } catch (JsonProcessingException e) {
      throw new StagewriteException(
          ErrorCode.INVALID_INPUT,
          "Malformed " + type.getSimpleName() + ": " + e.getOriginalMessage(),
          e);
    }
  }
}
