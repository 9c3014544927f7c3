package io.tidemark.replica.answer;

import io.tidemark.api.Bytes;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.procedure.Index;
import io.tidemark.api.procedure.ReadRule;
import io.tidemark.api.procedure.Table;
import io.tidemark.store.Catalog;
import io.tidemark.store.Snapshot;
import io.tidemark.store.rights.KeyCheck;
import io.tidemark.store.rights.RuleReader;
import org.jspecify.annotations.Nullable;

/**
 * A query at an earlier version runs that version's code, which knows only its own rules. This
 * refuses a key that they show the caller and today's do not.
 */
record FormerRules(ReadRights rights, Catalog then, Snapshot version) implements KeyCheck {
  @Override
  public boolean concerns(Table table) {
    return !then.table(table.name())
        .readRule()
        .equals(rights.table(table.name(), version).readRule());
  }

  @Override
  public void check(Table table, @Nullable Index index, Bytes key) {
    String name = table.name();
    ReadRule before =
        index == null ? then.table(name).readRule() : then.index(name, index.name()).readRule();
    ReadRule now =
        index == null
            ? rights.table(name, version).readRule()
            : rights.index(name, index.name()).readRule();
    if (!before.equals(now)
        && RuleReader.verdict(() -> rights.allows(before, key))
        && !rights.allows(now, key)) {
      throw TidemarkException.forbidden(
          "you may no longer read all that this version of the query would show of " + name);
    }
  }
}
