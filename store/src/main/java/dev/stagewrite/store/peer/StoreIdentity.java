package dev.stagewrite.store.peer;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.annotation.JsonIgnore;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.security.SecureRandom;
import java.util.HexFormat;
import java.util.List;

/**
 * The store to which a data directory belongs.
 *
 * @param secret random, equal on all nodes of one store and known to no client; empty until the
 *     node has joined a store that has one
 * @param upgradeTokens one random value for each directory that held data before the store had a
 *     secret. Without a secret, only this directory's.
 */
public record StoreIdentity(String secret, List<String> upgradeTokens) {
  /** The identity of a new directory, whose node exchanges no data with any peer. */
  public static final StoreIdentity NONE = new StoreIdentity("", List.of());

  private static final int RANDOM_BYTES = 16;
  private static final SecureRandom RANDOM = new SecureRandom();

  /** Returns an unpredictable value in hexadecimal digits. */
  public static String generateToken() {
    byte[] bytes = new byte[RANDOM_BYTES];
    RANDOM.nextBytes(bytes);
    return HexFormat.of().formatHex(bytes);
  }

  /** Returns a hash that identifies {@code secret} without revealing it; empty for an empty one. */
  public static String computeHash(String secret) {
    try {
      byte[] hash = MessageDigest.getInstance("SHA-256").digest(secret.getBytes(UTF_8));
      return secret.isEmpty() ? "" : HexFormat.of().formatHex(hash, 0, RANDOM_BYTES);
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException(e);
    }
  }

  /** Returns the public id of the store, or an empty string. */
  @JsonIgnore
  public String getStoreId() {
    return computeHash(secret);
  }

  @Override
  public String toString() {
    return "StoreIdentity[storeId=" + getStoreId() + "]";
  }
}
