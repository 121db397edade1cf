package dev.stagewrite.store.chunk;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import io.vertx.core.Vertx;
import io.vertx.core.http.HttpServerOptions;
import io.vertx.core.http.HttpServerRequest;
import io.vertx.core.internal.buffer.BufferInternal;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.Socket;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Random sequences of requests on one connection, to a server that answers with a checksum. */
class ChunkReceiverTest {
  private static final int REQUEST_COUNT = 30;
  private static final String RESULT_HEADER = "x-result";

  private final Vertx vertx = EventLoops.createVertx(1);
  private final AtomicInteger receivedChunkCount = new AtomicInteger();

  private final Queue<Integer> chunkOffsets = new ConcurrentLinkedQueue<>();

  private enum Mode {
    READ,
    READ_AFTER_DELAY,
    DISCARD_AFTER_DELAY
  }

  @AfterEach
  void stopServer() {
    vertx.close().await();
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void deliversEachBodyUnchanged(long seed) throws IOException {
    int port =
        vertx
            .createHttpServer(new HttpServerOptions().setHttp2ClearTextEnabled(false))
            .connectionHandler(ChunkReceiver::addTo)
            .requestHandler(this::serveRequest)
            .listen(0, InetAddress.getLoopbackAddress().getHostAddress())
            .await()
            .actualPort();
    Random random = new Random(seed);
    Queue<String> expectedResults = new ArrayDeque<>();
    try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), port)) {
      socket.setSoTimeout(60_000);
      BufferedReader responses =
          new BufferedReader(new InputStreamReader(socket.getInputStream(), US_ASCII));
      for (int index = 1; index <= REQUEST_COUNT; index++) {
        expectedResults.add(sendRequest(socket.getOutputStream(), random));
        boolean isNextPipelined = index < REQUEST_COUNT && random.nextBoolean();
        while (!isNextPipelined && !expectedResults.isEmpty()) {
          assertThat(responses.lines().filter(line -> line.startsWith(RESULT_HEADER)).findFirst())
              .hasValue(RESULT_HEADER + ": " + expectedResults.remove());
        }
      }
    }
    assertThat(receivedChunkCount).hasPositiveValue();
    assertThat(chunkOffsets).allMatch(offset -> offset % ChunkPool.ALIGNMENT_BYTES == 0);
  }

  /** Returns the expected result. */
  private static String sendRequest(OutputStream output, Random random) throws IOException {
    Mode mode = Mode.values()[random.nextInt(Mode.values().length)];
    int extraBytes = random.nextBoolean() ? random.nextInt(-1, 2) : random.nextInt(300_000);
    byte[] body =
        new byte[Math.max(1, random.nextInt(3) * ChunkPool.LARGE_CHUNK_BYTES + extraBytes)];
    random.nextBytes(body);
    boolean hasLength = random.nextInt(4) > 0;
    String framing =
        hasLength
            ? "Content-Length: " + body.length + "\r\n"
            : "Transfer-Encoding: chunked\r\n\r\n" + Integer.toHexString(body.length);
    output.write(
        ("PUT /" + mode + " HTTP/1.1\r\nHost: test\r\n" + framing + "\r\n").getBytes(US_ASCII));
    output.write(body);
    output.write((hasLength ? "" : "\r\n0\r\n\r\n").getBytes(US_ASCII));
    CRC32C checksum = new CRC32C();
    checksum.update(body);
    return mode == Mode.DISCARD_AFTER_DELAY ? "discarded" : Long.toString(checksum.getValue());
  }

  private void serveRequest(HttpServerRequest request) {
    switch (Mode.valueOf(request.path().substring(1))) {
      case READ -> sendChecksum(request);
      case READ_AFTER_DELAY -> {
        request.pause();
        vertx.setTimer(1, unused -> sendChecksum(request));
      }
      case DISCARD_AFTER_DELAY -> {
        ChunkReceiver.enableChunks(request);
        request.handler(
            data -> {
              ChunkReceiver.pauseRequest(request);
              vertx.setTimer(
                  1,
                  unused -> {
                    request.response().putHeader(RESULT_HEADER, "discarded").end();
                    ChunkReceiver.discardBody(request);
                  });
            });
      }
    }
  }

  private void sendChecksum(HttpServerRequest request) {
    CRC32C checksum = new CRC32C();
    AtomicInteger offset = new AtomicInteger();
    ChunkWriter writer =
        new ChunkWriter(
            chunk -> {
              chunkOffsets.add(offset.getAndAdd(chunk.remaining()));
              checksum.update(chunk);
              ChunkReceiver.pauseRequest(request);
              return vertx.timer(1).onComplete(unused -> ChunkReceiver.resumeRequest(request));
            });
    ChunkReceiver.enableChunks(request);
    request
        .handler(
            data -> {
              if (((BufferInternal) data).unwrap() instanceof ReceivedChunk) {
                receivedChunkCount.incrementAndGet();
              }
              writer.writeData(data);
            })
        .endHandler(
            unused -> {
              writer.flushChunk();
              request.response().putHeader(RESULT_HEADER, Long.toString(checksum.getValue())).end();
            })
        .resume();
  }
}
