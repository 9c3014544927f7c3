package io.tidemark.server.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ConfigFileTest {
  private static final String FILE =
      """
      format = 1
      cluster = "c1"
      name = "a"
      data = "da\\"ta"
      [listen]
      client = "0.0.0.0:7400"
      peer = "[::1]:7401"
      operations = "127.0.0.1:7402"
      [tls]
      ca = "ca.pem"
      cert = "node.pem"
      key = "/etc/node.key"
      [budget]
      memory = "4GiB"
      [[member]]
      name = "a"
      region = "east"
      peer = "a.example:7401"
      url = "https://a.example:7400"
      """;

  @TempDir Path folder;

  @Test
  void omittedSettingsGetDefaultsAndPathsCountFromTheFile() throws IOException {
    NodeConfig config = read(FILE);
    assertThat(config.budget()).isEqualTo(NodeConfig.Budget.DEFAULT.withMemory(4L << 30));
    assertThat(config.witness()).isEqualTo(NodeConfig.defaultWitness("c1", "a"));
    assertThat(config.tls().ca()).isEqualTo(folder.resolve("ca.pem"));
    assertThat(config.listen().peer()).isEqualTo(new Address("::1", 7401));
  }

  @Test
  void aFileWithNoMemoryBudgetIsWrittenWithoutOne() throws IOException {
    NodeConfig config = read(FILE.replace("memory = \"4GiB\"", ""));
    ConfigFile.write(config, folder.resolve("copy.toml"));

    assertThat(config.budget()).isEqualTo(NodeConfig.Budget.DEFAULT);
    assertThat(folder.resolve("copy.toml")).content().doesNotContain("memory =");
  }

  @Test
  void aByteOrderMarkChangesNothing() throws IOException {
    assertThat(read("\uFEFF" + FILE)).isEqualTo(read(FILE));
  }

  @Test
  void aWrittenFileReadsBackEqual() throws IOException {
    NodeConfig config = read(FILE);
    ConfigFile.write(config, folder.resolve("copy.toml"));
    assertThat(ConfigFile.read(folder.resolve("copy.toml"))).isEqualTo(config);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          memory =          | memroy =           | 'budget.memroy' is unknown
          4GiB              | 4GB                | 'budget.memory' is wrong
          4GiB              | 4KiB               | 'budget.memory' must be at least 16MiB
          4GiB              | 99999999999999TiB  | 'budget.memory' is wrong
          "4GiB"            | 4096               | 'budget.memory' must be text
          0.0.0.0:7400      | 0.0.0.0            | 'listen.client' is wrong
          a.example:7401    | a.example:99999    | 'member[1].peer' is wrong
          https://a         | http://a           | 'member.url' must be https
          ca = "ca.pem"     | #                  | 'tls.ca' is missing
          format = 1        | format = 2         | 'format' must be 1
          cluster = "c1"    | cluster = "../c1"  | 'cluster' must be
          memory = "4GiB"   | request_retention = "99999999999d" | 'budget.request_retention' must be at most
          127.0.0.1:7402    | 127.0.0.1:7400     | 'listen' gives port 7400 twice
          [[member]]        | [member]           | 'member' must be a list
          [tls]             | [tls               | not TOML at line 9
          """)
  void aMistakeIsRefusedByName(String right, String wrong, String complaint) {
    assertThatThrownBy(() -> read(FILE.replace(right, wrong)))
        .isInstanceOf(ConfigException.class)
        .hasMessageContaining("node.toml")
        .hasMessageContaining(complaint);
  }

  private NodeConfig read(String text) throws IOException {
    return ConfigFile.read(Files.writeString(folder.resolve("node.toml"), text));
  }

  @Test
  void aRunningNodeTakesAddressesOnlyFromAFileOfItsOwn() throws IOException {
    NodeConfig running = read(FILE);
    String moved = FILE.replace("a.example", "b.example");
    assertThat(running.withAddressesOf(read(moved)).self().url()).hasHost("b.example");

    for (String foreign :
        List.of(
            moved.replace("c1", "c2"),
            "incarnation = \"7\"\n" + moved,
            moved.replace("name = \"a\"", "name = \"b\""))) {
      NodeConfig reread = read(foreign);
      assertThatThrownBy(() -> running.withAddressesOf(reread)).hasMessageContaining("is now");
    }
  }
}
