<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.stagewrite</groupId>
    <artifactId>stagewrite-parent</artifactId>
    <version>${revision}</version>
    <relativePath>../../../pom.xml</relativePath>
  </parent>
  <artifactId>stagewrite-trino-peer</artifactId>
  <packaging>pom</packaging>
  <description>Installs Trino for the benchmarks with dependency:unpack. Not part of the normal build.</description>

  <properties>
    <trino.version>476</trino.version>
  </properties>

  <build>
    <plugins>
      <plugin>
        <artifactId>maven-dependency-plugin</artifactId>
        <configuration>
          <artifactItems>
            <artifactItem>
              <groupId>io.trino</groupId>
              <artifactId>trino-server-core</artifactId>
              <version>${trino.version}</version>
              <type>tar.gz</type>
              <includes>*/lib/*</includes>
              <outputDirectory>target/lib</outputDirectory>
              <fileMappers>
                <org.codehaus.plexus.components.io.filemappers.FlattenFileMapper/>
              </fileMappers>
            </artifactItem>
            <artifactItem>
              <groupId>io.trino</groupId>
              <artifactId>trino-iceberg</artifactId>
              <version>${trino.version}</version>
              <type>zip</type>
              <outputDirectory>target/plugin/iceberg</outputDirectory>
              <fileMappers>
                <org.codehaus.plexus.components.io.filemappers.FlattenFileMapper/>
              </fileMappers>
            </artifactItem>
            <artifactItem>
              <groupId>io.trino</groupId>
              <artifactId>trino-jdbc</artifactId>
              <version>${trino.version}</version>
              <outputDirectory>target/jdbc</outputDirectory>
            </artifactItem>
          </artifactItems>
        </configuration>
      </plugin>
    </plugins>
  </build>
</project>
