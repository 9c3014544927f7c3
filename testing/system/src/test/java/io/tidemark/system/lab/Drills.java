package io.tidemark.system.lab;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.tidemark.api.Json;
import io.tidemark.system.operate.Shell;
import java.io.IOException;
import java.nio.file.Path;

/**
 * Runs the drills in short form, through the installed command. Besides a clean verdict, each test
 * asserts that the record holds what the drill is about, so that it cannot pass by seeing nothing.
 */
final class Drills {
  static final String LIGHT = " --rate 1000 --accounts 1000 --seed 1 --json";

  private Drills() {}

  static JsonNode run(Path folder, String arguments) throws IOException {
    String evidence =
        Path.of("target", "evidence", arguments.substring(0, arguments.indexOf(' ')))
            .toAbsolutePath()
            .toString();
    return verdict(
        new Shell(folder).run("tidemark drill " + arguments + " --evidence " + evidence + LIGHT));
  }

  static JsonNode verdict(Shell.Result result) throws IOException {
    JsonNode report = Json.MAPPER.readTree(result.succeeded().lines().toList().getLast());
    System.out.println(report); // It shows by what margin a run reached its case.
    assertThat(report.at("/violations").asInt(-1)).isZero();
    assertThat(report.at("/record/issued").asInt()).isPositive();
    assertThat(report.at("/replicas_compared").asInt()).isEqualTo(report.at("/voters").asInt());
    return report;
  }
}
