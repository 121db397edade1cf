package dev.stagewrite.store.chunk;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.RecvByteBufAllocator.DelegatingHandle;
import io.netty.channel.RecvByteBufAllocator.ExtendedHandle;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.handler.codec.http.DefaultHttpContent;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpRequestDecoder;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.util.AttributeKey;
import io.netty.util.UncheckedBooleanSupplier;
import io.vertx.core.http.HttpConnection;
import io.vertx.core.http.HttpServerRequest;
import io.vertx.core.net.impl.ConnectionBase;
import java.nio.ByteBuffer;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Collects the large request bodies of one connection into chunks before Vert.x sees them. Vert.x
 * would copy the result of each socket read into a new heap array (journal/store-uploads.md).
 * Confined to the connection's event loop.
 */
public final class ChunkReceiver extends ChannelInboundHandlerAdapter {
  private static final AttributeKey<ChunkReceiver> KEY =
      AttributeKey.valueOf(ChunkReceiver.class.getName());

  private final ReceiveWatermark watermark = new ReceiveWatermark();
  private @Nullable ByteBuffer chunk;

  /** The view of {@link #chunk} into which the socket is being read. */
  private @Nullable ByteBuf readBuffer;

  private long bodyOffset;

  /** The length of the current body, or 0 if its head states none. */
  private long contentLength;

  private boolean isEnabled;
  private long readAtNanos = System.nanoTime();

  private ChunkReceiver() {}

  /** Adds a receiver to a new server connection. */
  public static void addTo(HttpConnection connection) {
    Channel channel = getChannel(connection);
    ChunkReceiver receiver = new ChunkReceiver();
    channel.attr(KEY).set(receiver);
    channel
        .pipeline()
        .addAfter(channel.pipeline().context(HttpRequestDecoder.class).name(), null, receiver);
    if (!connection.isSsl()) {
      channel.config().setRecvByteBufAllocator(() -> receiver.new ReadHandle());
    }
  }

  /** Reads the socket straight into the chunk while all of its next bytes are part of a body. */
  @SuppressWarnings("deprecation") // The supertype returns the deprecated Handle.
  private final class ReadHandle extends DelegatingHandle implements ExtendedHandle {
    ReadHandle() {
      super(new AdaptiveRecvByteBufAllocator(1024, 4096, ChunkPool.SMALL_CHUNK_BYTES).newHandle());
    }

    @Override
    public ByteBuf allocate(ByteBufAllocator allocator) {
      if (!isEnabled || bodyOffset >= contentLength) {
        return super.allocate(allocator);
      }
      ByteBuffer target = getChunk();
      int length = (int) Math.min(target.remaining(), contentLength - bodyOffset);
      readBuffer = Unpooled.wrappedBuffer(target.slice(target.position(), length)).clear();
      return readBuffer;
    }

    @Override
    public boolean continueReading(UncheckedBooleanSupplier mayHaveMoreData) {
      return ((ExtendedHandle) delegate()).continueReading(mayHaveMoreData);
    }
  }

  /**
   * Delivers the rest of the body of {@code request} in chunks, which the caller passes to a {@link
   * ChunkWriter}.
   */
  public static void enableChunks(HttpServerRequest request) {
    getChannel(request.connection()).attr(KEY).get().isEnabled = true;
  }

  /** Resumes {@code request} and drops the rest of its body. */
  public static void discardBody(HttpServerRequest request) {
    if (!request.isEnded()) {
      getChannel(request.connection()).attr(KEY).get().isEnabled = false;
      resumeRequest(request.handler(null));
    }
  }

  /** Also stops reading the socket, because Vert.x would queue 16 more chunks. */
  public static void pauseRequest(HttpServerRequest request) {
    getChannel(request.connection()).config().setAutoRead(false);
    request.pause();
  }

  /** Reverts {@link #pauseRequest}. */
  public static void resumeRequest(HttpServerRequest request) {
    getChannel(request.connection()).config().setAutoRead(true);
    request.resume();
  }

  /** Returns the time since the connection of {@code request} last received a byte. */
  public static long getIdleMillis(HttpServerRequest request) {
    Channel channel = getChannel(request.connection());
    long idleMillis =
        TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - channel.attr(KEY).get().readAtNanos);
    // Only the kernel knows of the bytes below the receive watermark.
    return channel instanceof EpollSocketChannel socket && socket.isActive()
        ? Math.min(idleMillis, socket.tcpInfo().lastDataRecv())
        : idleMillis;
  }

  private static Channel getChannel(HttpConnection connection) {
    return ((ConnectionBase) connection).channel();
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    if (message instanceof HttpRequest head) {
      isEnabled = false;
      bodyOffset = 0;
      contentLength =
          head.decoderResult().isSuccess() && !HttpUtil.isTransferEncodingChunked(head)
              ? HttpUtil.getContentLength(head, 0L)
              : 0;
    }
    if (!(message instanceof HttpContent content)) {
      context.fireChannelRead(message);
    } else if (isEnabled && content.decoderResult().isSuccess()) {
      try {
        collectBytes(context, content.content());
      } finally {
        content.release();
      }
      if (content instanceof LastHttpContent) {
        isEnabled = false;
        flushChunk(context);
        context.fireChannelRead(LastHttpContent.EMPTY_LAST_CONTENT);
      }
    } else {
      bodyOffset += content.content().readableBytes();
      flushChunk(context);
      context.fireChannelRead(message);
    }
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    readAtNanos = System.nanoTime();
    watermark.updateWatermark(context.channel(), isEnabled ? contentLength - bodyOffset : 0);
    context.fireChannelReadComplete();
  }

  @SuppressWarnings("ReferenceEquality") // Only the same buffer has the same memory.
  private void collectBytes(ChannelHandlerContext context, ByteBuf source) {
    while (source.isReadable()) {
      ByteBuffer target = getChunk();
      int length = Math.min(target.remaining(), source.readableBytes());
      if (readBuffer != null && source.unwrap() == readBuffer) {
        source.skipBytes(length);
      } else {
        source.readBytes(target.slice(target.position(), length));
      }
      target.position(target.position() + length);
      bodyOffset += length;
      if (!target.hasRemaining()) {
        flushChunk(context);
      }
    }
  }

  private ByteBuffer getChunk() {
    if (chunk == null) {
      chunk = ChunkPool.takeChunk(contentLength - bodyOffset);
      // It ends at an aligned offset of the body, even if the body began as heap buffers.
      chunk.limit(chunk.capacity() - (int) (bodyOffset % ChunkPool.ALIGNMENT_BYTES));
    }
    return chunk;
  }

  private void flushChunk(ChannelHandlerContext context) {
    ByteBuffer full = chunk;
    if (full == null) {
      return;
    }
    chunk = null;
    readBuffer = null;
    if (full.position() == 0) {
      ChunkPool.releaseChunk(full);
    } else {
      context.fireChannelRead(new DefaultHttpContent(new ReceivedChunk(full)));
    }
  }
}
