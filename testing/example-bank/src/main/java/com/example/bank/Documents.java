package com.example.bank;

import io.tidemark.api.Bytes;
import io.tidemark.api.procedure.Application;
import io.tidemark.api.procedure.Procedure;
import io.tidemark.api.procedure.Table;
import io.tidemark.api.procedure.Table.Layout;
import io.tidemark.api.procedure.Transaction;
import java.util.ArrayList;
import java.util.List;

/** Numbered texts that all members share. A row is a revision of eight bytes, and then the text. */
public final class Documents implements Application {
  /** Reads all the documents, and gives the first few of them these texts. */
  public record Revise(List<Integer> documents, List<String> texts) {}

  private static final Table TEXTS = Table.of("documents.texts", Layout.LARGE);

  @Override
  public String name() {
    return "documents";
  }

  @Override
  public List<Table> tables() {
    return List.of(TEXTS);
  }

  @Override
  public List<Procedure<?>> procedures() {
    return List.of(new Procedure<>("documents.revise", Revise.class, Documents::revise));
  }

  /** Returns the revision at which it found each document, which is zero for a missing one. */
  private static List<Long> revise(Transaction tx, Revise revise) {
    List<Long> found = new ArrayList<>();
    for (int i = 0; i < revise.documents().size(); i++) {
      Bytes key = Bytes.ofLong(revise.documents().get(i));
      Bytes row = tx.get(TEXTS, key);
      long revision = row == null ? 0 : row.slice(0, Long.BYTES).asLong();
      found.add(revision);
      if (i < revise.texts().size()) {
        tx.put(TEXTS, key, Bytes.ofLong(revision + 1).concat(Bytes.utf8(revise.texts().get(i))));
      }
    }
    return found;
  }
}
