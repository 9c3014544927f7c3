package io.tidemark.system.release;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.tidemark.api.Json;
import io.tidemark.lab.cluster.ClusterFile;
import io.tidemark.lab.cluster.LocalCluster;
import io.tidemark.system.operate.Shell;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * grpcurl, which is given no proto file and learns the service by reflection, and curl. Both talk
 * to a follower. In Base64, "azE=" is k1, "azI=" is k2 and "aGVsbG8=" is hello.
 */
class GrpcurlIT {
  @TempDir static Path folder;
  @AutoClose static LocalCluster cluster;
  private static Shell shell;
  private static URI follower;

  @BeforeAll
  static void start() throws IOException {
    Programs.assumeInstalled("grpcurl");
    shell = new Shell(folder);
    cluster = LocalCluster.options().voters(3).small().start();
    follower = cluster.file().node("west-1").url();
  }

  @Test
  void reflectionListsAndDescribesTheService() throws IOException {
    assertThat(shell.ok(grpcurl("", "list"))).contains("tidemark.v1.Tidemark");
    assertThat(shell.ok(grpcurl("", "describe tidemark.v1.Tidemark")))
        .contains("rpc Session ( stream", "rpc Write", "rpc Get");
  }

  @Test
  void curlReadsWhatGrpcurlWroteOnce() throws IOException {
    String write =
        call(
            "Write",
            """
            {"request_id": "azE=",
             "commit": {"mutations": [{"table": "notes", "key": "azE=", "put": "aGVsbG8="}]}}
            """);
    JsonNode first = untilCommitted(write);
    JsonNode second = untilCommitted(write);
    String id = first.at("/txid/term").asText() + "." + first.at("/txid/seqno").asText();

    assertThat(second.get("txid")).isEqualTo(first.get("txid"));
    assertThat(second.path("duplicate").asBoolean()).isTrue();
    assertThat(shell.ok(curl("/v1/tx/" + id + "?wait=final"))).contains("\"Committed\"");
    assertThat(shell.ok(curl("/v1/kv/notes/k1?view=committed&after=" + id)))
        .contains("\"value\":\"aGVsbG8=\"", "\"version\":\"" + id + "\"");
  }

  @Test
  void aSessionOfGrpcurlReadsWhatCurlWrote() throws IOException {
    shell.eventually(curl("/v1/kv/notes/k2") + " -X PUT -d hello", "\"Committed\"");
    String get =
        """
        {"requests": [{"tag": 7, "get": {"options": {"view": "VIEW_LINEARIZABLE"},
                                         "keys": [{"table": "notes", "key": "azI="}]}}]}
        """;

    assertThat(shell.ok(call("Session", get))).contains("west-1", "\"tag\": \"7\"", "aGVsbG8=");
  }

  @Test
  void aRefusalArrivesAsAStatusWithItsReason() throws IOException {
    Shell.Result result = shell.run(call("Write", "{\"call\": {\"procedure\": \"nothing\"}}"));

    assertThat(result.exitCode()).isNotZero();
    assertThat(result.output()).contains("NotFound", "nothing");
  }

  /** A busy machine may hold an election, and then a client sends the same request again. */
  private static JsonNode untilCommitted(String write) throws IOException {
    shell.eventually(write + " | tee reply.json", "STATUS_COMMITTED");
    return Json.MAPPER.readTree(folder.resolve("reply.json").toFile());
  }

  private static String call(String method, String json) {
    return grpcurl("-d '" + json + "'", "tidemark.v1.Tidemark/" + method);
  }

  private static String grpcurl(String options, String verb) {
    ClusterFile file = cluster.file();
    return "grpcurl -max-time 60 -cacert %s -cert %s -key %s %s %s %s"
        .formatted(
            file.ca(),
            file.admin().cert(),
            file.admin().key(),
            options,
            follower.getAuthority(),
            verb);
  }

  private static String curl(String path) {
    ClusterFile file = cluster.file();
    return "curl -sS --cacert %s --cert %s --key %s '%s%s'"
        .formatted(file.ca(), file.admin().cert(), file.admin().key(), follower, path);
  }
}
