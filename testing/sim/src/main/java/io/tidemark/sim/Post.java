package io.tidemark.sim;

import io.tidemark.api.Bytes;
import io.tidemark.api.Json;
import io.tidemark.api.Principal;
import io.tidemark.api.procedure.Application;
import io.tidemark.api.procedure.EventType;
import io.tidemark.api.procedure.Index;
import io.tidemark.api.procedure.OwnerRule;
import io.tidemark.api.procedure.Procedure;
import io.tidemark.api.procedure.ReadRule;
import io.tidemark.api.procedure.Reader;
import io.tidemark.api.procedure.Sweep;
import io.tidemark.api.procedure.Table;
import io.tidemark.api.procedure.Transaction;
import io.tidemark.store.app.ApplicationVersion;
import io.tidemark.store.app.Deployment;
import io.tidemark.store.app.HeldVersions;
import io.tidemark.store.app.Library;
import io.tidemark.store.txn.Operation;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The application of {@link Readers}: letters that only their sender and addressee may read, and
 * grants by which a member lets another read its letters. Its two versions differ in that rule.
 *
 * @param version {@link #OPEN} honours grants, and {@link #STRICT} ignores them
 */
record Post(String version) implements Application {
  static final String NAME = "post";
  static final String OPEN = "0".repeat(64);
  static final String STRICT = "1".repeat(64);

  /** Keys are {@code SENDER/ADDRESSEE/SLOT}. A value begins with the time of its expiry. */
  static final String LETTERS = "post.letters";

  /** Index keys are {@code ADDRESSEE/}. */
  static final String INBOX = "inbox";

  /** Keys are {@code OWNER/GRANTEE}. Both may read the row, by a rule that no node can route. */
  static final Table GRANTS =
      Table.of("post.grants", Table.Layout.LARGE)
          .readableBy((who, key, _) -> who.owns(key) || key.asUtf8().endsWith("/" + who.name()));

  static final Library JARS =
      new Library() {
        @Override
        public HeldVersions holdings() {
          return new HeldVersions(Map.of(NAME, OPEN), Map.of(NAME, List.of(OPEN, STRICT)));
        }

        @Override
        public @Nullable ApplicationVersion find(String application, String version) {
          return version.equals(Deployment.NONE)
              ? null
              : new ApplicationVersion(List.of(new Post(version)));
        }
      };

  /** Writes a letter or a grant, as so many copies of a text. With no copies it deletes the row. */
  public record Edit(boolean isGrant, String key, String text, int copies) {}

  /** The arguments of {@code post.edit}. */
  public record Edits(List<Edit> edits) {}

  static Operation call(List<Edit> edits) {
    return new Operation.Call("post.edit", Json.write(new Edits(edits)));
  }

  static Instant expiryOf(String letter) {
    return Node.EPOCH.plusMillis(Long.parseLong(letter.substring(0, letter.indexOf(';'))));
  }

  static String inboxOf(String key) {
    return key.substring(key.indexOf('/') + 1, key.lastIndexOf('/') + 1);
  }

  @Override
  public String name() {
    return NAME;
  }

  @Override
  public List<Table> tables() {
    return List.of(letters(), GRANTS);
  }

  @Override
  public List<Procedure<?>> procedures() {
    return List.of(
        new Procedure<>("post.edit", Edits.class, this::edit),
        new Procedure<>("post.expire", String.class, this::expire));
  }

  @Override
  public List<Sweep> sweeps() {
    return List.of(
        new Sweep(
            letters(),
            "post.expire",
            row -> expiryOf(row.value().asUtf8()),
            row -> row.key().asUtf8()));
  }

  /** A letter that is written is an event. One that is deleted is none. */
  @Override
  public List<EventType> events() {
    return List.of(
        EventType.of(
                "letter",
                letters(),
                change -> Map.of(change.key().asUtf8(), change.value().asUtf8()))
            .shownBy(rule(2), change -> change.deleted() ? null : change.key()));
  }

  private Table letters() {
    return Table.of(LETTERS, Table.Layout.LARGE)
        .readableBy(rule(2))
        .withIndex(new Index(INBOX, (key, _) -> Bytes.utf8(inboxOf(key.asUtf8())), rule(1)));
  }

  private ReadRule rule(int owners) {
    OwnerRule owned = ReadRule.ownedBy(owners);
    return version.equals(OPEN) ? owned.orGranted(Post::isGranted) : owned;
  }

  static boolean isGranted(Principal caller, String owner, Reader rights) {
    return rights.get(GRANTS, Bytes.utf8(owner + "/" + caller.name())) != null;
  }

  private int edit(Transaction tx, Edits call) {
    for (Edit edit : call.edits()) {
      Table table = edit.isGrant() ? GRANTS : letters();
      if (edit.copies() == 0) {
        tx.delete(table, Bytes.utf8(edit.key()));
      } else {
        tx.put(table, Bytes.utf8(edit.key()), Bytes.utf8(edit.text().repeat(edit.copies())));
      }
    }
    return call.edits().size();
  }

  private boolean expire(Transaction tx, String key) {
    Bytes letter = tx.get(letters(), Bytes.utf8(key));
    boolean isDue = letter != null && tx.hasPassed(expiryOf(letter.asUtf8()));
    if (isDue) {
      tx.delete(letters(), Bytes.utf8(key));
    }
    return isDue;
  }
}
