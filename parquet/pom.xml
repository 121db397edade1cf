<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.stagewrite</groupId>
    <artifactId>stagewrite-parent</artifactId>
    <version>${revision}</version>
  </parent>
  <artifactId>stagewrite-parquet</artifactId>
  <description>Reads Parquet footers and pages, and encodes results as Parquet.</description>

  <dependencies>
    <dependency>
      <groupId>dev.stagewrite</groupId>
      <artifactId>stagewrite-engine</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>org.apache.parquet</groupId>
      <artifactId>parquet-format-structures</artifactId>
      <version>${parquet.version}</version>
    </dependency>
    <dependency>
      <groupId>org.apache.arrow</groupId>
      <artifactId>arrow-format</artifactId>
      <version>${arrow.version}</version>
    </dependency>
    <dependency>
      <groupId>com.github.luben</groupId>
      <artifactId>zstd-jni</artifactId>
      <version>1.5.7-9</version>
    </dependency>
  </dependencies>
</project>
