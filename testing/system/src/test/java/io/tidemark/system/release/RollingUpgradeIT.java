package io.tidemark.system.release;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.Bytes;
import io.tidemark.client.TidemarkClient;
import io.tidemark.client.View;
import io.tidemark.client.Write;
import io.tidemark.lab.cluster.ClusterFile;
import io.tidemark.lab.cluster.LocalCluster;
import io.tidemark.server.peer.Versions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import javax.tools.ToolProvider;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Real nodes of this release and of a made-up next one, which speaks one more protocol. */
@Timeout(300)
class RollingUpgradeIT {
  private static final Path VERSIONS =
      Path.of("../../server/src/main/java/io/tidemark/server/peer/Versions.java");
  private static final int NOW = Versions.SPOKEN.newest();
  private static final int NEXT = NOW + 1;
  private static final String MARK = "moves the cluster to protocol " + NEXT;

  @TempDir Path patches;

  @Test
  void twoVersionsServeTogetherAndTheMarkWaitsForTheLastNode() throws Exception {
    var options = LocalCluster.options().voters(3).small().patches(patches);
    try (var cluster = options.start();
        var client = connect(cluster.file())) {
      List<String> names = cluster.file().names();
      for (int upgraded = 0; upgraded < names.size(); upgraded++) {
        assertThat(logs(cluster)).doesNotContain(MARK);
        String node = names.get(upgraded);
        cluster.process(node).stop();
        installNextRelease(node);
        cluster.start(List.of(node));
        cluster.nodes().awaitHealthy(names);
        client.write(Write.put("notes", Bytes.utf8(node), Bytes.utf8("upgraded")));
      }
      while (!logs(cluster).contains(MARK)) {
        Thread.sleep(100);
      }

      assertThat(Files.readString(cluster.process(names.get(1)).log()))
          .contains("with protocol " + NOW, "with protocol " + NEXT);
      for (String node : names) {
        assertThat(client.get("notes", Bytes.utf8(node), View.LINEARIZABLE).value()).isPresent();
      }
    }
  }

  private void installNextRelease(String node) throws IOException {
    String range = "new Versions(%d, %d)";
    String source =
        Files.readString(VERSIONS)
            .replace(range.formatted(Versions.SPOKEN.oldest(), NOW), range.formatted(NOW, NEXT));
    Path folder = Files.createDirectories(patches.resolve(node));
    Path file = Files.writeString(folder.resolve("Versions.java"), source);
    var compiler = ToolProvider.getSystemJavaCompiler();
    assertThat(compiler.run(null, null, null, "-proc:none", "-d", folder + "", file + "")).isZero();
  }

  private static String logs(LocalCluster cluster) throws IOException {
    var all = new StringBuilder();
    for (String node : cluster.file().names()) {
      all.append(Files.readString(cluster.process(node).log()));
    }
    return all.toString();
  }

  private static TidemarkClient connect(ClusterFile cluster) {
    var admin = cluster.admin();
    var builder =
        TidemarkClient.builder()
            .identity(Path.of(cluster.ca()), Path.of(admin.cert()), Path.of(admin.key()));
    cluster.nodes().forEach(node -> builder.node(node.name(), node.url().toString()));
    return builder.build();
  }
}
