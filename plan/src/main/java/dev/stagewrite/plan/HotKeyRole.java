package dev.stagewrite.plan;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * A stage's part in the second plan of a stage that reads PARTITIONED exchanges. That plan computes
 * the rows of oversized partitions in many batches (journal/hot-keys.md).
 *
 * @param name the same for the stages of one such plan
 * @param groups the PARTITIONED sources, each group with batches of its own; empty if all of them
 *     are read together and completely
 * @param hotParts the oversized ranges of key hashes, ascending and with one {@code partCount};
 *     empty until a stage record has them
 * @param sqlHash of a planned consumer, the hash of the SQL that its variant matches; otherwise 0
 */
public record HotKeyRole(
    String name, Type type, List<SourceGroup> groups, List<ExchangeRange> hotParts, int sqlHash) {

  /** The roles, in the order of their stages. */
  public enum Type {
    /** Has no batches. Its record selects the hot parts of its sources. */
    SELECTOR,
    /** Has batches only if there are hot parts. */
    STEP,
    /** Has no batches. If there are hot parts, the consumer runs its SQL over its sources. */
    VARIANT,
    /** The stage that has the second plan. */
    CONSUMER
  }

  /** The key hashes that a group reads. */
  public enum Selection {
    ALL,
    HOT,
    COLD
  }

  /**
   * Sources whose equal keys meet.
   *
   * @param divisibleViews those of which any one may be divided by its producers, if each batch has
   *     all rows of the others with its keys
   */
  public record SourceGroup(Selection selection, List<String> views, List<String> divisibleViews) {}

  /** Returns a role without groups. */
  public static HotKeyRole of(String name, Type type) {
    return new HotKeyRole(name, type, List.of(), List.of(), 0);
  }

  /** Returns the group of a view. */
  public Optional<SourceGroup> findGroup(String viewName) {
    return groups.stream().filter(group -> group.views().contains(viewName)).findFirst();
  }

  /** Returns the ranges between {@code hotParts}, without producers. */
  public List<ExchangeRange> listColdParts() {
    int partCount = hotParts.isEmpty() ? 1 : hotParts.get(0).partCount();
    List<ExchangeRange> ranges = new ArrayList<>();
    int first = 0;
    for (ExchangeRange hot : hotParts) {
      ranges.add(new ExchangeRange(0, 0, first, hot.firstPart(), partCount, 0));
      first = hot.endPart();
    }
    ranges.add(new ExchangeRange(0, 0, first, partCount, partCount, 0));
    ranges.removeIf(range -> range.firstPart() == range.endPart());
    return ranges;
  }

  /** Returns the ranges of a view that no batch reads, without producers. */
  List<ExchangeRange> listOmittedParts(String viewName) {
    return switch (findGroup(viewName).map(SourceGroup::selection).orElse(Selection.ALL)) {
      case ALL -> List.of();
      case HOT -> listColdParts();
      case COLD -> hotParts;
    };
  }
}
