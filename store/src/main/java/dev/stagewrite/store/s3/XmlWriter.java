package dev.stagewrite.store.s3;

import io.vertx.core.buffer.Buffer;
import java.io.StringWriter;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.Locale;
import javax.xml.stream.XMLOutputFactory;
import javax.xml.stream.XMLStreamException;
import javax.xml.stream.XMLStreamWriter;

/** Builds one XML response. */
final class XmlWriter {
  private static final DateTimeFormatter TIMESTAMP =
      DateTimeFormatter.ofPattern("uuuu-MM-dd'T'HH:mm:ss.SSS'Z'", Locale.ROOT)
          .withZone(ZoneOffset.UTC);
  private final StringWriter output = new StringWriter();
  private final XMLStreamWriter writer;

  private interface Step {
    void run() throws XMLStreamException;
  }

  XmlWriter(String rootName) {
    try {
      writer = XMLOutputFactory.newDefaultFactory().createXMLStreamWriter(output);
      writer.writeStartDocument("UTF-8", "1.0");
      writer.writeStartElement(rootName);
      // As on S3, an error has no namespace; boto3 would not recognize it with one.
      if (!rootName.equals("Error")) {
        writer.writeDefaultNamespace("http://s3.amazonaws.com/doc/2006-03-01/");
      }
    } catch (XMLStreamException e) {
      throw new IllegalStateException(e);
    }
  }

  XmlWriter startElement(String name) {
    return runStep(() -> writer.writeStartElement(name));
  }

  XmlWriter endElement() {
    return runStep(writer::writeEndElement);
  }

  XmlWriter addElement(String name, Object value) {
    String text = value.toString();
    return startElement(name)
        .runStep(
            () -> {
              int start = 0;
              for (int index = 0; index < text.length(); index++) {
                // A parser would turn a literal carriage return into a line feed.
                if (text.charAt(index) < ' ') {
                  writer.writeCharacters(text.substring(start, index));
                  writer.writeEntityRef("#" + (int) text.charAt(index));
                  start = index + 1;
                }
              }
              writer.writeCharacters(text.substring(start));
            })
        .endElement();
  }

  /** Adds an element unless {@code text} is empty. */
  XmlWriter addOptionalElement(String name, String text) {
    return text.isEmpty() ? this : addElement(name, text);
  }

  XmlWriter addTimestamp(String name, long epochMillis) {
    return addElement(name, TIMESTAMP.format(Instant.ofEpochMilli(epochMillis)));
  }

  Buffer finishDocument() {
    runStep(writer::writeEndDocument).runStep(writer::flush);
    return Buffer.buffer(output.toString());
  }

  private XmlWriter runStep(Step step) {
    try {
      step.run();
      return this;
    } catch (XMLStreamException e) {
      throw new IllegalStateException(e);
    }
  }
}
