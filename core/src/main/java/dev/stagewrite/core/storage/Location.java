package dev.stagewrite.core.storage;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.StagewriteException;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The address of an object or a prefix: {@code s3://bucket/key} or {@code file:///path}. As in
 * Iceberg metadata, the text is not percent-encoded. A table can also be {@code
 * iceberg://catalog/namespace/table}, which no store can read.
 */
public record Location(@JsonValue String uri) implements Comparable<Location> {
  private static final String S3_SCHEME = "s3://";
  private static final String FILE_SCHEME = "file://";
  private static final String CATALOG_SCHEME = "iceberg://";
  private static final Pattern CATALOG_PATTERN =
      Pattern.compile("(iceberg://[^/]+(?:/[^/]+){2,})/*");
  private static final Pattern S3_PATTERN =
      Pattern.compile("s3[an]?://([a-z0-9][a-z0-9.-]{1,61}[a-z0-9](?:/.*?)??)/*", Pattern.DOTALL);
  private static final Pattern SCHEME_PATTERN =
      Pattern.compile("[A-Za-z][A-Za-z0-9+.-]+:/.*", Pattern.DOTALL);

  /** Wraps an already normalized URI. Use {@link #parse} for any other text. */
  @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
  public Location {
    if (!uri.startsWith(S3_SCHEME)
        && !uri.startsWith(FILE_SCHEME + "/")
        && !uri.startsWith(CATALOG_SCHEME)) {
      throw StagewriteException.ofInvalidInput(
          "Location '%s' must start with s3://, file:/// or iceberg://", uri);
    }
  }

  /**
   * Parses {@code s3://bucket/prefix}, a {@code file:} URI or a local path, and removes trailing
   * slashes.
   */
  public static Location parse(String text) {
    Matcher s3Matcher = S3_PATTERN.matcher(text);
    if (s3Matcher.matches()) {
      return new Location(S3_SCHEME + s3Matcher.group(1));
    }
    Matcher catalogMatcher = CATALOG_PATTERN.matcher(text);
    if (catalogMatcher.matches()) {
      return new Location(catalogMatcher.group(1));
    }
    String path = text.replaceFirst("^file:(//)?(?=/)", "");
    if (path.isBlank()
        || path.indexOf('\0') >= 0
        || SCHEME_PATTERN.matcher(path).matches()
        || (text.startsWith(FILE_SCHEME) && !text.startsWith(FILE_SCHEME + "/"))) {
      throw StagewriteException.ofInvalidInput(
          "Location '%s' is not s3://bucket/prefix with a valid bucket name, iceberg://catalog/namespace/table, a file:/// URI or a local path",
          text);
    }
    return of(Path.of(path));
  }

  /**
   * As {@link #parse}, for the input of a query: a trailing slash stays, and selects the prefix
   * even if an object has its name.
   */
  public static Location parseInput(String text) {
    Location location = parse(text);
    return text.endsWith("/") ? location.resolve("") : location;
  }

  /** Returns this location without the slash that {@link #parseInput} keeps. */
  public Location removeTrailingSlash() {
    return uri.endsWith("/") ? parse(uri) : this;
  }

  /** Returns the location of a local path. */
  public static Location of(Path path) {
    return new Location(FILE_SCHEME + path.toAbsolutePath().normalize());
  }

  /** Returns the location of a key in a bucket. */
  public static Location of(String bucket, String key) {
    return new Location(S3_SCHEME + bucket + "/" + key);
  }

  /** Appends {@code /relativePath}. */
  public Location resolve(String relativePath) {
    return new Location(uri + "/" + relativePath);
  }

  /** Returns the path of {@code descendant} below this location, or empty if it is elsewhere. */
  public Optional<String> relativize(Location descendant) {
    // The root directory is the only normalized location that ends with a slash.
    String prefix = uri.equals(FILE_SCHEME + "/") ? uri : uri + "/";
    return descendant.uri.startsWith(prefix)
        ? Optional.of(descendant.uri.substring(prefix.length()))
        : Optional.empty();
  }

  /** Returns the path of an object that a listing of this prefix returned. */
  public String getListedPath(Location object) {
    return relativize(object)
        .orElseThrow(
            () ->
                StagewriteException.of(
                    ErrorCode.FAILURE,
                    "The listing of %s returned %s, which is not below that prefix",
                    this,
                    object));
  }

  /** Returns whether {@code other} is this location or lies below it. */
  public boolean contains(Location other) {
    return equals(other) || relativize(other).isPresent();
  }

  /** Resolves the symbolic links in the part of a local path that exists. */
  public Location resolveLinks() {
    if (!isLocal()) {
      return this;
    }
    Path path = toPath();
    for (Path ancestor = path; ancestor != null; ancestor = ancestor.getParent()) {
      try {
        return of(ancestor.toRealPath().resolve(ancestor.relativize(path)));
      } catch (IOException e) {
        if (!(e instanceof NoSuchFileException) && !isBelowFile(ancestor)) {
          throw new StagewriteException(ErrorCode.FAILURE, "Cannot resolve " + this + ": " + e, e);
        }
      }
    }
    return this;
  }

  public boolean isLocal() {
    return uri.startsWith(FILE_SCHEME);
  }

  public boolean isCatalogTable() {
    return uri.startsWith(CATALOG_SCHEME);
  }

  /** Returns the catalog, the levels of the namespace and the name of a catalog table. */
  public List<String> getCatalogPath() {
    return List.of(removeTrailingSlash().uri.substring(CATALOG_SCHEME.length()).split("/", -1));
  }

  /** Returns the path of a local location. */
  public Path toPath() {
    return Path.of(uri.substring(FILE_SCHEME.length()));
  }

  /** Returns the bucket of an S3 location. */
  public String getBucket() {
    int end = uri.indexOf('/', S3_SCHEME.length());
    return uri.substring(S3_SCHEME.length(), end < 0 ? uri.length() : end);
  }

  /** Returns the key of an S3 location; it is empty for a bucket. */
  public String getKey() {
    int end = uri.indexOf('/', S3_SCHEME.length());
    return end < 0 ? "" : uri.substring(end + 1);
  }

  /** Returns the text after the last slash. */
  public String getName() {
    return uri.substring(uri.lastIndexOf('/') + 1);
  }

  /** Returns the prefixes of this location, innermost first, without a file system's root. */
  public List<Location> listAncestors() {
    List<Location> ancestors = new ArrayList<>();
    int rootEnd = uri.indexOf("://") + 3;
    for (int end = uri.lastIndexOf('/'); end > rootEnd; end = uri.lastIndexOf('/', end - 1)) {
      ancestors.add(new Location(uri.substring(0, end)));
    }
    return ancestors;
  }

  @Override
  public int compareTo(Location other) {
    return uri.compareTo(other.uri);
  }

  private static boolean isBelowFile(Path path) {
    try {
      return path.getParent() != null && LocalFiles.isRegularFile(path.getParent());
    } catch (IOException e) {
      // The caller then reports its own error.
      return false;
    }
  }

  @Override
  public String toString() {
    return uri;
  }
}
