package dev.stagewrite.spark.parquet;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import org.apache.parquet.bytes.BytesInput;
import org.apache.parquet.compression.CompressionCodecFactory.BytesInputCompressor;
import org.apache.parquet.hadoop.metadata.CompressionCodecName;

/**
 * Compresses the pages of one file with one zstd context. Parquet's own codec creates a context and
 * a stream for each page, and the stream's finalizer retains a 1 MB buffer for each file.
 */
final class PageCompressor implements BytesInputCompressor {
  private static final int ZSTD_LEVEL = 1;
  private final ZstdCompressCtx context = new ZstdCompressCtx().setLevel(ZSTD_LEVEL);
  private final PageBuffer page = new PageBuffer();
  private byte[] compressedPage = new byte[0];

  private static final class PageBuffer extends ByteArrayOutputStream {
    byte[] getArray() {
      return buf;
    }
  }

  /** The result is valid until the next call. */
  @Override
  public BytesInput compress(BytesInput bytes) throws IOException {
    page.reset();
    bytes.writeAllTo(page);
    int maximumBytes = Math.toIntExact(Zstd.compressBound(page.size()));
    if (compressedPage.length < maximumBytes) {
      compressedPage = new byte[maximumBytes];
    }
    int sizeBytes =
        context.compressByteArray(compressedPage, 0, maximumBytes, page.getArray(), 0, page.size());
    return BytesInput.from(compressedPage, 0, sizeBytes);
  }

  @Override
  public CompressionCodecName getCodecName() {
    return CompressionCodecName.ZSTD;
  }

  @Override
  public void release() {
    context.close();
  }
}
