package io.tidemark.system.operate;

import io.tidemark.lab.cluster.LocalCluster;
import java.nio.file.Path;
import org.junit.jupiter.api.extension.BeforeAllCallback;
import org.junit.jupiter.api.extension.BeforeEachCallback;
import org.junit.jupiter.api.extension.ExtensionContext;

/** Has every cluster leave its nodes' logs under the name of the last test that began. */
public final class KeepNodeLogs implements BeforeAllCallback, BeforeEachCallback {
  @Override
  public void beforeAll(ExtensionContext context) {
    keepUnder(context, "set-up");
  }

  @Override
  public void beforeEach(ExtensionContext context) {
    keepUnder(context, context.getRequiredTestMethod().getName());
  }

  private static void keepUnder(ExtensionContext context, String step) {
    String test = context.getRequiredTestClass().getSimpleName();
    System.setProperty(
        LocalCluster.KEPT_LOGS_PROPERTY, Path.of("target", "node-logs", test, step).toString());
  }
}
