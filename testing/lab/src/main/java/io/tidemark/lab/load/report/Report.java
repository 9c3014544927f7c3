package io.tidemark.lab.load.report;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tidemark.api.Json;
import io.tidemark.lab.load.check.Violations;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The result of a run: a summary to print, and details that only the saved file has. */
public final class Report {
  /** The version of the saved file. */
  static final int FORMAT = 1;

  private final ObjectNode summary = Json.MAPPER.createObjectNode();
  private final ObjectNode details = Json.MAPPER.createObjectNode();
  private final Violations violations;

  /** Where a report goes. */
  public static final class Output {
    @Option(names = "--json", description = "End with the result as one line of JSON.")
    boolean json;

    @Option(
        names = "--out",
        paramLabel = "FILE",
        description = "Also save the result, with its timeline and each bank's figures.")
    @Nullable Path file;
  }

  public Report(String scenario, String system, long seed, Violations violations) {
    this.violations = violations;
    summary.put("scenario", scenario).put("system", system).put("seed", seed);
  }

  public ObjectNode summary() {
    return summary;
  }

  public ObjectNode details() {
    return details;
  }

  /** Prints and saves the report, and returns the exit code: 1 if any answer was wrong. */
  public int publish(Output output, PrintWriter out) throws IOException {
    Violations.Found found = violations.found();
    summary.set("driver_machine", Machine.describe());
    summary.put("violations", found.count());
    if (found.count() > 0) {
      found.examples().forEach(summary.putArray("violation_examples")::add);
    }
    if (output.json) {
      out.println(summary);
    } else {
      printTable(summary, "", out);
    }
    out.flush();
    if (output.file != null) {
      ObjectNode whole = summary.deepCopy().put("format", FORMAT);
      Files.writeString(output.file, whole.setAll(details) + "\n");
    }
    return found.count() == 0 ? 0 : 1;
  }

  private static void printTable(JsonNode fields, String prefix, PrintWriter out) {
    for (Map.Entry<String, JsonNode> field : fields.properties()) {
      String name = prefix + field.getKey();
      JsonNode value = field.getValue();
      if (value.isObject()) {
        printTable(value, name + ".", out);
      } else {
        for (JsonNode item : value.isArray() ? value : List.of(value)) {
          out.printf("%-40s %s%n", name, item);
        }
      }
    }
  }
}
