package io.tidemark.server.front.operation;

import io.tidemark.api.Bytes;
import io.tidemark.server.front.request.Caller;
import io.tidemark.server.front.request.Source;
import io.tidemark.store.history.Backup;
import io.tidemark.wire.Wire;
import io.tidemark.wire.v1.BackupChunk;
import io.tidemark.wire.v1.BackupRequest;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A backup on its way to a client. */
final class BackupStream implements Source<BackupChunk> {
  private static final Logger LOG = LoggerFactory.getLogger(BackupStream.class);

  private record Running(BackupViews.Opened opened, Backup backup) {}

  private final Backups backups;
  private final Caller caller;
  private final BackupRequest request;
  private final CompletableFuture<?> ready;
  private final Consumer<Caller> check;
  private @Nullable Running running;
  private long bytes;
  private boolean resumable = true;
  private volatile boolean closed;

  BackupStream(
      Backups backups,
      Caller caller,
      BackupRequest request,
      CompletableFuture<?> ready,
      Consumer<Caller> check) {
    this.backups = backups;
    this.caller = caller;
    this.request = request;
    this.ready = ready;
    this.check = check;
  }

  @Override
  public CompletableFuture<Optional<BackupChunk>> next() {
    return Tasks.run(ready, caller.account().auditors(), this::read);
  }

  /** Releases on another thread, because a read may be waiting for the disk. */
  @Override
  public void close() {
    closed = true;
    var _ = CompletableFuture.runAsync(() -> release("was interrupted"));
  }

  private synchronized Optional<BackupChunk> read() {
    if (closed) {
      return Optional.empty();
    }
    check.accept(caller);
    backups.requireRights(caller);
    BackupChunk.Builder chunk = BackupChunk.newBuilder();
    if (running == null) {
      running = begin();
      chunk.setAt(Wire.version(running.opened().view().position()));
    }
    resumable = false;
    backups.views().use(running.opened());
    Bytes data = running.backup().next();
    if (data == null) {
      closed = true;
      release("is complete");
      return Optional.empty();
    }
    resumable = true;
    bytes += data.length();
    return Optional.of(chunk.setData(Wire.bytes(data)).build());
  }

  private Running begin() {
    BackupViews.Opened opened = backups.open(caller, request);
    try {
      Backup backup = backups.read(caller, opened.view(), Wire.bytes(request.getAfterKey()));
      LOG.info("A backup of {} for {} begins", opened.view().position(), Audits.owner(caller));
      return new Running(opened, backup);
    } catch (RuntimeException e) {
      backups.views().close(opened);
      throw e;
    }
  }

  private synchronized void release(String outcome) {
    if (running != null) {
      BackupViews.Opened opened = running.opened();
      LOG.info(
          "The backup of {} for {} {} after {} bytes",
          opened.view().position(),
          Audits.owner(caller),
          outcome,
          bytes);
      running.backup().close();
      running = null;
      if (resumable) {
        backups.views().keep(opened);
      } else {
        backups.end(caller, opened);
      }
    }
  }
}
