package dev.stagewrite.core.storage;

import static java.util.Objects.requireNonNullElse;

import java.time.Instant;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.auth.credentials.AwsCredentials;

/**
 * The S3 prefixes that have credentials or encryption of their own, such as those that a catalog
 * vends. Thread-safe.
 */
public final class CredentialRoutes {
  private final Map<Location, Route> routes = new ConcurrentHashMap<>();

  /**
   * Access to the objects below one prefix.
   *
   * @param credentials null for the process's own
   * @param endpoint null for the process's own endpoint
   * @param region null for the process's own region
   * @param encryptionVariables replace the process's own variables of the same names
   * @param refreshTime when new credentials are requested
   * @param expiryTime {@link Instant#MAX} if unknown
   */
  public record Grant(
      @Nullable AwsCredentials credentials,
      @Nullable String endpoint,
      @Nullable String region,
      Map<String, String> encryptionVariables,
      Instant refreshTime,
      Instant expiryTime) {
    private boolean canShareClient(Grant other) {
      return (credentials == null) == (other.credentials == null)
          && encryptionVariables.equals(other.encryptionVariables);
    }

    private boolean hasOwnEndpoint(Map<String, String> variables) {
      return endpoint == null
          || S3Settings.fromVariables(variables, () -> credentials)
              .endpoints()
              .contains(S3Settings.parseEndpoint(endpoint));
    }

    @Override
    public String toString() {
      return "Grant[endpoint=" + endpoint + ", refreshTime=" + refreshTime + "]";
    }
  }

  /** A store, and the grant from which it took its settings. */
  private record Client(ObjectStore store, Grant firstGrant) {}

  /** One prefix. Its client is kept when its credentials change. */
  static final class Route {
    private volatile Runnable refresher;
    private volatile Grant grant;
    private volatile @Nullable Client client;

    /** An expired grant that the refresher did not renew. */
    private volatile @Nullable Grant disabledGrant;

    private Route(Grant grant, Runnable refresher) {
      this.grant = grant;
      this.refresher = refresher;
    }

    /**
     * Returns a client with current credentials. Its other settings are in {@code variables}.
     * Returns null if the process's own credentials apply, because the grant has expired and was
     * not renewed.
     */
    @Nullable ObjectStore getStore(Map<String, String> variables) {
      Client current = client;
      return current != null
              && current.firstGrant().canShareClient(grant)
              && Instant.now().isBefore(grant.refreshTime())
          ? current.store()
          : refreshStore(variables);
    }

    /** Makes the next request run the refresher of a disabled grant again. */
    void enableRefresh() {
      disabledGrant = null;
    }

    private synchronized @Nullable ObjectStore refreshStore(Map<String, String> variables) {
      Grant previous = grant;
      if (previous.equals(disabledGrant)) {
        return null;
      }
      if (!Instant.now().isBefore(previous.refreshTime())) {
        refresher.run();
        // A job of a renamed table must not continue to write its files to another store.
        if (previous.equals(grant)
            && Instant.now().isAfter(previous.expiryTime())
            && previous.hasOwnEndpoint(variables)) {
          disabledGrant = previous;
          return null;
        }
      }
      if (client == null || !client.firstGrant().canShareClient(grant)) {
        Map<String, String> settings = new HashMap<>(variables);
        Grant first = grant;
        settings.putAll(first.encryptionVariables());
        if (first.endpoint() != null) {
          settings.remove("STAGEWRITE_S3_ENDPOINTS");
          settings.put("AWS_ENDPOINT_URL_S3", first.endpoint());
        }
        if (first.region() != null) {
          settings.put("AWS_REGION", first.region());
        }
        S3Settings s3Settings =
            first.credentials() == null
                ? S3Settings.fromVariables(settings)
                : S3Settings.fromVariables(
                    settings, () -> requireNonNullElse(grant.credentials(), first.credentials()));
        client = new Client(ObjectStores.createS3Store(settings, s3Settings), first);
      }
      return client.store();
    }
  }

  /**
   * Sets the access to {@code prefix}. From the grant's refresh time, a request first runs {@code
   * refresher}, which calls this method again.
   */
  public void putGrant(Location prefix, Grant grant, Runnable refresher) {
    Route route = routes.computeIfAbsent(prefix, unused -> new Route(grant, refresher));
    // The table may have been renamed since the first grant.
    route.refresher = refresher;
    route.grant = grant;
  }

  /** Returns the route of the longest prefix that contains or equals {@code location}. */
  @Nullable Route findRoute(Location location) {
    String uri = location.uri();
    for (int end = uri.length();
        !routes.isEmpty() && end > uri.indexOf("//") + 2;
        end = uri.lastIndexOf('/', end - 1)) {
      Route route = routes.get(new Location(uri.substring(0, end)));
      if (route != null) {
        return route;
      }
    }
    return null;
  }
}
