package dev.stagewrite.core.table;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.storage.Payload;
import dev.stagewrite.core.storage.WriteCondition;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The object {@code metadata/version-hint.text} as the version pointer (rules 4 to 6). */
record ObjectPointer(Table table) implements VersionPointer {
  @Override
  public Optional<TableHead> readHead(boolean isWriter) {
    return new HeadReader(table, isWriter).readHead();
  }

  @Override
  public PreparedUpdate prepareCommit(
      @Nullable TableHead base, MetadataEditor editor, long openedAtMillis) {
    PointerUpdate update = table.prepareUpdate(base);
    Location metadataFile = table.getLayout().getMetadataFile(update.pointerValue());
    return new PreparedUpdate(
        update, Map.of(metadataFile, () -> editor.encodeMetadata(metadataFile)));
  }

  @Override
  public boolean applyUpdate(PointerUpdate update) {
    return table
        .getStore()
        .putObject(
            table.getLayout().getPointer(),
            Payload.of(update.pointerValue().getBytes(UTF_8)).withReserveAccess(),
            WriteCondition.ifUnchanged(update.baseEtag()))
        .isPresent();
  }

  @Override
  public boolean canApply(PointerUpdate update, @Nullable TableHead head) {
    if (head == null && update.baseEtag() != null) {
      throw table.describeContradiction(
          "the version pointer is missing, although a committing job read it");
    }
    return head == null || head.pointerEtag().equals(update.baseEtag());
  }

  /** Once this request is answered the pointer has left the base, so no delayed copy applies. */
  @Override
  public void resolveUpdate(PointerUpdate update) {
    applyUpdate(update);
  }
}
