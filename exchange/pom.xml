<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.stagewrite</groupId>
    <artifactId>stagewrite-parent</artifactId>
    <version>${revision}</version>
  </parent>
  <artifactId>stagewrite-exchange</artifactId>
  <description>Passes rows from one query stage to later ones.</description>

  <dependencies>
    <dependency>
      <groupId>dev.stagewrite</groupId>
      <artifactId>stagewrite-plan</artifactId>
      <version>${project.version}</version>
    </dependency>
  </dependencies>
</project>
