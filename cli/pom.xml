<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0"
         xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
         xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>

  <parent>
    <groupId>io.tidemark</groupId>
    <artifactId>tidemark-parent</artifactId>
    <version>0.5.0</version>
  </parent>

  <artifactId>tidemark-cli</artifactId>
  <description>The tidemark command</description>

  <properties>
    <skipArchive>${quick}</skipArchive>
  </properties>

  <dependencies>
    <dependency>
      <groupId>io.tidemark</groupId>
      <artifactId>tidemark-admin</artifactId>
    </dependency>
    <dependency>
      <groupId>io.tidemark</groupId>
      <artifactId>tidemark-ledger</artifactId>
    </dependency>
    <!-- Shipped for demo, bench and drill. The command is compiled without it, and runs without it. -->
    <dependency>
      <groupId>io.tidemark</groupId>
      <artifactId>tidemark-lab</artifactId>
      <scope>runtime</scope>
    </dependency>
    <dependency>
      <groupId>info.picocli</groupId>
      <artifactId>picocli</artifactId>
    </dependency>
    <dependency>
      <groupId>ch.qos.logback</groupId>
      <artifactId>logback-classic</artifactId>
    </dependency>
    <dependency>
      <groupId>org.apache.commons</groupId>
      <artifactId>commons-csv</artifactId>
      <version>1.14.1</version>
    </dependency>
    <dependency>
      <groupId>me.tongfei</groupId>
      <artifactId>progressbar</artifactId>
      <version>0.10.2</version>
    </dependency>
    <dependency>
      <groupId>io.tidemark</groupId>
      <artifactId>tidemark-known-issue</artifactId>
      <scope>test</scope>
    </dependency>
  </dependencies>

  <build>
    <plugins>
      <plugin>
        <artifactId>maven-jar-plugin</artifactId>
        <configuration>
          <archive>
            <manifest>
              <addDefaultImplementationEntries>true</addDefaultImplementationEntries>
            </manifest>
          </archive>
        </configuration>
      </plugin>
      <!-- By this list, a node tells the release's jars in lib/ from those that a user has added. -->
      <plugin>
        <artifactId>maven-dependency-plugin</artifactId>
        <executions>
          <execution>
            <id>libraries</id>
            <phase>prepare-package</phase>
            <goals>
              <goal>build-classpath</goal>
            </goals>
            <configuration>
              <includeScope>runtime</includeScope>
              <prefix>lib</prefix>
              <outputFile>${project.build.outputDirectory}/io/tidemark/cli/libraries</outputFile>
            </configuration>
          </execution>
        </executions>
      </plugin>
      <!-- The reference for those who write against Tidemark. It goes only into the archive. -->
      <plugin>
        <artifactId>maven-javadoc-plugin</artifactId>
        <version>3.12.0</version>
        <executions>
          <execution>
            <phase>prepare-package</phase>
            <goals>
              <goal>javadoc-no-fork</goal>
            </goals>
            <configuration>
              <skip>${skipArchive}</skip>
              <sourcepath>../api/src/main/java;../client/src/main/java;../store/src/main/java</sourcepath>
              <sourceFileIncludes>
                <include>io/tidemark/api/**/*.java</include>
                <include>io/tidemark/client/*.java</include>
                <include>io/tidemark/store/embedded/*.java</include>
                <include>io/tidemark/store/Snapshot.java</include>
                <include>io/tidemark/store/engine/EngineOptions.java</include>
                <include>io/tidemark/store/txn/Mutation.java</include>
                <include>io/tidemark/store/txn/Operation.java</include>
                <include>io/tidemark/store/txn/Outcome.java</include>
                <include>io/tidemark/store/txn/Request.java</include>
                <include>io/tidemark/store/txn/Result.java</include>
              </sourceFileIncludes>
              <doctitle>Tidemark ${project.version}</doctitle>
              <windowtitle>Tidemark</windowtitle>
              <bottom>The manual is in docs/.</bottom>
              <doclint>none</doclint>
              <detectOfflineLinks>false</detectOfflineLinks>
              <notimestamp>true</notimestamp>
              <use>false</use>
              <quiet>true</quiet>
              <additionalOptions>--no-fonts</additionalOptions>
            </configuration>
          </execution>
        </executions>
      </plugin>
      <plugin>
        <artifactId>maven-assembly-plugin</artifactId>
        <configuration>
          <appendAssemblyId>false</appendAssemblyId>
          <attach>false</attach>
        </configuration>
        <executions>
          <!-- Three large jars, less what a node never loads: RocksDB's libraries for other systems,
               Byte Buddy's second copy of each class, and Armeria's web pages and post-quantum tables. -->
          <execution>
            <id>trimmed</id>
            <phase>package</phase>
            <goals>
              <goal>single</goal>
            </goals>
            <configuration>
              <finalName>trimmed-libraries</finalName>
              <archive>
                <manifestEntries>
                  <Multi-Release>true</Multi-Release>
                </manifestEntries>
              </archive>
              <!-- The release's gzip packs the classes together, 7 MB tighter than the jar does one by one. -->
              <archiverConfig>
                <compress>false</compress>
              </archiverConfig>
              <descriptors>src/assembly/trimmed.xml</descriptors>
            </configuration>
          </execution>
          <!-- target/tidemark/, which bin/tidemark runs. -->
          <execution>
            <id>distribution</id>
            <phase>package</phase>
            <goals>
              <goal>single</goal>
            </goals>
            <configuration>
              <finalName>tidemark</finalName>
              <descriptors>src/assembly/distribution.xml</descriptors>
            </configuration>
          </execution>
          <!-- The same as target/tidemark-VERSION.tar.gz, which -Dquick leaves out unless asked. -->
          <execution>
            <id>archive</id>
            <phase>package</phase>
            <goals>
              <goal>single</goal>
            </goals>
            <configuration>
              <finalName>tidemark-${project.version}</finalName>
              <descriptors>src/assembly/archive.xml</descriptors>
              <skipAssembly>${skipArchive}</skipAssembly>
            </configuration>
          </execution>
        </executions>
      </plugin>
    </plugins>
  </build>
</project>
