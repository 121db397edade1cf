package dev.stagewrite.core.commit;

import dev.stagewrite.core.table.ManifestDescriptor;
import java.util.List;

/** The finished manifests of one range of batches. Create-only. */
record RangeRecord(List<ManifestDescriptor> manifests, long dataSizeBytes) {}
