package dev.stagewrite.spark.task;

import static java.util.Objects.requireNonNull;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.table.Environment;
import java.io.Serializable;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * The store settings that the driver sends to its executors, as overrides of their environment
 * variables.
 *
 * <p>The driver's endpoint and region always apply, so that no executor writes to another store.
 * Credentials are sent only if they are write options.
 */
public record StoreSettings(Map<String, String> overrides) implements Serializable {
  private static final String ENDPOINTS_VARIABLE = "STAGEWRITE_S3_ENDPOINTS";
  private static final String REGION_VARIABLE = "AWS_REGION";
  private static final String ACCESS_KEY_VARIABLE = "AWS_ACCESS_KEY_ID";
  private static final String SESSION_TOKEN_VARIABLE = "AWS_SESSION_TOKEN";

  /** The variables that select the store. An executor's own values are ignored. */
  private static final Set<String> ADDRESS_VARIABLES =
      Set.of(
          ENDPOINTS_VARIABLE,
          "AWS_ENDPOINT_URL_S3",
          "AWS_ENDPOINT_URL",
          REGION_VARIABLE,
          "AWS_DEFAULT_REGION");

  /** The environment variable that each write option replaces. */
  public static final Map<String, String> VARIABLE_BY_OPTION =
      Map.of(
          "s3.endpoint",
          ENDPOINTS_VARIABLE,
          "s3.region",
          REGION_VARIABLE,
          "s3.access-key-id",
          ACCESS_KEY_VARIABLE,
          "s3.secret-access-key",
          "AWS_SECRET_ACCESS_KEY",
          "s3.session-token",
          SESSION_TOKEN_VARIABLE);

  private static final LoadingCache<StoreSettings, Environment> ENVIRONMENTS =
      Caffeine.newBuilder().maximumSize(16).build(StoreSettings::createEnvironment);

  /** Combines the write options with the driver's environment variables. */
  public static StoreSettings fromOptions(
      Map<String, String> options, Map<String, String> variables) {
    if (options.containsKey("s3.access-key-id") != options.containsKey("s3.secret-access-key")) {
      throw StagewriteException.ofInvalidInput(
          "Options s3.access-key-id and s3.secret-access-key must be set together");
    }
    Map<String, String> overrides = new TreeMap<>(variables);
    overrides.keySet().retainAll(ADDRESS_VARIABLES);
    VARIABLE_BY_OPTION.forEach(
        (option, variable) -> {
          String value = options.get(option);
          if (value != null) {
            overrides.put(variable, value);
          }
        });
    return new StoreSettings(overrides);
  }

  /** Returns this JVM's environment for the settings; writes share its connections. */
  public Environment getEnvironment() {
    return requireNonNull(ENVIRONMENTS.get(this));
  }

  private Environment createEnvironment() {
    Map<String, String> variables = new HashMap<>(System.getenv());
    variables.keySet().removeAll(ADDRESS_VARIABLES);
    if (overrides.containsKey(ACCESS_KEY_VARIABLE)) {
      variables.remove(SESSION_TOKEN_VARIABLE);
    }
    variables.putAll(overrides);
    return Environment.fromVariables(variables);
  }

  /** Omits the values, which may be credentials. */
  @Override
  public String toString() {
    return "StoreSettings" + overrides.keySet();
  }
}
