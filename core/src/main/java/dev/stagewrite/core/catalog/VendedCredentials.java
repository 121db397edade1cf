package dev.stagewrite.core.catalog;

import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.storage.SdkOptions;
import dev.stagewrite.core.storage.StorageGrant;
import java.time.Duration;
import java.time.Instant;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.rest.credentials.Credential;
import org.apache.iceberg.rest.responses.LoadTableResponse;
import org.apache.iceberg.util.PropertyUtil;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.AwsSessionCredentials;

/** Reads the S3 credentials and the encryption that a catalog returns with a table. */
final class VendedCredentials {
  /** Assumed for credentials without an expiry time. It is the shortest that AWS STS issues. */
  private static final Duration DEFAULT_LIFETIME = Duration.ofMinutes(15);

  /** Limits the requests to a catalog that returns nearly expired credentials from its cache. */
  private static final Duration MINIMUM_REFRESH_DELAY = Duration.ofSeconds(1);

  private static final String EXPIRY_PROPERTY = "s3.session-token-expires-at-ms";

  private VendedCredentials() {}

  /**
   * Returns the grants for the table's directories. Credentials for a wider prefix are used only
   * for those, because they may be restricted to this table.
   */
  static Map<Location, StorageGrant> findGrants(
      LoadTableResponse response, Map<String, String> catalogConfiguration) {
    Map<String, String> properties = response.tableMetadata().properties();
    Map<Location, StorageGrant> grants = new HashMap<>();
    Stream.of(
            response.tableMetadata().location(),
            properties.get(TableProperties.WRITE_DATA_LOCATION),
            properties.get(TableProperties.WRITE_METADATA_LOCATION))
        .filter(directory -> directory != null && directory.startsWith("s3"))
        .forEach(
            directory ->
                findGrant(response, catalogConfiguration, directory)
                    .ifPresent(grant -> grants.put(Location.parse(directory), grant)));
    return grants;
  }

  /** Returns the table's location, unless it is in a store that this process cannot access. */
  static Optional<Location> findLocation(LoadTableResponse response) {
    return Optional.of(response.tableMetadata().location())
        .filter(location -> location.matches("(?s)(s3[an]?://|file:/|/).*"))
        .map(Location::parse);
  }

  private static Optional<StorageGrant> findGrant(
      LoadTableResponse response, Map<String, String> catalogConfiguration, String directory) {
    Map<String, String> settings =
        new HashMap<>(
            PropertyUtil.filterProperties(catalogConfiguration, key -> key.startsWith("s3.sse.")));
    settings.putAll(response.config());
    response.credentials().stream()
        .filter(credential -> (directory + "/").startsWith(credential.prefix()))
        .max(Comparator.comparingInt(credential -> credential.prefix().length()))
        .map(Credential::config)
        .ifPresent(settings::putAll);
    String accessKey = settings.get("s3.access-key-id");
    String secretKey = settings.get("s3.secret-access-key");
    String sessionToken = settings.get("s3.session-token");
    Map<String, String> encryption = toEncryptionVariables(settings);
    if (accessKey == null || secretKey == null) {
      return encryption.isEmpty()
          ? Optional.empty()
          : Optional.of(StorageGrant.ofEncryption(encryption));
    }
    long nowMillis = System.currentTimeMillis();
    long expiryMillis =
        PropertyUtil.propertyAsLong(
            settings, EXPIRY_PROPERTY, nowMillis + DEFAULT_LIFETIME.toMillis());
    return Optional.of(
        new StorageGrant(
            sessionToken == null
                ? AwsBasicCredentials.create(accessKey, secretKey)
                : AwsSessionCredentials.create(accessKey, secretKey, sessionToken),
            settings.get("s3.endpoint"),
            settings.getOrDefault("client.region", settings.get("s3.region")),
            encryption,
            Instant.ofEpochMilli(
                nowMillis
                    + Math.max((expiryMillis - nowMillis) / 2, MINIMUM_REFRESH_DELAY.toMillis())),
            settings.containsKey(EXPIRY_PROPERTY)
                ? Instant.ofEpochMilli(expiryMillis)
                : Instant.MAX));
  }

  private static Map<String, String> toEncryptionVariables(Map<String, String> settings) {
    String type = settings.getOrDefault("s3.sse.type", "none");
    String keyId = settings.getOrDefault("s3.sse.key", "");
    return switch (type.toLowerCase(Locale.ROOT)) {
      case "none" -> Map.of();
      case "s3" -> SdkOptions.toEncryptionVariables("AES256", "");
      case "kms" -> SdkOptions.toEncryptionVariables("aws:kms", keyId);
      case "dsse-kms" -> SdkOptions.toEncryptionVariables("aws:kms:dsse", keyId);
      default ->
          throw StagewriteException.ofInvalidInput(
              "The catalog requires s3.sse.type=%s, which is not supported; expected none, s3, kms or dsse-kms",
              type);
    };
  }
}
