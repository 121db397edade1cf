package dev.stagewrite.store.s3;

import io.vertx.core.buffer.Buffer;

/** The status and body of a successful request whose headers are already set. */
record Response(int status, Buffer body) {
  static Response ofStatus(int status) {
    return new Response(status, Buffer.buffer(0));
  }

  static Response of(XmlWriter document) {
    return new Response(200, document.finishDocument());
  }
}
