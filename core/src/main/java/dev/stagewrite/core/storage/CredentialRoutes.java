package dev.stagewrite.core.storage;

import java.time.Instant;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.auth.credentials.AwsCredentials;

/**
 * The S3 prefixes that have credentials of their own, such as those that a catalog vends.
 * Thread-safe.
 */
public final class CredentialRoutes {
  private final Map<Location, Route> routes = new ConcurrentHashMap<>();

  /**
   * Access to the objects below one prefix.
   *
   * @param endpoint null for the process's own endpoint
   * @param region null for the process's own region
   * @param refreshTime when new credentials are requested
   * @param expiryTime {@link Instant#MAX} if unknown
   */
  public record Grant(
      AwsCredentials credentials,
      @Nullable String endpoint,
      @Nullable String region,
      Instant refreshTime,
      Instant expiryTime) {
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

  /** One prefix. Its client is kept when its credentials change. */
  static final class Route {
    private volatile Runnable refresher;
    private volatile Grant grant;
    private volatile @Nullable ObjectStore store;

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
      ObjectStore current = store;
      return current != null && Instant.now().isBefore(grant.refreshTime())
          ? current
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
      if (store == null) {
        Map<String, String> settings = new HashMap<>(variables);
        Grant first = grant;
        if (first.endpoint() != null) {
          settings.remove("STAGEWRITE_S3_ENDPOINTS");
          settings.put("AWS_ENDPOINT_URL_S3", first.endpoint());
        }
        if (first.region() != null) {
          settings.put("AWS_REGION", first.region());
        }
        store =
            ObjectStores.createS3Store(
                settings, S3Settings.fromVariables(settings, () -> grant.credentials()));
      }
      return store;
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
