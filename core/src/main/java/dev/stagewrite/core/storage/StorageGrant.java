package dev.stagewrite.core.storage;

import java.time.Instant;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.auth.credentials.AwsCredentials;

/**
 * The access to one directory that a catalog returns with a table.
 *
 * @param credentials null for the process's own
 * @param endpoint null for the process's own endpoint
 * @param region null for the process's own region
 * @param encryptionVariables replace the process's own variables of the same names
 * @param refreshTime when new credentials are requested
 * @param expiryTime {@link Instant#MAX} if unknown
 */
public record StorageGrant(
    @Nullable AwsCredentials credentials,
    @Nullable String endpoint,
    @Nullable String region,
    Map<String, String> encryptionVariables,
    Instant refreshTime,
    Instant expiryTime) {
  /** Returns a grant that changes only the encryption of uploads. */
  public static StorageGrant ofEncryption(Map<String, String> encryptionVariables) {
    return new StorageGrant(null, null, null, encryptionVariables, Instant.MAX, Instant.MAX);
  }

  /** Omits the credentials. */
  @Override
  public String toString() {
    return "StorageGrant[endpoint=" + endpoint + ", refreshTime=" + refreshTime + "]";
  }
}
