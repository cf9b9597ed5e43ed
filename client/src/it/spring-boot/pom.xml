<?xml version="1.0" encoding="UTF-8"?>
<!-- An application as a user writes one. tools/test-spring-boot builds it against the packaged client. -->
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>org.springframework.boot</groupId>
    <artifactId>spring-boot-starter-parent</artifactId>
    <version>3.5.16</version>
    <relativePath/>
  </parent>
  <groupId>example</groupId>
  <artifactId>counters</artifactId>
  <version>1</version>

  <properties>
    <java.version>21</java.version>
  </properties>

  <repositories>
    <repository>
      <id>stillframe</id>
      <url>${stillframe.repository}</url>
    </repository>
  </repositories>

  <dependencies>
    <!-- This serves HTTP on Boot's own Netty and Jackson. -->
    <dependency>
      <groupId>org.springframework.boot</groupId>
      <artifactId>spring-boot-starter-webflux</artifactId>
    </dependency>
    <dependency>
      <groupId>io.stillframe</groupId>
      <artifactId>stillframe-client</artifactId>
      <version>${stillframe.version}</version>
    </dependency>
  </dependencies>

  <build>
    <plugins>
      <plugin>
        <artifactId>maven-compiler-plugin</artifactId>
        <configuration>
          <failOnWarning>true</failOnWarning>
          <compilerArgs>
            <arg>-Xlint:all,-classfile</arg>
          </compilerArgs>
        </configuration>
      </plugin>
      <plugin>
        <groupId>org.springframework.boot</groupId>
        <artifactId>spring-boot-maven-plugin</artifactId>
      </plugin>
    </plugins>
  </build>
</project>
