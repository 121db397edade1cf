package dev.stagewrite.core.storage;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.StringWriter;
import java.net.URLDecoder;
import java.util.List;
import java.util.Map;
import javax.xml.stream.XMLOutputFactory;
import javax.xml.stream.XMLStreamException;
import javax.xml.stream.XMLStreamWriter;
import software.amazon.awssdk.core.exception.SdkClientException;
import software.amazon.awssdk.protocols.query.unmarshall.XmlDomParser;
import software.amazon.awssdk.protocols.query.unmarshall.XmlElement;

/** The XML documents of S3 requests and responses. */
final class S3Xml {
  /** The fields of an error response; both are empty if it has no such document. */
  record ErrorDocument(String code, String message) {}

  private S3Xml() {}

  /** Returns whether an XML document can carry {@code key}. */
  static boolean canEncode(String key) {
    return key.chars().allMatch(character -> character >= ' ' && character < 0xfffe);
  }

  /** Parses a successful response. */
  static XmlElement parseResult(InputStream body, String rootName) throws IOException {
    try {
      XmlElement root = XmlDomParser.parse(new ByteArrayInputStream(body.readAllBytes()));

      if (!rootName.equals(root.elementName())) {
        throw new IOException("Expected " + rootName + ", but got " + root.elementName());
      }
      return root;
    } catch (SdkClientException e) {
      throw new IOException("The response is not valid XML", e);
    }
  }

  static ErrorDocument parseError(byte[] body) {
    try {
      XmlElement root =
          body.length == 0
              ? XmlElement.empty()
              : XmlDomParser.parse(new ByteArrayInputStream(body));
      return toError(root);
    } catch (SdkClientException e) {
      return new ErrorDocument("", "");
    }
  }

  private static ErrorDocument toError(XmlElement root) {
    return new ErrorDocument(getText(root, "Code"), getText(root, "Message"));
  }

  /** Returns the text of a child element, or the empty string. */
  static String getText(XmlElement parent, String name) {
    return parent.getOptionalElementByName(name).map(XmlElement::textContent).orElse("");
  }

  /**
   * Returns the key in a child element of a listing. A store may ignore {@code encoding-type=url}.
   */
  static String getKey(XmlElement listing, XmlElement parent, String name) {
    return getText(listing, "EncodingType").equals("url")
        ? URLDecoder.decode(getText(parent, name), UTF_8)
        : getText(parent, name);
  }

  /** Returns a document with one {@code itemName} element for each map of element names to text. */
  static Payload formatDocument(String rootName, String itemName, List<Map<String, String>> items) {
    StringWriter output = new StringWriter();
    try {
      XMLStreamWriter writer = XMLOutputFactory.newDefaultFactory().createXMLStreamWriter(output);
      writer.writeStartElement(rootName);
      writer.writeDefaultNamespace("http://s3.amazonaws.com/doc/2006-03-01/");
      for (Map<String, String> item : items) {
        writer.writeStartElement(itemName);
        for (Map.Entry<String, String> field : item.entrySet()) {
          writer.writeStartElement(field.getKey());
          writer.writeCharacters(field.getValue());
          writer.writeEndElement();
        }
        writer.writeEndElement();
      }
      writer.writeEndDocument();
      writer.flush();
    } catch (XMLStreamException e) {
      throw new IllegalStateException(e);
    }
    return Payload.of(output.toString().getBytes(UTF_8));
  }
}
