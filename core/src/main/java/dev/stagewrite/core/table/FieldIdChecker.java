package dev.stagewrite.core.table;

import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.storage.ObjectStore;
import dev.stagewrite.core.storage.StoredObject;
import java.util.Map;
import org.apache.iceberg.Schema;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableMetadataParser;
import org.apache.iceberg.inmemory.InMemoryInputFile;
import org.apache.iceberg.types.TypeUtil;

/** Refuses a catalog that returns other field ids than the table's files have (rule 19). */
public final class FieldIdChecker {
  private FieldIdChecker() {}

  /**
   * Compares the schemas in a catalog's response with those in the metadata file that it names. The
   * REST specification does not require that file, so a missing one passes.
   */
  public static void checkFieldIds(ObjectStore store, Location table, TableMetadata returned) {
    String file = returned.metadataFileLocation();
    StoredObject object = file == null ? null : store.getObject(Location.parse(file)).orElse(null);
    if (object == null) {
      return;
    }
    TableMetadata stored = TableMetadataParser.read(new InMemoryInputFile(file, object.content()));
    for (Schema schema : returned.schemas()) {
      Schema storedSchema =
          schema.schemaId() == returned.currentSchemaId()
              ? stored.schema()
              : stored.schemasById().getOrDefault(schema.schemaId(), schema);
      Map<Integer, String> storedNames = TypeUtil.indexNameById(storedSchema.asStruct());
      TypeUtil.indexNameById(schema.asStruct())
          .forEach(
              (fieldId, name) -> {
                if (!name.equalsIgnoreCase(storedNames.get(fieldId))) {
                  throw StagewriteException.of(
                      ErrorCode.CORRUPT_DATA,
                      "The catalog returns field '%s' of table %s with fieldId=%d, but the table's metadata file %s does not give it that id. Its values would be lost or misread, so the table is refused",
                      name,
                      table,
                      fieldId,
                      file);
                }
              });
    }
  }
}
