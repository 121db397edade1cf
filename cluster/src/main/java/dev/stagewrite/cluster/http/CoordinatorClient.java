package dev.stagewrite.cluster.http;

import com.fasterxml.jackson.databind.JsonNode;
import dev.stagewrite.cluster.api.Failure;
import dev.stagewrite.cluster.api.JobKey;
import dev.stagewrite.cluster.api.JobProgress;
import dev.stagewrite.cluster.api.JobService;
import dev.stagewrite.cluster.api.JobSubmission;
import dev.stagewrite.cluster.api.WorkService;
import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.Json;
import dev.stagewrite.core.StagewriteException;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.Map;
import java.util.Optional;

/** Calls a remote coordinator. Thread-safe. */
public final class CoordinatorClient implements JobService, WorkService {
  private final HttpClient client =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  private final String endpoint;
  private final String token;

  private CoordinatorClient(String endpoint, String token) {
    this.endpoint = endpoint;
    this.token = token;
  }

  /**
   * Returns a client for {@code STAGEWRITE_COORDINATORS} and {@code STAGEWRITE_TOKEN}, or empty if
   * no coordinator is set.
   */
  public static Optional<CoordinatorClient> fromVariables(Map<String, String> variables) {
    return Optional.ofNullable(variables.get("STAGEWRITE_COORDINATORS"))
        .filter(text -> !text.isBlank())
        .map(
            text ->
                new CoordinatorClient(
                    text.split(",", -1)[0], variables.getOrDefault("STAGEWRITE_TOKEN", "")));
  }

  @Override
  public JobProgress submitJob(JobSubmission submission) {
    return call("submit", submission, JobProgress.class);
  }

  @Override
  public JobProgress awaitProgress(JobKey key) {
    return call("progress", key, JobProgress.class);
  }

  @Override
  public WorkResponse exchangeWork(WorkRequest request) {
    return call("work", request, WorkResponse.class);
  }

  @Override
  public void renewLeases(Heartbeat heartbeat) {
    call("heartbeat", heartbeat, JsonNode.class);
  }

  private <T> T call(String name, Object request, Class<T> responseType) {
    try {
      HttpResponse<byte[]> response =
          client.send(
              HttpRequest.newBuilder(URI.create(endpoint + "/api/v1/" + name))
                  .header("Authorization", "Bearer " + token)
                  .header("Content-Type", "application/json")
                  .POST(HttpRequest.BodyPublishers.ofByteArray(Json.encodeValue(request)))
                  .build(),
              HttpResponse.BodyHandlers.ofByteArray());
      if (response.statusCode() != 200) {
        throw Json.decodeValue(response.body(), Failure.class).toException();
      }
      return Json.decodeValue(response.body(), responseType);
    } catch (IOException e) {
      throw new StagewriteException(
          ErrorCode.FAILURE, "Cannot reach the coordinator at " + endpoint + ": " + e, e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new StagewriteException(
          ErrorCode.FAILURE, "Interrupted while calling the coordinator", e);
    }
  }
}
