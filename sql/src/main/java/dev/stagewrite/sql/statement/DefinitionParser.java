package dev.stagewrite.sql.statement;

import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.engine.Sql;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** Parses CREATE, DROP, ALTER and COMMENT, each after its first keyword. */
record DefinitionParser(ClauseParser parser) {

  private static final String[] CONSTRAINT_KEYWORDS = {
    "NOT",
    "NULL",
    "DEFAULT",
    "PRIMARY",
    "UNIQUE",
    "CHECK",
    "REFERENCES",
    "FOREIGN",
    "CONSTRAINT",
    "GENERATED",
    "AS",
    "COLLATE",
    "USING"
  };

  Statement parseCreate(TokenReader reader) {
    boolean replaces = reader.skipPhrase("OR REPLACE");
    if (reader.skipPhrase("SCHEMA")) {
      reader.skipPhrase("IF NOT EXISTS");
      return new Statement.CreateNamespace(reader.readQualifiedName());
    }
    Statement.ObjectKind kind = readKind(reader);
    Statement.IfExists ifExists =
        replaces
            ? Statement.IfExists.REPLACE
            : reader.skipPhrase("IF NOT EXISTS")
                ? Statement.IfExists.SKIP
                : Statement.IfExists.FAIL;
    QualifiedName name = reader.readQualifiedName();
    return switch (kind) {
      case TABLE -> parseTable(reader, name, ifExists);
      case VIEW ->
          new Statement.CreateDefinition(
              kind,
              name,
              ifExists,
              readQuery(reader, reader.isAt("(") ? reader.readNameList() : List.of()));
      case MACRO -> new Statement.CreateDefinition(kind, name, ifExists, reader.readText());
    };
  }

  static Statement.ObjectKind readKind(TokenReader reader) {
    for (Statement.ObjectKind kind : Statement.ObjectKind.values()) {
      if (reader.skipPhrase(kind.name())) {
        return kind;
      }
    }
    if (reader.skipPhrase("FUNCTION")) {
      return Statement.ObjectKind.MACRO;
    }
    throw reader.createFailure("TABLE, VIEW or MACRO");
  }

  private static String readQuery(TokenReader reader, List<String> columnNames) {
    reader.requirePhrase("AS");
    String query = reader.readText();
    return columnNames.isEmpty()
        ? query
        : "FROM (%s) AS query(%s)"
            .formatted(
                query,
                columnNames.stream().map(Sql::quoteIdentifier).collect(Collectors.joining(", ")));
  }

  private Statement parseTable(
      TokenReader reader, QualifiedName name, Statement.IfExists ifExists) {
    List<TokenReader> elements =
        reader.isAt("(") ? reader.readParentheses().readElements() : List.of();
    String partitionFields = null;
    String sortTerms = null;
    Map<String, String> properties = new TreeMap<>();
    while (!reader.isAtEnd() && !reader.isAt("AS")) {
      if (partitionFields == null && reader.skipPhrase("PARTITIONED BY")) {
        partitionFields = reader.readParentheses().readTextWithoutComments();
      } else if (sortTerms == null && reader.skipPhrase("SORTED BY")) {
        sortTerms = reader.readParentheses().readTextWithoutComments();
      } else if (reader.skipPhrase("WITH")) {
        properties.putAll(parseProperties(reader));
      } else {
        throw reader.createFailure("PARTITIONED BY, SORTED BY, WITH or AS");
      }
    }
    if (reader.isAtEnd() && !elements.isEmpty()) {
      return new Statement.CreateTable(
          name,
          ifExists,
          elements.stream().map(DefinitionParser::parseColumn).toList(),
          partitionFields,
          sortTerms,
          properties,
          null);
    }
    List<String> columnNames = elements.stream().map(TokenReader::readName).toList();
    elements.forEach(TokenReader::requireEnd);
    return new Statement.CreateTable(
        name,
        ifExists,
        List.of(),
        partitionFields,
        sortTerms,
        properties,
        readQuery(reader, columnNames));
  }

  private static Statement.ColumnDefinition parseColumn(TokenReader reader) {
    if (reader.isAt(CONSTRAINT_KEYWORDS)) {
      throw reader.createFailure(
          "a column, because an Iceberg table enforces no constraint but NOT NULL");
    }
    Statement.ColumnDefinition column =
        new Statement.ColumnDefinition(
            reader.readName(), readType(reader), reader.skipPhrase("NOT NULL"));
    if (!reader.isAtEnd()) {
      throw reader.createFailure(
          "the next column, because a column can have no default, and no constraint but NOT NULL");
    }
    return column;
  }

  private static String readType(TokenReader reader) {
    String type = reader.readUntil(CONSTRAINT_KEYWORDS).readText();
    if (type.isEmpty()) {
      throw reader.createFailure("a type");
    }
    reader.skipPhrase("NULL");
    return type;
  }

  private Map<String, String> parseProperties(TokenReader reader) {
    Map<String, String> properties = new TreeMap<>();
    for (TokenReader property : reader.readParentheses().readElements()) {
      String key = parseKey(property.readUntil("="));
      property.requirePhrase("=");
      properties.put(key, parser.parseConstant(property));
    }
    return properties;
  }

  private String parseKey(TokenReader reader) {
    return reader.hasOnlyName()
        ? String.join(".", reader.readPath())
        : parser.parseConstant(reader);
  }

  Statement parseDrop(TokenReader reader) {
    Statement.ObjectKind kind = readKind(reader);
    boolean ignoresAbsence = reader.skipPhrase("IF EXISTS");
    return new Statement.Drop(kind, reader.readQualifiedName(), ignoresAbsence);
  }

  Statement parseComment(TokenReader reader) {
    boolean isColumn = reader.skipPhrase("ON COLUMN");
    if (!isColumn && !reader.skipPhrase("ON TABLE")) {
      throw reader.createFailure("ON TABLE or ON COLUMN");
    }
    List<Token> names = reader.readNameTokens();
    if (isColumn && names.size() == 1) {
      throw reader.createFailure("TABLE.COLUMN before it");
    }
    reader.requirePhrase("IS");
    String comment = parser.parseConstant(reader);
    return new Statement.AlterTable(
        QualifiedName.of(names.subList(0, names.size() - (isColumn ? 1 : 0))),
        /* ignoresAbsence= */ false,
        isColumn
            ? new Alteration.SetComment(List.of(names.get(names.size() - 1).getName()), comment)
            : new Alteration.SetProperties(Map.of("comment", comment)));
  }

  Statement parseAlter(TokenReader reader) {
    reader.requirePhrase("TABLE");
    boolean ignoresAbsence = reader.skipPhrase("IF EXISTS");
    return new Statement.AlterTable(
        reader.readQualifiedName(),
        ignoresAbsence,
        reader.isAt("SET", "RESET") ? parseTableChange(reader) : parseColumnChange(reader));
  }

  private Alteration parseTableChange(TokenReader reader) {
    if (reader.skipPhrase("SET PARTITIONED BY")) {
      return new Alteration.SetPartitioning(reader.readParentheses().readTextWithoutComments());
    }
    if (reader.skipPhrase("RESET PARTITIONED BY")) {
      return new Alteration.SetPartitioning("");
    }
    if (reader.skipPhrase("SET SORTED BY")) {
      return new Alteration.SetSortOrder(reader.readParentheses().readTextWithoutComments());
    }
    if (reader.skipPhrase("RESET SORTED BY")) {
      return new Alteration.SetSortOrder("");
    }
    if (reader.skipPhrase("SET")) {
      return new Alteration.SetProperties(parseProperties(reader));
    }
    reader.requirePhrase("RESET");
    Map<String, String> changes = new TreeMap<>();
    reader.readParentheses().readElements().forEach(key -> changes.put(parseKey(key), ""));
    return new Alteration.SetProperties(changes);
  }

  private static Alteration parseColumnChange(TokenReader reader) {
    if (reader.skipPhrase("RENAME TO")) {
      throw StagewriteException.ofInvalidInput(
          "A table cannot be renamed, because its name is its location. Use CREATE TABLE AS or stagewrite copy, and then DROP TABLE");
    }
    if (skipVerb(reader, "ADD")) {
      boolean ignoresPresence = reader.skipPhrase("IF NOT EXISTS");
      Alteration alteration =
          new Alteration.AddColumn(reader.readPath(), readType(reader), ignoresPresence);
      if (!reader.isAtEnd()) {
        throw reader.createFailure(
            "nothing more, because an added column is NULL in the present rows");
      }
      return alteration;
    }
    if (skipVerb(reader, "DROP")) {
      boolean ignoresAbsence = reader.skipPhrase("IF EXISTS");
      return new Alteration.DropColumn(reader.readPath(), ignoresAbsence);
    }
    if (skipVerb(reader, "RENAME")) {
      List<String> path = reader.readPath();
      reader.requirePhrase("TO");
      return new Alteration.RenameColumn(path, reader.readName());
    }
    if (!skipVerb(reader, "ALTER")) {
      throw reader.createFailure("ADD, DROP, RENAME, ALTER, SET or RESET");
    }
    List<String> path = reader.readPath();
    if (reader.skipPhrase("DROP NOT NULL")) {
      return new Alteration.AllowNulls(path);
    }
    if (!reader.skipPhrase("TYPE") && !reader.skipPhrase("SET DATA TYPE")) {
      throw reader.createFailure("TYPE or DROP NOT NULL");
    }
    return new Alteration.WidenColumn(path, readType(reader));
  }

  private static boolean skipVerb(TokenReader reader, String verb) {
    return reader.skipPhrase(verb + " COLUMN") || reader.skipPhrase(verb);
  }
}
