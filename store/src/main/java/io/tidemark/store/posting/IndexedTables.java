package io.tidemark.store.posting;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.SYNC;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;

import io.tidemark.api.Bytes;
import io.tidemark.store.Declaration;
import io.tidemark.store.StoredTable;
import io.tidemark.store.engine.View;
import io.tidemark.store.os.Trees;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;

/**
 * The file {@code APPLICATION+tables}, which names the tables that every file of an index covers.
 * An index passes over the rows of any other table, so its files cannot serve a version with more.
 */
final class IndexedTables {
  private IndexedTables() {}

  /** Deletes the index in this folder unless it covers the tables, and notes that it does now. */
  static void require(Path folder, List<String> tables, View state) throws IOException {
    Path note = Path.of(folder + "+tables");
    List<String> covered;
    try {
      covered = Files.readAllLines(note, ISO_8859_1);
    } catch (NoSuchFileException e) {
      covered = tables.stream().filter(table -> isBuiltIn(table, state)).toList();
    }
    if (!covered.containsAll(tables)) {
      Trees.delete(folder);
    }
    if (!covered.equals(tables)) {
      Files.createDirectories(folder);
      Files.write(note, tables, CREATE, TRUNCATE_EXISTING, SYNC);
    }
  }

  private static boolean isBuiltIn(String table, View state) {
    return state.get(new StoredTable(Declaration.TABLE).key(Bytes.utf8(table)).bytes()) == null;
  }
}
