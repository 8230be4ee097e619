<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0" xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
  xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 http://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.balticrelay</groupId>
    <artifactId>baltic-parent</artifactId>
    <version>0.2.1-SNAPSHOT</version>
  </parent>
  <artifactId>baltic-node</artifactId>
  <description>The library that applications embed.</description>

  <dependencies>
    <dependency>
      <groupId>io.balticrelay</groupId>
      <artifactId>baltic-protocol</artifactId>
    </dependency>
    <dependency>
      <groupId>io.balticrelay</groupId>
      <artifactId>baltic-store</artifactId>
    </dependency>
    <dependency>
      <groupId>io.balticrelay</groupId>
      <artifactId>baltic-transport</artifactId>
    </dependency>
    <dependency>
      <groupId>org.conscrypt</groupId>
      <artifactId>conscrypt-openjdk-uber</artifactId>
    </dependency>
    <dependency>
      <groupId>com.github.luben</groupId>
      <artifactId>zstd-jni</artifactId>
    </dependency>
    <dependency>
      <groupId>org.bouncycastle</groupId>
      <artifactId>bcprov-jdk18on</artifactId>
    </dependency>
  </dependencies>

  <profiles>
    <!-- This module runs on phones, so it may use only the API of Android 10. -->
    <profile>
      <id>analysis</id>
      <activation>
        <property>
          <name>!quick</name>
        </property>
      </activation>
      <build>
        <plugins>
          <plugin>
            <groupId>org.codehaus.mojo</groupId>
            <artifactId>animal-sniffer-maven-plugin</artifactId>
          </plugin>
          <plugin>
            <artifactId>maven-javadoc-plugin</artifactId>
            <configuration>
              <excludePackageNames>io.balticrelay.node.internal:io.balticrelay.node.internal.*</excludePackageNames>
              <quiet>true</quiet>
            </configuration>
            <executions>
              <execution>
                <goals>
                  <goal>jar</goal>
                </goals>
              </execution>
            </executions>
          </plugin>
        </plugins>
      </build>
    </profile>
  </profiles>
</project>
