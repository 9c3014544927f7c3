package io.tidemark.store.txn.sequence;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.Bytes;
import io.tidemark.api.Principal;
import io.tidemark.api.RequestId;
import io.tidemark.api.Role;
import io.tidemark.api.procedure.Procedure;
import io.tidemark.api.procedure.Table;
import io.tidemark.store.Snapshot;
import io.tidemark.store.data.ByteWriter;
import io.tidemark.store.txn.Operation;
import io.tidemark.store.txn.Request;
import io.tidemark.store.txn.execute.Prepared;
import io.tidemark.store.txn.request.ScannedRequest;
import io.tidemark.store.window.WindowLimits;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class ScannedBatchTest {
  private static final Principal NORTH = new Principal("north", Role.MEMBER);
  private static final Table NOTES = Table.of("notes", Table.Layout.SMALL);

  record Note(String text) {}

  private final Leader leader =
      new Leader(
          WindowLimits.defaults(),
          new Leader.App(
              "app",
              List.of(NOTES),
              List.of(
                  new Procedure<>(
                      "note",
                      Note.class,
                      (tx, note) -> {
                        tx.put(NOTES, Bytes.utf8("north/note"), Bytes.utf8(note.text()));
                        return null;
                      }))));

  @Test
  void aRunIsTheSameWhetherOrNotItsBatchWasScannedAhead() {
    Request resent = note(Bytes.utf8("first"), "{\"text\":\"a\"}");
    leader.sequencer.submit(leader.prepare(resent));
    leader.sequencer.flush(0);
    List<Request> batch = new ArrayList<>();
    batch.add(note(RequestId.uuid7(leader.millis, 1, 2), "{\"text\":\"é\\n\"}"));
    batch.add(resent);
    batch.add(note(Bytes.utf8("first"), "{\"text\":\"another\"}"));
    batch.add(note(null, "{\"text\":\"no ID\"}"));
    batch.add(note(Bytes.EMPTY, "{\"text\":\"empty ID\"}"));
    batch.add(note(Bytes.utf8("not JSON"), "{\"text\":"));
    batch.add(note(Bytes.utf8("nothing"), ""));
    batch.add(new Request(NORTH, Bytes.utf8("cancelled"), 0, new Operation.Cancel()));
    for (int i = 0; i < 6; i++) { // The last of these lie beyond what is scanned ahead.
      batch.add(note(Bytes.utf8("long-" + i), "{\"text\":\"" + "x".repeat(8000) + "\"}"));
    }

    List<ScannedRequest> scanned = batch.stream().map(ScannedRequest::new).toList();
    try (Snapshot head = leader.store.snapshot()) {
      ScannedRequest.scanAhead(scanned, head);
      leader.millis += 5;

      assertThat(scanned.stream().map(each -> run(head, each)))
          .containsExactlyElementsOf(
              batch.stream().map(each -> run(head, new ScannedRequest(each))).toList());
    }
  }

  private List<Object> run(Snapshot head, ScannedRequest request) {
    var out = new ByteWriter(16);
    Prepared.Ending ending =
        leader.preparer.propose(head, request, leader.preparer.newReadTimer(), out);
    return List.of(ending.getClass(), ending.duplicate() != null, Bytes.wrap(out.toArray()));
  }

  private static Request note(@Nullable Bytes id, String json) {
    return new Request(NORTH, id, 0, new Operation.Call("note", Bytes.utf8(json)));
  }
}
