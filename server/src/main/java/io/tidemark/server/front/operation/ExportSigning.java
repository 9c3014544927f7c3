package io.tidemark.server.front.operation;

import io.tidemark.api.Bytes;
import io.tidemark.api.Json;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.history.HeadNote;
import io.tidemark.server.front.operation.ExportWalk.Progress;
import io.tidemark.server.front.request.Caller;
import io.tidemark.server.front.request.ReplyChannel;
import io.tidemark.server.heads.HeadVerifier;
import io.tidemark.server.provenance.Attestor;
import io.tidemark.server.provenance.Provenance;
import io.tidemark.wire.v1.AdminReply;
import io.tidemark.wire.v1.ExportedRows;
import io.tidemark.wire.v1.ReportActRequest;
import java.util.concurrent.CompletableFuture;

/**
 * Signs an export together with the hash of the rows that nodes have read for it. That takes many
 * requests. Each reply says how far the reading has come, and is signed, so nodes keep nothing and
 * any of them can go on.
 */
final class ExportSigning {
  private static final String PROGRESS = "read for an export ";

  private final Attestor attestor;
  private final HeadVerifier verifier;
  private final AuditedRequests acts;

  ExportSigning(String cluster, Sources sources, Attestor attestor, AuditedRequests acts) {
    this.attestor = attestor;
    this.acts = acts;
    verifier =
        new HeadVerifier(
            cluster,
            attestor.authorities(),
            signer -> sources.revocations().isRevoked(signer.principal(), signer.serial()));
  }

  /** The caller must be one that reads everything. */
  CompletableFuture<AdminReply> step(
      ReplyChannel origin, ReportActRequest report, ExportWalk.Readers readers) {
    Caller caller = origin.caller();
    CompletableFuture<Progress> reached =
        Tasks.run(Tasks.now(), caller.account().readers(), () -> progressOf(report.getRows()))
            .thenCompose(before -> new ExportWalk(origin, readers, before).step());
    return Tasks.run(
        reached, caller.account().readers(), () -> answer(caller, report, reached.join()));
  }

  private AdminReply answer(Caller caller, ReportActRequest report, Progress reached) {
    if (reached.place().part() == ExportWalk.Part.END) {
      return acts.acknowledge(caller, report, reached.chain());
    }
    Bytes note = attestor.sign(PROGRESS + Json.write(reached).asUtf8());
    return AdminReply.newBuilder().setProgress(note.asUtf8()).build();
  }

  private Progress progressOf(ExportedRows rows) {
    if (rows.getProgress().isEmpty()) {
      return Progress.start(rows);
    }
    Bytes note = Bytes.utf8(rows.getProgress());
    String statement = Provenance.statementIn(HeadNote.parse(note));
    if (verifier.verify(note).isEmpty() || !statement.startsWith(PROGRESS)) {
      throw TidemarkException.forbidden(
          "no node in good standing has read the export so far; repeat it");
    }
    return Json.readKnown(Bytes.utf8(statement.substring(PROGRESS.length())), Progress.class);
  }
}
