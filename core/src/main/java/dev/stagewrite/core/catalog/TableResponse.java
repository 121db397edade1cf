package dev.stagewrite.core.catalog;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.databind.JsonNode;
import dev.stagewrite.core.StagewriteException;
import org.apache.iceberg.rest.RESTResponse;
import org.apache.iceberg.rest.responses.LoadTableResponse;
import org.apache.iceberg.rest.responses.LoadTableResponseParser;

/** The whole response to the load of a table. Iceberg's parser drops its read restrictions. */
record TableResponse(JsonNode body) implements RESTResponse {
  @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
  TableResponse {}

  @Override
  public void validate() {}

  /** Refuses a table whose rows a reader must filter, or whose columns it must mask. */
  LoadTableResponse parseTable() {
    if (body.path("read-restrictions")
        .valueStream()
        .anyMatch(value -> !value.isNull() && !(value.isContainerNode() && value.isEmpty()))) {
      throw StagewriteException.ofInvalidInput(
          "the table has read-restrictions, which are not supported");
    }
    return LoadTableResponseParser.fromJson(body);
  }
}
