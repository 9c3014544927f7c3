package io.tidemark.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.LoggerContext;
import ch.qos.logback.classic.joran.JoranConfigurator;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.classic.spi.LoggingEvent;
import ch.qos.logback.core.ConsoleAppender;
import ch.qos.logback.core.joran.spi.JoranException;
import java.util.List;
import org.junit.jupiter.api.Test;

class LogFormatTest {
  private static final String FORGERY = "a\n2030-01-01T00:00:00.000Z INFO forged\r\u001b[2J\u0085b";

  @Test
  void noTextInAnEventCanBeginAnother() throws JoranException {
    var context = new LoggerContext();
    var configurator = new JoranConfigurator();
    configurator.setContext(context);
    configurator.doConfigure(Main.class.getResource("/logback.xml"));
    Logger root = context.getLogger(Logger.ROOT_LOGGER_NAME);
    var failure = new IllegalStateException(FORGERY, new NumberFormatException(FORGERY));
    var event = new LoggingEvent("", root, Level.WARN, FORGERY, failure, null);
    event.setThreadName(FORGERY);

    var stderr = (ConsoleAppender<ILoggingEvent>) root.getAppender("stderr");
    String text = new String(stderr.getEncoder().encode(event), UTF_8);

    List<String> lines = text.lines().toList();
    assertThat(text).contains("Caused by", getClass().getName()).endsWith("\n");
    assertThat(text).doesNotContain("\r", "\u001b", "\u0085");
    assertThat(lines.subList(1, lines.size())).allMatch(line -> line.startsWith(" "));
  }
}
