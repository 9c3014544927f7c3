package io.tidemark.system.release;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import io.tidemark.api.ErrorCode;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.TxId;
import io.tidemark.api.procedure.Application;
import io.tidemark.client.Events;
import io.tidemark.client.TidemarkClient;
import io.tidemark.client.Write;
import io.tidemark.lab.cluster.Ports;
import io.tidemark.replica.tail.FeedPosition;
import io.tidemark.system.operate.Rates;
import io.tidemark.system.operate.Shell;
import io.tidemark.system.operate.Vault;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Streams of events that begin among the deployments of release 0.3.0, which left no marks. */
@Timeout(900)
class UpgradedEventsIT {
  private static final String NODE = "east-1";

  @TempDir Path folder;

  @Test
  void aCursorFromBeforeTheLastDeploymentIsTooOldAndNamesWhereEventsBegin(@TempDir Path scratch)
      throws Exception {
    String previous = "'" + PreviousRelease.THIRD.install(scratch).resolve("bin/tidemark") + "'";
    var shell = new Shell(folder);
    shell.ok(
        "%s init --dir prod --memory 128MiB --no-archive east=127.0.0.1:%d"
            .formatted(previous, Ports.find(3)));
    try (var cluster = new MixedCluster(shell, "prod")) {
      cluster.start(previous, NODE);
      TxId early;
      TxId last;
      try (var admin = cluster.connect(cluster.inventory().admin(), List.of(NODE))) {
        cluster.run(previous, deployment(Rates.class));
        early = fix(admin);
        cluster.run(previous, deployment(Rates.Quiet.class));
        cluster.run(previous, deployment(Rates.class));
        last = fix(admin);
      }
      cluster.reinstall(NODE, "tidemark");

      try (var admin = cluster.connect(cluster.inventory().admin(), List.of(NODE))) {
        var refusal =
            catchThrowableOfType(TidemarkException.class, () -> countEvents(admin, early, last));
        assertThat(refusal).returns(ErrorCode.TOO_OLD, TidemarkException::code);
        TxId oldest = refusal.version().orElseThrow();
        assertThat(oldest).isStrictlyBetween(early, last);
        assertThat(countEvents(admin, oldest, fix(admin))).isEqualTo(2);
      }
    }
  }

  private String deployment(Class<? extends Application> version) throws IOException {
    var _ = Vault.writeJar(folder.resolve("rates.jar"), version);
    return "app deploy rates.jar";
  }

  private static TxId fix(TidemarkClient admin) {
    return admin.write(Write.call("fix", "1.5")).id();
  }

  private static int countEvents(TidemarkClient reader, TxId after, TxId through)
      throws InterruptedException {
    int count = 0;
    try (Events events = reader.events("fixing", after.toString())) {
      while (FeedPosition.parse(events.cursor()).passedSeqno() < through.seqno()) {
        count += events.poll(Duration.ofMillis(200)).size();
      }
    }
    return count;
  }
}
