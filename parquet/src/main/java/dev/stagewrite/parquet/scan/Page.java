package dev.stagewrite.parquet.scan;

import dev.stagewrite.core.storage.Location;
import org.apache.parquet.format.CompressionCodec;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.PageHeader;
import org.apache.parquet.format.PageType;
import org.jspecify.annotations.Nullable;

/**
 * A data or dictionary page of a local file.
 *
 * @param source the object that it was copied from
 * @param firstRow counted from the start of the local file
 * @param dictionary the dictionary page of its chunk
 */
record Page(
    Location source,
    PageHeader header,
    long bodyOffset,
    CompressionCodec codec,
    long firstRow,
    @Nullable Page dictionary) {
  boolean isVersion2() {
    return header.getType() == PageType.DATA_PAGE_V2;
  }

  int getRowCount() {
    return isVersion2()
        ? header.getData_page_header_v2().getNum_values()
        : header.getData_page_header().getNum_values();
  }

  long getEndRow() {
    return firstRow + getRowCount();
  }

  Encoding getEncoding() {
    return isVersion2()
        ? header.getData_page_header_v2().getEncoding()
        : header.getData_page_header().getEncoding();
  }

  boolean isDictionaryEncoded() {
    return getEncoding() == Encoding.RLE_DICTIONARY || getEncoding() == Encoding.PLAIN_DICTIONARY;
  }
}
