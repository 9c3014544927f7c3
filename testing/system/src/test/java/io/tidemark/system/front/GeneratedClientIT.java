package io.tidemark.system.front;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.Resources;
import io.tidemark.system.operate.Shell;
import java.net.URL;
import java.net.URLClassLoader;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import javax.tools.ToolProvider;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;

/** Clients that OpenAPI Generator makes from docs/openapi.yaml, as the manual says. */
@ExtendWith(Rig.Shared.class)
@Timeout(300)
class GeneratedClientIT {
  /**
   * The build copies these. The generator's jar also has the Jackson that its Java client needs.
   */
  private static final List<Path> JARS =
      Stream.of("openapi-generator-cli", "jakarta.annotation-api")
          .map(name -> Path.of("target/tools", name + ".jar").toAbsolutePath())
          .toList();

  @TempDir Path folder;

  @Test
  void aJavaClientPaysAndReadsWhatItDid(Rig rig) throws Exception {
    generate("java --library native -p openApiNullable=false,useJakartaEe=true");
    Files.write(
        folder.resolve("src/main/Pay.java"),
        Resources.toByteArray(Resources.getResource("generated-client/Pay.java.txt")));

    try (URLClassLoader client = compile()) {
      Object program =
          client
              .loadClass("Pay")
              .getConstructors()[0]
              .newInstance(
                  rig.cluster.file().node(rig.follower()).url().toString(),
                  Https.tls(rig.cluster.file(), rig.admin()),
                  Https.tls(rig.cluster.file(), rig.member("generated")));

      assertThat(((Callable<?>) program).call())
          .isEqualTo(List.of("Committed", 5L, 125L, 25L, Https.encode("héllo"), true, false, true));
    }
  }

  @Test
  void aRequestIdThatItsHttpClientCannotSendIsRefusedOrFound(Rig rig) throws Exception {
    var put =
        HttpRequest.newBuilder(
                rig.cluster.file().node(rig.leader()).url().resolve("/v1/kv/notes/umlaut"))
            .header("Idempotency-Key", "Müller-17")
            .version(HttpClient.Version.HTTP_1_1)
            .PUT(HttpRequest.BodyPublishers.ofString("v"))
            .build();
    try (var http =
        HttpClient.newBuilder().sslContext(Https.tls(rig.cluster.file(), rig.admin())).build()) {
      boolean hasRun = http.send(put, HttpResponse.BodyHandlers.discarding()).statusCode() == 200;
      String found = rig.https(rig.leader(), rig.admin()).get("/v1/request/M%C3%BCller-17").body();

      assertThat(hasRun && !found.contains("Committed")).as("it ran under another ID").isFalse();
    }
  }

  @Test
  void aQuestionMarkIsRefusedInAHeaderAndTakenAtItsWordInAUrl(Rig rig) throws Exception {
    var url = rig.cluster.file().node(rig.leader()).url();
    var none = HttpRequest.BodyPublishers.noBody();
    var put =
        HttpRequest.newBuilder(url.resolve("/v1/kv/notes/asked"))
            .header("Idempotency-Key", "why?")
            .PUT(none);
    var cancel = HttpRequest.newBuilder(url.resolve("/v1/request/why%3F/cancel")).POST(none);
    List<String> answers = new ArrayList<>();
    for (var request :
        List.of(
            put.version(HttpClient.Version.HTTP_2).build(),
            put.version(HttpClient.Version.HTTP_1_1).build(),
            cancel.version(HttpClient.Version.HTTP_1_1).build())) {
      try (var http =
          HttpClient.newBuilder().sslContext(Https.tls(rig.cluster.file(), rig.admin())).build()) {
        answers.add(http.send(request, HttpResponse.BodyHandlers.ofString()).body());
      }
    }

    assertThat(answers.get(0)).contains("BAD_REQUEST", "/v1/request/why%3F");
    assertThat(answers.get(1)).contains("BAD_REQUEST", "/v1/request/why%3F");
    assertThat(answers.get(2)).contains("Committed", "cancelled");
  }

  @Test
  void aTypeScriptClientHasTheLedgersCalls() throws Exception {
    generate("typescript-fetch");

    assertThat(folder.resolve("apis/LedgerApi.ts")).content().contains("async ledgerTransfer(");
  }

  @Test
  void anAmountCanBeSentAsAStringWhereItIsReceivedSo(Rig rig) throws Exception {
    Https admin = rig.https(rig.follower(), rig.admin());
    String open =
        """
        {"calls": [{"arguments": {"accounts": [
          {"account": "quoting/a", "currency": "XTT", "balance": %s, "details": "7"}]},
          "procedure": "ledger.open"}]}""";
    String exact = "9007199254740993";
    String quoted = open.formatted('"' + exact + '"');
    String[] id = {"Idempotency-Key", "quoted"};

    assertThat(admin.post("/v1/call/ledger.batch", quoted, id).code()).isEqualTo(400);
    for (String bad : List.of("\"1.5\"", "\"\"", "\"1 \"", "\"01\"", "\"\\u0031\"", "\"1")) {
      assertThat(admin.post("/v1/call/ledger.batch?numbers=strings", open.formatted(bad)).code())
          .as(bad)
          .isEqualTo(400);
    }
    admin.post("/v1/call/ledger.batch?numbers=strings", quoted, id).ok();
    assertThat(admin.post("/v1/call/ledger.batch", open.formatted(exact), id).ok().body())
        .contains("\"duplicate\":true");
    String ofAccount = "{\"account\": \"quoting/a\"}";
    assertThat(admin.post("/v1/query/ledger.account?numbers=strings", ofAccount).ok().body())
        .contains("\"balance\":\"" + exact + '"', "\"details\":\"7\"");
  }

  @Test
  void aQuietPageEndsAndWhatGeneratedClientsAlsoSendIsUnderstood(Rig rig) throws Exception {
    Https bank = rig.https(rig.follower(), rig.member("quiet"));
    String mutation =
        "{\"mutations\": [{\"table\": \"notes\", \"key\": \"%s\", %s\"delete\": false}]}";
    String key = Https.encode("quiet/k");

    assertThat(bank.post("/v1/commit", mutation.formatted(key, "")).code()).isEqualTo(400);
    bank.post("/v1/commit", mutation.formatted(key, "\"put\": \"dg==\", ")).ok();
    assertThat(get(bank, "application/octet-stream, */*")).isEqualTo("v");
    assertThat(get(bank, "application/json;q=0.5, application/octet-stream")).isEqualTo("v");
    assertThat(get(bank, "application/json, application/octet-stream")).contains("dg==");
    assertThat(get(bank, "*/*")).contains("dg==");
    assertThat(get(bank, "nonsense")).contains("dg==");
    assertThat(bank.get("/v1/ledger/events/page").ok().body())
        .startsWith("{\"events\":[],\"cursor\":");
  }

  private static String get(Https bank, String accept) {
    return bank.send("GET", "/v1/kv/notes/quiet/k", "", "Accept", accept).body();
  }

  private void generate(String generator) throws Exception {
    new Shell(folder)
        .ok(
            "'%s/bin/java' -XX:TieredStopAtLevel=1 -jar '%s' generate -i '%s' -g %s"
                .formatted(
                    System.getProperty("java.home"),
                    JARS.getFirst(),
                    Path.of("../../docs/openapi.yaml").toAbsolutePath(),
                    generator));
  }

  private URLClassLoader compile() throws Exception {
    Path classes = Files.createDirectory(folder.resolve("classes"));
    List<String> arguments =
        new ArrayList<>(
            List.of(
                "-proc:none", "-d", classes.toString(), "-cp", JARS.get(0) + ":" + JARS.get(1)));
    try (Stream<Path> files = Files.walk(folder.resolve("src/main"))) {
      files.map(Path::toString).filter(name -> name.endsWith(".java")).forEach(arguments::add);
    }
    var compiler = ToolProvider.getSystemJavaCompiler();
    assertThat(compiler.run(null, null, null, arguments.toArray(String[]::new))).isZero();
    URL[] path = {
      classes.toUri().toURL(), JARS.get(0).toUri().toURL(), JARS.get(1).toUri().toURL()
    };
    return new URLClassLoader(path, ClassLoader.getPlatformClassLoader());
  }
}
