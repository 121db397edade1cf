package dev.stagewrite.store.peer;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.stagewrite.store.backend.Failures;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.util.HexFormat;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;

/**
 * Creates and checks the Authorization header of peer requests: a token derived from the configured
 * secret, followed by the secret of the sender's {@link StoreIdentity}.
 */
public final class PeerAuthenticator {
  private static final int PROTOCOL_VERSION = 1;

  private final int nodeIndex;
  private final PeerSecurity security;
  private final Supplier<StoreIdentity> identity;
  private final List<String> sentTokens;
  private final List<byte[]> acceptedTokens;

  public PeerAuthenticator(
      Topology topology, PeerSecurity security, Supplier<StoreIdentity> identity) {
    this.security = security;
    this.identity = identity;
    nodeIndex = topology.nodeIndex();
    int nodeCount = topology.getNodeCount();
    sentTokens =
        IntStream.range(0, nodeCount)
            .mapToObj(node -> computeToken(security.secret(), nodeCount, node))
            .toList();
    acceptedTokens =
        Stream.concat(Stream.of(security.secret()), Stream.ofNullable(security.secondarySecret()))
            .map(secret -> computeToken(secret, nodeCount, nodeIndex).getBytes(UTF_8))
            .toList();
  }

  /** Covers the receiver's index and the node count, so different peer lists are detected. */
  private static String computeToken(String secret, int nodeCount, int nodeIndex) {
    try {
      Mac mac = Mac.getInstance("HmacSHA256");
      mac.init(new SecretKeySpec(secret.getBytes(UTF_8), mac.getAlgorithm()));
      String scope = "stagewrite-peer/" + PROTOCOL_VERSION + "/" + nodeCount + "/" + nodeIndex;
      return "Bearer " + HexFormat.of().formatHex(mac.doFinal(scope.getBytes(UTF_8)));
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException(e);
    }
  }

  PeerSecurity getSecurity() {
    return security;
  }

  /** Throws a 503 failure if this node may not send {@code operation} yet. */
  String createAuthorization(int receiverIndex, PeerOperation operation) {
    String secret = operation.needsIdentity() ? requireIdentity().secret() : "";
    return sentTokens.get(receiverIndex) + (secret.isEmpty() ? "" : " " + secret);
  }

  boolean hasValidToken(String authorization) {
    byte[] actual = authorization.substring(0, getTokenLength(authorization)).getBytes(UTF_8);
    return acceptedTokens.stream().anyMatch(token -> MessageDigest.isEqual(token, actual));
  }

  /** Throws a 503 failure unless the sender's data directory belongs to the store of this node. */
  void requireSameStore(String authorization) {
    StoreIdentity own = requireIdentity();
    String secret = authorization.substring(getTokenLength(authorization)).strip();
    if (!MessageDigest.isEqual(own.secret().getBytes(UTF_8), secret.getBytes(UTF_8))) {
      throw Failures.createUnavailable(
          "the data directories belong to different stores: node %d has storeId='%s', and the sender has storeId='%s'"
              .formatted(nodeIndex, own.getStoreId(), StoreIdentity.computeHash(secret)));
    }
  }

  private int getTokenLength(String authorization) {
    return Math.min(authorization.length(), sentTokens.get(0).length());
  }

  private StoreIdentity requireIdentity() {
    StoreIdentity own = identity.get();
    if (own.equals(StoreIdentity.NONE)) {
      throw Failures.createUnavailable("node " + nodeIndex + " has not joined a store yet");
    }
    return own;
  }
}
