package dev.stagewrite.sql.statement;

import java.util.ArrayList;
import java.util.List;

/**
 * Names that dots join.
 *
 * @param startIndex the index of its first token
 */
record DottedName(int startIndex, List<Token> names) {

  /** Returns the longest such sequences of {@code tokens}, in order. */
  static List<DottedName> listNames(List<Token> tokens) {
    List<DottedName> result = new ArrayList<>();
    int index = 0;
    while (index < tokens.size()) {
      int startIndex = index;
      if (tokens.get(index++).isName()) {
        List<Token> names = new ArrayList<>(List.of(tokens.get(startIndex)));
        while (index + 1 < tokens.size()
            && tokens.get(index).matches(".")
            && tokens.get(index + 1).isName()) {
          names.add(tokens.get(index + 1));
          index += 2;
        }
        result.add(new DottedName(startIndex, names));
      }
    }
    return result;
  }

  /** Returns the names as the syntax tree has them. */
  List<String> getPath() {
    return names.stream().map(Token::getName).toList();
  }

  Token getFirst() {
    return names.get(0);
  }

  Token getLast() {
    return names.get(names.size() - 1);
  }

  /** Returns the index of the token after it. */
  int getEndIndex() {
    return startIndex + 2 * names.size() - 1;
  }
}
