package io.tidemark.lab.load.report;

import com.fasterxml.jackson.databind.JsonNode;
import io.tidemark.api.Json;
import java.awt.BasicStroke;
import java.awt.Color;
import java.awt.Font;
import java.io.IOException;
import java.nio.file.Path;
import java.text.DecimalFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jfree.chart.ChartUtils;
import org.jfree.chart.JFreeChart;
import org.jfree.chart.axis.LogarithmicAxis;
import org.jfree.chart.axis.NumberAxis;
import org.jfree.chart.axis.ValueAxis;
import org.jfree.chart.plot.CombinedDomainXYPlot;
import org.jfree.chart.plot.XYPlot;
import org.jfree.chart.renderer.xy.XYLineAndShapeRenderer;
import org.jfree.data.xy.XYSeries;
import org.jfree.data.xy.XYSeriesCollection;

/** Draws reports as PNG files. */
public final class Plots {
  private static final List<Color> COLOURS =
      List.of(new Color(0x0072b2), new Color(0xd55e00), new Color(0x009e73), new Color(0xcc79a7));

  /** Keeps a wait of zero on a logarithmic axis. */
  private static final double LEAST_MILLIS = 0.1;

  private Plots() {}

  /** Reads a report that was saved with {@code --out}. */
  public static JsonNode read(Path file) throws IOException {
    JsonNode report = Json.MAPPER.readTree(file.toFile());
    if (report.path("format").asInt() != Report.FORMAT) {
      throw new IllegalArgumentException(
          "%s is not a report of format %d; save one with --out".formatted(file, Report.FORMAT));
    }
    return report;
  }

  /** One line for each system, through each of its reports or, where they have them, steps. */
  public static void waitAgainstRate(List<JsonNode> reports, Path png) throws IOException {
    Map<String, XYSeries> lines = new LinkedHashMap<>();
    for (JsonNode report : reports) {
      XYSeries line = lines.computeIfAbsent(report.path("system").asText(), XYSeries::new);
      for (JsonNode step : report.has("steps") ? report.path("steps") : List.of(report)) {
        line.add(
            step.path("rate").asDouble(),
            Math.max(LEAST_MILLIS, step.path("excess_p99_ms").asDouble()));
      }
    }
    XYPlot plot = plot(List.copyOf(lines.values()), logarithmic("Excess wait p99, ms"), true);
    plot.setDomainAxis(linear("Offered transactions a second"));
    save("Wait above the network's floor, against rate", plot, png);
  }

  /** Waits above commits, from rows such as those of {@link Figures#timeline}. */
  public static void waitOverTime(JsonNode timeline, Path png) throws IOException {
    if (timeline.isEmpty()) {
      throw new IllegalArgumentException("this report has no timeline");
    }
    var mean = column(timeline, "wait_mean_ms", "Mean wait");
    var longest = column(timeline, "wait_max_ms", "Longest wait");
    var commits = column(timeline, "committed_per_s", "Commits");
    XYPlot lower = plot(List.of(commits), linear("Commits a second"), false);
    lower.getRenderer().setSeriesPaint(0, COLOURS.get(2));
    NumberAxis time = linear("Seconds");
    time.setAutoRangeIncludesZero(false);
    var both = new CombinedDomainXYPlot(time);
    both.add(plot(List.of(mean, longest), logarithmic("Wait, ms"), false), 3);
    both.add(lower, 2);
    both.setGap(20);
    save("Wait and commits over time", both, png);
  }

  /** A missing value leaves a gap in the line. */
  private static XYSeries column(JsonNode timeline, String field, String label) {
    var series = new XYSeries(label);
    for (JsonNode row : timeline) {
      Double value = row.has(field) ? Math.max(LEAST_MILLIS, row.path(field).asDouble()) : null;
      series.add(row.path("s").asDouble(), value);
    }
    return series;
  }

  private static XYPlot plot(List<XYSeries> lines, ValueAxis range, boolean marks) {
    var data = new XYSeriesCollection();
    var renderer = new XYLineAndShapeRenderer(true, marks);
    for (int i = 0; i < lines.size(); i++) {
      data.addSeries(lines.get(i));
      renderer.setSeriesPaint(i, COLOURS.get(i % COLOURS.size()));
      renderer.setSeriesStroke(i, new BasicStroke(2));
    }
    var plot = new XYPlot(data, null, range, renderer);
    plot.setDomainGridlinePaint(Color.LIGHT_GRAY);
    plot.setRangeGridlinePaint(Color.LIGHT_GRAY);
    return plot;
  }

  private static NumberAxis linear(String label) {
    var axis = new NumberAxis(label);
    axis.setNumberFormatOverride(new DecimalFormat("#,##0.#"));
    return axis;
  }

  private static ValueAxis logarithmic(String label) {
    var axis = new LogarithmicAxis(label);
    axis.setAutoRangeNextLogFlag(true);
    return axis;
  }

  private static void save(String title, XYPlot plot, Path png) throws IOException {
    var chart = new JFreeChart(title, new Font(Font.SANS_SERIF, Font.BOLD, 16), plot, true);
    chart.setBackgroundPaint(Color.WHITE);
    ChartUtils.saveChartAsPNG(png.toFile(), chart, 900, 520);
  }
}
