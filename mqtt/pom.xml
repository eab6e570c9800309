<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0" xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
  xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>

  <parent>
    <groupId>io.onelog</groupId>
    <artifactId>onelog-parent</artifactId>
    <version>0.2.0</version>
  </parent>

  <artifactId>onelog-mqtt</artifactId>
  <description>The MQTT 3.1, 3.1.1 and 5 gateway.</description>

  <dependencies>
    <dependency>
      <groupId>io.onelog</groupId>
      <artifactId>onelog-session</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>io.onelog</groupId>
      <artifactId>onelog-testkit</artifactId>
      <version>${project.version}</version>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>io.onelog</groupId>
      <artifactId>onelog-metadata</artifactId>
      <version>${project.version}</version>
      <type>test-jar</type>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>io.onelog</groupId>
      <artifactId>onelog-replication</artifactId>
      <version>${project.version}</version>
      <type>test-jar</type>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>io.netty</groupId>
      <artifactId>netty-codec-mqtt</artifactId>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>com.code-intelligence</groupId>
      <artifactId>jazzer-junit</artifactId>
      <scope>test</scope>
    </dependency>
  </dependencies>
</project>
