package dev.stagewrite.cluster.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.stagewrite.core.storage.UserRights;
import java.security.MessageDigest;
import org.jspecify.annotations.Nullable;

/** The tokens that a node accepts. */
record Credentials(ServerSettings settings, UserDirectory users) {
  Caller identifyCaller(String token) {
    // A user who was given a shared token by mistake still gets only their own rights.
    UserRights rights = users.findUser(token).orElse(null);
    if (rights != null) {
      return new Caller(Caller.Kind.USER, rights, token);
    }
    if (matchesToken(token, settings.token()) || matchesToken(token, settings.secondaryToken())) {
      return new Caller(Caller.Kind.ADMINISTRATOR, null, token);
    }
    boolean isReader =
        matchesToken(token, settings.readToken())
            || matchesToken(token, settings.secondaryReadToken());
    return new Caller(isReader ? Caller.Kind.READER : Caller.Kind.UNKNOWN, null, token);
  }

  private static boolean matchesToken(String actual, @Nullable String expected) {
    return expected != null
        && MessageDigest.isEqual(actual.getBytes(UTF_8), expected.getBytes(UTF_8));
  }
}
