<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.stagewrite</groupId>
    <artifactId>stagewrite-parent</artifactId>
    <version>${revision}</version>
  </parent>
  <artifactId>stagewrite-sql</artifactId>
  <description>Parses, binds and rewrites SQL, as typed expressions and operators.</description>

  <dependencies>
    <dependency>
      <groupId>dev.stagewrite</groupId>
      <artifactId>stagewrite-engine</artifactId>
      <version>${project.version}</version>
    </dependency>
  </dependencies>
</project>
