package dev.stagewrite.cluster.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.stagewrite.cluster.api.Failure;
import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.storage.UserAccessException;
import dev.stagewrite.core.storage.UserRights;
import io.vertx.core.Handler;
import io.vertx.core.http.HttpMethod;
import io.vertx.ext.web.RoutingContext;
import io.vertx.ext.web.handler.SecurityPolicyHandler;
import java.util.Base64;
import java.util.Objects;

/** Identifies the caller of each request, and refuses one whom its route does not admit. */
final class Authenticator implements Handler<RoutingContext> {
  private static final String BEARER_PREFIX = "Bearer ";
  private static final String BASIC_PREFIX = "Basic ";
  private static final String CALLER_KEY = "caller";

  private final Credentials credentials;

  Authenticator(Credentials credentials) {
    this.credentials = credentials;
  }

  @Override
  public void handle(RoutingContext context) {
    String header = Objects.requireNonNullElse(context.request().getHeader("Authorization"), "");
    try {
      context.normalizedPath();
      // Decodes the query, which would otherwise fail in a route.
      context.request().params();
    } catch (IllegalArgumentException e) {
      NodeServer.sendFailure(
          context, StagewriteException.ofInvalidInput("The URL has an invalid percent escape"));
      return;
    }
    String token =
        header.startsWith(BEARER_PREFIX)
            ? header.substring(BEARER_PREFIX.length())
            : isPage(context) ? decodePassword(header) : "";
    context.put(CALLER_KEY, credentials.identifyCaller(token));
    context.next();
  }

  static Caller getCaller(RoutingContext context) {
    return Objects.requireNonNull(context.get(CALLER_KEY));
  }

  /** Returns the first handler of a route. It runs before the request's body is read. */
  static SecurityPolicyHandler createGuard(RouteRight right) {
    return context -> {
      if (right.admits(getCaller(context))) {
        context.next();
      } else {
        refuseRequest(context);
      }
    };
  }

  private static void refuseRequest(RoutingContext context) {
    UserRights rights = getCaller(context).rights();
    if (rights != null) {
      NodeServer.sendFailure(
          context,
          new UserAccessException(
              "User '%s' may not call %s".formatted(rights.name(), context.normalizedPath())));
    } else if (isCatalog(context)) {
      CatalogRoutes.sendError(
          context,
          401,
          "NotAuthorizedException",
          "The catalog needs STAGEWRITE_READ_TOKEN as a bearer token");
    } else {
      context
          .response()
          .putHeader("WWW-Authenticate", isPage(context) ? "Basic realm=\"Stagewrite\"" : "Bearer");
      NodeServer.sendJson(
          context,
          401,
          new Failure(
              ErrorCode.INVALID_INPUT, "The node refused the token; check STAGEWRITE_TOKEN"));
    }
  }

  private static boolean isCatalog(RoutingContext context) {
    return context.normalizedPath().startsWith(CatalogRoutes.PATH_PREFIX);
  }

  /**
   * A browser attaches a Basic credential to requests of other sites too, so it is valid only for
   * reading pages.
   */
  private static boolean isPage(RoutingContext context) {
    return !isCatalog(context)
        && !context.normalizedPath().startsWith("/api/")
        && context.request().method().equals(HttpMethod.GET);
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
