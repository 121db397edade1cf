package dev.stagewrite.store.s3;

import io.vertx.core.buffer.Buffer;
import java.io.ByteArrayInputStream;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import javax.xml.stream.XMLInputFactory;
import javax.xml.stream.XMLStreamConstants;
import javax.xml.stream.XMLStreamException;
import javax.xml.stream.XMLStreamReader;

/**
 * A request document of the shape that DeleteObjects and CompleteMultipartUpload share.
 *
 * @param fields the text of the root's other children, by name
 * @param items for each repeated child, the text of its children, by name
 */
record XmlDocument(Map<String, String> fields, List<Map<String, String>> items) {
  /** Parses a document with 1 to {@code maximumItemCount} items. A DTD is an error. */
  static XmlDocument parse(Buffer content, String rootName, String itemName, int maximumItemCount) {
    XMLInputFactory factory = XMLInputFactory.newDefaultFactory();
    factory.setProperty(XMLInputFactory.SUPPORT_DTD, false);
    XmlDocument document = new XmlDocument(new HashMap<>(), new ArrayList<>());
    try {
      XMLStreamReader reader =
          factory.createXMLStreamReader(new ByteArrayInputStream(content.getBytes()));
      reader.nextTag();
      reader.require(XMLStreamConstants.START_ELEMENT, null, rootName);
      while (reader.nextTag() == XMLStreamConstants.START_ELEMENT
          && document.items.size() <= maximumItemCount) {
        if (reader.getLocalName().equals(itemName)) {
          Map<String, String> item = new HashMap<>();
          while (reader.nextTag() == XMLStreamConstants.START_ELEMENT) {
            item.put(reader.getLocalName(), reader.getElementText());
          }
          document.items.add(item);
        } else {
          document.fields.put(reader.getLocalName(), reader.getElementText());
        }
      }
    } catch (XMLStreamException e) {
      throw S3Error.MALFORMED_XML.createException(
          "The body is not a valid " + rootName + " document: " + e.getMessage());
    }
    if (document.items.isEmpty() || document.items.size() > maximumItemCount) {
      throw S3Error.MALFORMED_XML.createException(
          rootName + " must have 1 to " + maximumItemCount + " " + itemName + " elements");
    }
    return document;
  }

  static String getRequiredField(Map<String, String> item, String name) {
    String value = item.getOrDefault(name, "");
    if (value.isEmpty()) {
      throw S3Error.MALFORMED_XML.createException("The element " + name + " is missing or empty");
    }
    return value;
  }
}
