package dev.stagewrite.core.maintenance;

import dev.stagewrite.core.storage.ListPage;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.storage.ObjectInfo;
import dev.stagewrite.core.storage.ObjectStore;
import dev.stagewrite.core.table.Table;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Lists the objects below a prefix of a table, without delimiters. Thread-safe. */
final class PrefixLister {
  private static final Pattern HASH_PREFIX_PATTERN = Pattern.compile("(.*/)?([0-9a-f]{2})/[^/]+");
  private static final int HASH_PREFIX_COUNT = 256;

  private final Table table;
  private final ObjectStore store;

  PrefixLister(Table table) {
    this.table = table;
    this.store = table.getStore();
  }

  /** Waits until listings reflect every earlier write. */
  void awaitFreshListings() {
    Duration staleness = store.getListingStaleness(table.getLayout().root());
    if (!staleness.isZero()) {
      table.getEnvironment().sleeper().sleep(staleness);
    }
  }

  /**
   * Passes each page to {@code consumer}, concurrently. Once a page ends inside a hash prefix, the
   * remaining hash prefixes of that parent are listed in parallel.
   */
  void forEachPage(Location prefix, Consumer<List<ObjectInfo>> consumer) {
    Location cursor = prefix;
    int objectCount = 0;
    ListPage page = store.listPage(prefix, ObjectStore.Depth.DESCENDANTS, null);
    while (true) {
      List<ObjectInfo> objects = selectObjectsAfter(page, cursor);
      consumer.accept(objects);
      if (page.nextToken() == null) {
        return;
      }
      objectCount += objects.size();
      Location lastKey = objects.isEmpty() ? prefix : objects.get(objects.size() - 1).location();
      Matcher matcher = HASH_PREFIX_PATTERN.matcher(prefix.relativize(lastKey).orElse(""));
      if (objectCount >= HASH_PREFIX_COUNT && matcher.matches()) {
        String parent = Objects.requireNonNullElse(matcher.group(1), "");
        int firstHash = HexFormat.fromHexDigits(matcher.group(2));
        table
            .getEnvironment()
            .parallelism()
            .forEachIndex(
                HASH_PREFIX_COUNT - firstHash,
                offset ->
                    store.forEachPage(
                        prefix.resolve(
                            parent + HexFormat.of().toHexDigits((byte) (firstHash + offset))),
                        ObjectStore.Depth.DESCENDANTS,
                        hashPage -> consumer.accept(selectObjectsAfter(hashPage, lastKey))));
        // '0' follows '/', so this is after every key of the last hash prefix.
        cursor = prefix.resolve(parent + "ff0");
        objectCount = 0;
        page = store.listPageAfter(prefix, cursor);
      } else {
        page = store.listPage(prefix, ObjectStore.Depth.DESCENDANTS, page.nextToken());
      }
    }
  }

  /** Returns the sorted paths of the objects below {@code prefix}, relative to it. */
  Set<String> listNames(Location prefix) {
    Set<String> names = new TreeSet<>();
    store.forEachPage(
        prefix,
        ObjectStore.Depth.DESCENDANTS,
        page ->
            page.objects()
                .forEach(object -> prefix.relativize(object.location()).ifPresent(names::add)));
    return names;
  }

  private static List<ObjectInfo> selectObjectsAfter(ListPage page, Location key) {
    return page.objects().stream().filter(object -> object.location().compareTo(key) > 0).toList();
  }
}
