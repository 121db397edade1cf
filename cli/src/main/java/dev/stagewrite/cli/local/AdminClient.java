package dev.stagewrite.cli.local;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.Json;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.store.s3.FaultSettings;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** Calls the {@code /_admin} endpoints of a local cluster's nodes. */
public final class AdminClient {
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(5);
  private final HttpClient client =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  private final String token;

  /** How a node answers. */
  public enum State {
    READY,
    NOT_READY,
    UNRESPONSIVE,
    DOWN
  }

  /** A node's state, with the node's own report if it answered. */
  public record NodeStatus(
      String name, long pid, String endpoint, State state, @Nullable JsonNode health) {}

  AdminClient(String token) {
    this.token = token;
  }

  /** Asks a node for its health. */
  public NodeStatus readStatus(Node node) {
    State state = State.DOWN;
    JsonNode health = null;
    if (node.findProcess().isPresent()) {
      try {
        HttpResponse<byte[]> response = send(node, "health", HttpRequest.newBuilder());
        health = Json.MAPPER.readTree(response.body());
        state = response.statusCode() == 200 ? State.READY : State.NOT_READY;
      } catch (IOException e) {
        state = State.UNRESPONSIVE;
      }
    }
    return new NodeStatus(node.name(), node.pid(), node.endpoint(), state, health);
  }

  /** Sets the injected faults of one store node. */
  public void setFaults(Node node, FaultSettings settings) throws IOException {
    HttpResponse<byte[]> response =
        send(
            node,
            "faults",
            HttpRequest.newBuilder()
                .PUT(HttpRequest.BodyPublishers.ofByteArray(Json.encodeValue(settings))));
    if (response.statusCode() / 100 != 2) {
      throw new IOException(
          "Node "
              + node.name()
              + " refused the fault settings: "
              + new String(response.body(), UTF_8));
    }
  }

  private HttpResponse<byte[]> send(Node node, String name, HttpRequest.Builder request)
      throws IOException {
    try {
      return client.send(
          request
              .uri(URI.create(node.endpoint() + "/_admin/" + name))
              .timeout(REQUEST_TIMEOUT)
              .header("Authorization", "Bearer " + token)
              .build(),
          HttpResponse.BodyHandlers.ofByteArray());
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new StagewriteException(
          ErrorCode.FAILURE, "Interrupted while calling node " + node.name(), e);
    }
  }
}
