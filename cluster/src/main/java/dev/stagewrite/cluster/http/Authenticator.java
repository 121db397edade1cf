package dev.stagewrite.cluster.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.stagewrite.cluster.api.Failure;
import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.StagewriteException;
import io.vertx.core.Handler;
import io.vertx.core.http.HttpMethod;
import io.vertx.ext.web.RoutingContext;
import java.security.MessageDigest;
import java.util.Base64;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Lets a request pass only with a credential that its path accepts. */
final class Authenticator implements Handler<RoutingContext> {
  /** A probe of Kubernetes or a load balancer has no credential, so it gets no details. */
  static final String PROBE_PATH = "/healthz";

  private static final String BEARER_PREFIX = "Bearer ";
  private static final String BASIC_PREFIX = "Basic ";
  private static final String FULL_TOKEN_KEY = "hasFullToken";
  private static final Set<String> READ_ONLY_OPERATIONS =
      Set.of("/api/v2/progress", "/api/v2/profile", "/api/v2/history");

  private final ServerSettings settings;

  Authenticator(ServerSettings settings) {
    this.settings = settings;
  }

  @Override
  public void handle(RoutingContext context) {
    String header = Objects.requireNonNullElse(context.request().getHeader("Authorization"), "");
    String path;
    try {
      path = context.normalizedPath();
      // Decodes the query, which would otherwise fail in a route.
      context.request().params();
    } catch (IllegalArgumentException e) {
      NodeServer.sendFailure(
          context, StagewriteException.ofInvalidInput("The URL has an invalid percent escape"));
      return;
    }
    boolean isCatalog = path.startsWith(CatalogRoutes.PATH_PREFIX);
    // A browser attaches a Basic credential to requests of other sites too, so it is valid only for
    // reading pages.
    boolean isPage =
        !isCatalog
            && !path.startsWith("/api/")
            && context.request().method().equals(HttpMethod.GET);
    String token =
        header.startsWith(BEARER_PREFIX)
            ? header.substring(BEARER_PREFIX.length())
            : isPage ? decodePassword(header) : "";
    boolean hasFullToken =
        matchesToken(token, settings.token()) || matchesToken(token, settings.secondaryToken());
    context.put(FULL_TOKEN_KEY, hasFullToken);
    if (hasFullToken
        || path.equals(PROBE_PATH)
        || ((isCatalog || isPage || READ_ONLY_OPERATIONS.contains(path))
            && (matchesToken(token, settings.readToken())
                || matchesToken(token, settings.secondaryReadToken())))) {
      context.next();
    } else if (isCatalog) {
      CatalogRoutes.sendError(
          context,
          401,
          "NotAuthorizedException",
          "The catalog needs STAGEWRITE_READ_TOKEN as a bearer token");
    } else {
      context
          .response()
          .putHeader("WWW-Authenticate", isPage ? "Basic realm=\"Stagewrite\"" : "Bearer");
      NodeServer.sendJson(
          context,
          401,
          new Failure(
              ErrorCode.INVALID_INPUT, "The node refused the token; check STAGEWRITE_TOKEN"));
    }
  }

  /** Returns false for a request that passed with the read token. */
  static boolean hasFullToken(RoutingContext context) {
    return context.<Boolean>get(FULL_TOKEN_KEY, false);
  }

  private static boolean matchesToken(String actual, @Nullable String expected) {
    return expected != null
        && MessageDigest.isEqual(actual.getBytes(UTF_8), expected.getBytes(UTF_8));
  }

  /** Returns the password of a Basic credential, or an empty text if {@code header} is none. */
  private static String decodePassword(String header) {
    if (!header.startsWith(BASIC_PREFIX)) {
      return "";
    }
    try {
      String credential =
          new String(Base64.getDecoder().decode(header.substring(BASIC_PREFIX.length())), UTF_8);
      return credential.substring(credential.indexOf(':') + 1);
    } catch (IllegalArgumentException e) {
      return "";
    }
  }
}
