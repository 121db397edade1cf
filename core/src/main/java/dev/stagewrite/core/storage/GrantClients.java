package dev.stagewrite.core.storage;

import static java.util.Objects.requireNonNull;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the S3 clients of catalog tables, so that successive jobs of a table share connections. It
 * routes nothing: a job gets a client only for a grant that it has loaded itself. Thread-safe.
 */
public final class GrantClients {
  /** A job that still uses an evicted client keeps it. */
  private static final Duration RETENTION = Duration.ofHours(1);

  /** A grant without credentials has no table, since its client fits all. */
  private record Key(
      @Nullable Location table,
      @Nullable Location directory,
      @Nullable String endpoint,
      @Nullable String region,
      Map<String, String> encryptionVariables) {}

  private final Map<String, String> variables;
  private final Cache<Key, Client> clients =
      Caffeine.newBuilder().expireAfterAccess(RETENTION).executor(Runnable::run).build();

  /** The clients take all other settings from {@code variables}. */
  public GrantClients(Map<String, String> variables) {
    this.variables = Map.copyOf(variables);
  }

  /** Returns the client for a directory of a table, which signs with {@code grant} from now on. */
  public ObjectStore getClient(Location table, Location directory, StorageGrant grant) {
    boolean hasCredentials = grant.credentials() != null;
    Client client =
        clients.get(
            new Key(
                hasCredentials ? table : null,
                hasCredentials ? directory : null,
                grant.endpoint(),
                grant.region(),
                grant.encryptionVariables()),
            key -> new Client(grant));
    client.grant = grant;
    return client.store;
  }

  private final class Client {
    private final ObjectStore store;
    private volatile StorageGrant grant;

    Client(StorageGrant firstGrant) {
      grant = firstGrant;
      Map<String, String> settings = new HashMap<>(variables);
      settings.putAll(firstGrant.encryptionVariables());
      if (firstGrant.endpoint() != null) {
        settings.remove("STAGEWRITE_S3_ENDPOINTS");
        settings.put("AWS_ENDPOINT_URL_S3", firstGrant.endpoint());
      }
      if (firstGrant.region() != null) {
        settings.put("AWS_REGION", firstGrant.region());
      }
      store =
          ObjectStores.restrictStore(
              variables,
              ObjectStores.createStore(
                  settings,
                  () ->
                      firstGrant.credentials() == null
                          ? S3Settings.fromVariables(settings)
                          : S3Settings.fromVariables(
                              settings, () -> requireNonNull(grant.credentials()))));
    }
  }
}
