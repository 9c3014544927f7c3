package io.tidemark.cli.operate;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import io.tidemark.api.ErrorCode;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.TxId;
import io.tidemark.cli.user.ClientCommand;
import io.tidemark.cli.user.Exit;
import io.tidemark.cli.user.SignatureOptions;
import io.tidemark.cli.user.WriterLock;
import io.tidemark.client.Admin;
import io.tidemark.log.disk.FileDisk;
import io.tidemark.server.provenance.BackupJudge;
import io.tidemark.server.provenance.Provenance;
import io.tidemark.store.data.FormatException;
import io.tidemark.store.history.PartialBackup;
import io.tidemark.store.history.Restore;
import io.tidemark.store.history.StateDigest;
import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Objects;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import me.tongfei.progressbar.ProgressBar;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Saves one committed version to a file, which gets its name only once it has been read back. */
@Command(name = "backup", description = "Save a committed version from a live node to a new file.")
public final class BackupCommand extends ClientCommand {
  /** Interruptions in a row, with nothing gained in between, after which it gives up. */
  private static final int MOST_FAILURES = 3;

  @Parameters(paramLabel = "FILE")
  Path file = Path.of("");

  @Option(
      names = "--at",
      paramLabel = "TXID",
      description = "Default: all that is Committed by now.")
  @Nullable String at;

  @Option(
      names = "--check",
      description = "Only read FILE, and check every byte. Needs no cluster.")
  boolean check;

  @Option(
      names = "--resume",
      description = "Go on with the interrupted backup in FILE.partial, at its version.")
  boolean resume;

  @Mixin BackupKeys keys = new BackupKeys();
  @Mixin SignatureOptions signatures = new SignatureOptions();

  /** How much of the backup the file holds, before any encryption. */
  private long plainBytes;

  private record Saved(
      String file,
      TxId version,
      long keys,
      long bytes,
      String digest,
      @Nullable Provenance signed,
      @Nullable String encryptionKey) {}

  @Override
  protected Exit run() throws IOException, InterruptedException {
    if (file.toString().equals("-")) {
      throw new IllegalArgumentException(
          "a backup is read back before it is trusted, so it needs a file; GET /v1/backup streams"
              + " one");
    }
    caFile().ifPresent(keys::lookBeside);
    var judge =
        BackupJudge.forACheck(
            signatures.signers(caFile()), namesCluster() || signatures.namesAuthority());
    StateDigest state = check ? verify(file, judge) : save(judge);
    judge.noteSeen();
    BackupKeys.Found key = keys.used();
    var saved =
        new Saved(
            file.toString(),
            state.version(),
            state.keys(),
            Files.size(file),
            state.hash(),
            judge.provenance(),
            key == null ? null : key.key().id());
    print(
        saved,
        () ->
            "%s holds version %s: %,d keys in %,d bytes, digest %s"
                .formatted(
                    saved.file(), saved.version(), saved.keys(), saved.bytes(), saved.digest()));
    if (!printsJson()) {
      remark(judge.describe());
      remark(describe(key));
    }
    if (!check) {
      copyRevocations();
    }
    return Exit.OK;
  }

  private String describe(BackupKeys.@Nullable Found key) {
    if (key != null) {
      return "It is encrypted with key %s. Keep a copy of %s apart from it: nothing else can read it."
          .formatted(key.key().id(), key.keyring());
    }
    return "It is not encrypted."
        + (check ? "" : " For that, give --keyring, or make one with 'tidemark key rotate'.");
  }

  private StateDigest save(BackupJudge judge) throws IOException, InterruptedException {
    TxId version = at == null ? null : TxId.parse(at);
    Path folder = Objects.requireNonNull(file.toAbsolutePath().getParent()).toRealPath();
    Path partial = folder.resolve(file.getFileName() + ".partial");
    Path lockFile = folder.resolve(file.getFileName() + ".partial.lock");
    try (var _ = WriterLock.take(lockFile, "another backup is writing to " + partial)) {
      try {
        return save(version, folder, partial, judge);
      } finally {
        if (!Files.exists(partial)) {
          Files.deleteIfExists(lockFile);
        }
      }
    }
  }

  private StateDigest save(@Nullable TxId version, Path folder, Path partial, BackupJudge judge)
      throws IOException, InterruptedException {
    if (Files.exists(file, NOFOLLOW_LINKS)) {
      throw exists();
    }
    if (!resume) {
      create(partial);
    }
    plainBytes = Files.size(partial);
    try {
      download(version, partial);
    } finally {
      if (plainBytes == 0) {
        Files.delete(partial);
      }
    }
    StateDigest state = syncAndVerify(partial, judge);
    try {
      // Unlike a rename, a link fails if another file has taken the name meanwhile.
      Files.createLink(file, partial);
      Files.delete(partial);
    } catch (FileAlreadyExistsException _) {
      throw exists();
    } catch (FileSystemException noLinksOnThisVolume) {
      Files.move(partial, file);
    }
    FileDisk.sync(folder);
    return state;
  }

  private IOException exists() {
    return new IOException(file + " exists, and a backup never overwrites a file");
  }

  /** Readable by its owner alone, as it holds every member's data. */
  private static void create(Path partial) throws IOException {
    try {
      Files.createFile(
          partial,
          PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
    } catch (FileAlreadyExistsException e) {
      throw new IOException(
          partial + " is a backup that was interrupted; --resume it, or delete it", e);
    }
  }

  private void download(@Nullable TxId version, Path partial)
      throws IOException, InterruptedException {
    for (int failures = 1; ; failures++) {
      PartialBackup kept = PartialBackup.in(keys.readPartial(partial)).orElse(null);
      long before = kept == null ? 0 : kept.wholeBytes();
      plainBytes = before;
      try {
        append(version, kept, partial);
        return;
      } catch (TidemarkException e) {
        failures = plainBytes > before ? 0 : failures;
        if (plainBytes == 0) {
          throw version != null || !e.code().retryable() ? e : withoutMajority(e);
        }
        if (!e.code().retryable() || failures == MOST_FAILURES) {
          remark(
              e.code() == ErrorCode.TOO_OLD
                  ? "No node has that version any more. Delete " + partial + ", and start again."
                  : "Add --resume within ten minutes to go on from " + partial + ".");
          throw e;
        }
        remark("The backup was interrupted, and goes on: " + e.getMessage());
      }
    }
  }

  private void append(@Nullable TxId version, @Nullable PartialBackup kept, Path partial)
      throws IOException, InterruptedException {
    Admin admin = client().admin();
    try (ProgressBar bar = progress("Bytes", -1);
        OutputStream out =
            new Counted(
                kept == null ? keys.begin(partial) : keys.writeAfter(partial, kept.wholeBytes()),
                bar)) {
      if (kept == null) {
        admin.backup(version, out);
        return;
      }
      if (!kept.cluster().equals(admin.status().getClusterId())
          || (version != null && !version.equals(kept.version()))) {
        throw new IOException(
            "%s is of version %s of cluster %s".formatted(partial, kept.version(), kept.cluster()));
      }
      bar.stepTo(plainBytes);
      admin.resumeBackup(kept.version(), kept.lastKey(), out);
    }
  }

  private static TidemarkException withoutMajority(TidemarkException e) {
    return new TidemarkException(
        e.code(),
        e.getMessage()
            + ". Without a majority, give --at a version that 'status' shows committed, on a node's own machine");
  }

  private final class Counted extends FilterOutputStream {
    private final ProgressBar bar;

    Counted(OutputStream out, ProgressBar bar) {
      super(out);
      this.bar = bar;
    }

    @Override
    public void write(byte[] bytes, int offset, int length) throws IOException {
      out.write(bytes, offset, length);
      plainBytes += length;
      bar.stepBy(length);
    }
  }

  /** The one waits for the disk and the other for the processor, so they run at the same time. */
  private StateDigest syncAndVerify(Path partial, BackupJudge judge)
      throws IOException, InterruptedException {
    try (var thread = Executors.newSingleThreadExecutor()) {
      Future<?> synced =
          thread.submit(
              () -> {
                FileDisk.sync(partial);
                return true;
              });
      StateDigest state = verify(partial, judge);
      synced.get();
      return state;
    } catch (ExecutionException e) {
      throw new IOException("cannot sync %s: %s".formatted(partial, e.getMessage()), e);
    }
  }

  private StateDigest verify(Path backup, BackupJudge judge) throws IOException {
    try (InputStream in = keys.read(backup)) {
      return new Restore(in, judge).verify();
    } catch (FormatException e) {
      throw new IOException(backup + ": " + e.getMessage(), e);
    }
  }
}
