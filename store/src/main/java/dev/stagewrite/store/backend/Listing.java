package dev.stagewrite.store.backend;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Selects the first {@code limit} entries with {@code prefix} after {@code startAfter}.
 *
 * @param delimiter if present, the result may omit an entry whose child prefix equals that of an
 *     earlier entry of the result
 */
@JsonInclude(JsonInclude.Include.NON_NULL)
public record Listing(String prefix, String startAfter, int limit, @Nullable String delimiter) {
  private static final String LAST_CODE_POINT = Character.toString(Character.MAX_CODE_POINT);

  /**
   * Returns {@code key} up to and including the first delimiter after the prefix, if it has one.
   */
  public Optional<String> findChildPrefix(String key) {
    if (delimiter == null) {
      return Optional.empty();
    }
    int index = key.indexOf(delimiter, prefix.length());
    return index < 0 ? Optional.empty() : Optional.of(key.substring(0, index + delimiter.length()));
  }

  /** Returns the {@code startAfter} that skips {@code key} and the rest of its child prefix. */
  public String getPositionAfter(String key) {
    return findChildPrefix(key)
        .map(child -> child + LAST_CODE_POINT)
        .filter(position -> !key.startsWith(position))
        .orElse(key);
  }

  public Listing withRange(String newStartAfter, int newLimit) {
    return new Listing(prefix, newStartAfter, newLimit, delimiter);
  }

  public Listing withoutDelimiter() {
    return new Listing(prefix, startAfter, limit, null);
  }
}
