package io.tidemark.server.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.PrintStream;
import java.nio.channels.Channels;
import java.nio.channels.Pipe;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class QueuedOutputTest {
  @Test
  @Timeout(60)
  void aReaderThatHangsStopsNoWriterAndIsToldWhatItMissed() throws IOException {
    Pipe pipe = Pipe.open();
    try (var sink = new PrintStream(Channels.newOutputStream(pipe.sink()), false, UTF_8);
        var source = Channels.newInputStream(pipe.source())) {
      PrintStream out = new QueuedOutput(sink, 1 << 20).printStream();
      for (int line = 0; line < 5000; line++) {
        out.print(line + "x".repeat(1000) + "\n");
      }
      out.close();

      var lines = new BufferedReader(new InputStreamReader(source, UTF_8)).lines();
      List<String> kept = lines.takeWhile(line -> !line.contains("were dropped")).toList();
      assertThat(kept).hasSizeBetween(1000, 3000).first().asString().startsWith("0x");
    }
  }
}
