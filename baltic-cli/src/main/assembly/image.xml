<?xml version="1.0" encoding="UTF-8"?>
<!-- Adds the launcher and the JVM options to target/baltic, which already holds lib/baltic.jar. -->
<assembly xmlns="http://maven.apache.org/ASSEMBLY/2.2.0">
  <id>image</id>
  <formats>
    <format>dir</format>
  </formats>
  <includeBaseDirectory>false</includeBaseDirectory>
  <files>
    <file>
      <source>../baltic-testbed/src/main/resources/io/balticrelay/testbed/jvm/node-jvm.options</source>
      <outputDirectory>lib</outputDirectory>
    </file>
    <file>
      <source>src/main/release/testbed-jvm.options</source>
      <outputDirectory>lib</outputDirectory>
    </file>
    <file>
      <source>../baltic</source>
      <outputDirectory>bin</outputDirectory>
      <fileMode>0755</fileMode>
    </file>
    <file>
      <source>src/main/release/baltic.cmd</source>
      <outputDirectory>bin</outputDirectory>
    </file>
  </files>
</assembly>
