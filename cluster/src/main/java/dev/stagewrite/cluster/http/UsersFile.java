package dev.stagewrite.cluster.http;

import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.databind.DeserializationFeature;
import dev.stagewrite.core.Digests;
import dev.stagewrite.core.Json;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.storage.UserRights;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Parses the file of {@code coordinator --users}. docs/users.md describes it. */
record UsersFile(Path file, Location warehouse, Location statePrefix) {
  /** Thousands of users fit, and the file is read every second. */
  private static final int SIZE_LIMIT_BYTES = 4 << 20;

  private static final String HOMES_NAME = "_users";

  private record Document(@Nullable List<@Nullable Entry> users) {}

  private record Entry(
      @Nullable String name,
      @Nullable List<@Nullable String> tokenSha256,
      @Nullable List<@Nullable String> read,
      @Nullable List<@Nullable String> write) {}

  /** Returns the users by the hashes of their tokens. */
  Map<String, UserRights> readUsers() {
    try {
      Map<String, UserRights> users = new HashMap<>();
      Set<String> names = new HashSet<>();
      for (Entry entry : readEntries()) {
        String name = entry == null ? "" : requireNonNullElse(entry.name(), "");
        if (entry == null || !name.matches("[A-Za-z0-9][A-Za-z0-9._@-]{0,63}")) {
          throw StagewriteException.ofInvalidInput(
              "name='%s' must have 1 to 64 letters, digits, dots, hyphens, underscores or @, and start with a letter or digit",
              name);
        }
        if (!names.add(name.toLowerCase(Locale.ROOT))) {
          throw StagewriteException.ofInvalidInput("user '%s' is listed twice", name);
        }
        UserRights rights = createRights(name, entry);
        for (String hash : parseHashes(name, entry)) {
          if (users.put(hash, rights) != null) {
            throw StagewriteException.ofInvalidInput(
                "a tokenSha256 of user '%s' is listed twice", name);
          }
        }
      }
      return users;
    } catch (JsonProcessingException e) {
      // Jackson quotes the text, which could be a token that was pasted in place of its hash.
      throw describeFailure(
          "line %s is not JSON of the form {\"users\": [{\"name\", \"tokenSha256\", \"read\", \"write\"}]}"
              .formatted(e.getLocation() == null ? 1 : e.getLocation().getLineNr()));
    } catch (IOException | StagewriteException e) {
      throw describeFailure(StagewriteException.describeFailure(e));
    }
  }

  private List<@Nullable Entry> readEntries() throws IOException {
    try (InputStream input = Files.newInputStream(file)) {
      byte[] content = input.readNBytes(SIZE_LIMIT_BYTES + 1);
      if (content.length > SIZE_LIMIT_BYTES) {
        throw StagewriteException.ofInvalidInput("it has more than %d bytes", SIZE_LIMIT_BYTES);
      }
      Document document =
          Json.STRICT_READER
              .with(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
              .with(DeserializationFeature.ACCEPT_SINGLE_VALUE_AS_ARRAY)
              .readValue(content, Document.class);
      if (document == null || document.users() == null) {
        throw StagewriteException.ofInvalidInput("the list \"users\" is missing");
      }
      return document.users();
    }
  }

  private UserRights createRights(String name, Entry entry) {
    Location root = warehouse.resolveLinks();
    return new UserRights(
        name,
        parsePrefixes(name, entry.read()),
        parsePrefixes(name, entry.write()),
        root.resolve(HOMES_NAME).resolve(name),
        Stream.concat(
                Stream.of(HOMES_NAME, "_queries", "_scripts", "_cluster").map(root::resolve),
                Stream.of(statePrefix.resolveLinks()))
            .toList());
  }

  private static List<String> parseHashes(String name, Entry entry) {
    List<String> hashes =
        requireNonNullElse(entry.tokenSha256(), List.<String>of()).stream()
            .map(hash -> String.valueOf(hash).toLowerCase(Locale.ROOT))
            .toList();
    if (hashes.isEmpty()
        || !hashes.stream().allMatch(hash -> hash.matches("[0-9a-f]{64}"))
        || hashes.contains(Digests.computeSha256(new byte[0]))) {
      throw StagewriteException.ofInvalidInput(
          "tokenSha256 of user '%s' must be the 64 hexadecimal digits of the SHA-256 digest of a token that is not empty",
          name);
    }
    return hashes;
  }

  private static List<Location> parsePrefixes(String name, @Nullable List<@Nullable String> texts) {
    return requireNonNullElse(texts, List.<String>of()).stream()
        .map(text -> parsePrefix(name, String.valueOf(text)))
        .toList();
  }

  private static Location parsePrefix(String name, String text) {
    if (!text.matches("(s3://|iceberg://[^/]|file:///|/).*")
        || text.matches(".*(\\*|/\\.\\.?(/|$)).*")) {
      throw StagewriteException.ofInvalidInput(
          "prefix '%s' of user '%s' must be s3://BUCKET/PATH, iceberg://CATALOG/PATH or an absolute path, without *, . or ..",
          text, name);
    }
    String prefix = text.replaceFirst("(?<=[^/:])/+$", "");
    return prefix.startsWith("iceberg://")
        ? new Location(prefix)
        : Location.parse(prefix).resolveLinks();
  }

  private StagewriteException describeFailure(String reason) {
    return StagewriteException.ofInvalidInput("The users file %s is invalid: %s", file, reason);
  }
}
