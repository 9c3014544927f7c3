package io.tidemark.cli.ledger;

import com.google.common.collect.AbstractIterator;
import com.google.common.collect.Iterators;
import com.google.common.collect.PeekingIterator;
import java.io.BufferedReader;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Sums by account, in the order of their keys. A bank may have more accounts than the memory holds,
 * so it sets them aside in sorted files.
 */
final class AccountSums implements Closeable {
  /** What the files' names end in. */
  static final String SUFFIX = ".sums";

  /**
   * A part of an account's figures. Sums wrap around, and are right once all parts are in.
   *
   * @param key {@code BANK/NAME,CURRENCY}
   * @param entries how many the cycle has
   * @param change what those add
   */
  record Sum(String key, long entries, long change, long closing) {
    static Sum parse(String line) {
      String[] words = line.split(" ", -1);
      return new Sum(
          words[0], Long.parseLong(words[1]), Long.parseLong(words[2]), Long.parseLong(words[3]));
    }

    Sum plus(Sum other) {
      return new Sum(key, entries + other.entries, change + other.change, closing + other.closing);
    }

    String line() {
      return key + " " + entries + " " + change + " " + closing + "\n";
    }
  }

  private static final int MOST_FILES = 64;
  private static final Comparator<Sum> BY_KEY = Comparator.comparing(Sum::key);

  private final Path folder;
  private final int mostInMemory;
  private final Map<String, Sum> held = new HashMap<>();
  private final List<Path> files = new ArrayList<>();
  private final List<BufferedReader> readers = new ArrayList<>();

  AccountSums(Path folder, int mostInMemory) {
    this.folder = folder;
    this.mostInMemory = mostInMemory;
  }

  void add(Sum part) {
    held.merge(part.key, part, Sum::plus);
    if (held.size() >= mostInMemory) {
      setAside();
    }
  }

  /** Each account's whole sum, with further parts that come in the order of their keys. */
  Iterator<Sum> with(List<Iterator<Sum>> sorted) throws IOException {
    List<Iterator<Sum>> all = new ArrayList<>(sorted);
    all.add(held.values().stream().sorted(BY_KEY).iterator());
    for (Path file : files) {
      readers.add(Files.newBufferedReader(file));
      all.add(Iterators.transform(readers.getLast().lines().iterator(), Sum::parse));
    }
    PeekingIterator<Sum> parts = Iterators.peekingIterator(Iterators.mergeSorted(all, BY_KEY));
    return new AbstractIterator<Sum>() {
      @Override
      protected @Nullable Sum computeNext() {
        if (!parts.hasNext()) {
          return endOfData();
        }
        Sum sum = parts.next();
        while (parts.hasNext() && parts.peek().key.equals(sum.key)) {
          sum = sum.plus(parts.next());
        }
        return sum;
      }
    };
  }

  @Override
  public void close() throws IOException {
    for (BufferedReader reader : readers) {
      reader.close();
    }
    for (Path file : files) {
      Files.deleteIfExists(file);
    }
  }

  /** Each file is open while they are merged, so many are first joined into one. */
  private void setAside() {
    try {
      boolean joinsAll = files.size() >= MOST_FILES;
      Path file = Files.createTempFile(folder, "", SUFFIX);
      try (Writer out = Files.newBufferedWriter(file)) {
        Iterator<Sum> sums =
            joinsAll ? with(List.of()) : held.values().stream().sorted(BY_KEY).iterator();
        while (sums.hasNext()) {
          out.write(sums.next().line());
        }
      }
      if (joinsAll) {
        close();
        readers.clear();
        files.clear();
      }
      files.add(file);
      held.clear();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
