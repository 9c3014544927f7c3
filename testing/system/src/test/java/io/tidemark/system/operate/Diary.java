package io.tidemark.system.operate;

import io.tidemark.api.Bytes;
import io.tidemark.api.procedure.Application;
import io.tidemark.api.procedure.Procedure;
import io.tidemark.api.procedure.Table;
import java.util.List;

/** An application for tests, whose second version leaves out its record table. */
public class Diary implements Application {
  /** It has only the first table. */
  public static class Second extends Diary {
    @Override
    public List<Table> tables() {
      return super.tables().subList(0, 1);
    }
  }

  /** It comes before the first, and puts its notes under the layout {@code APPEND}. */
  public static class Early extends Diary {
    private static final Table NOTES = Table.of("diary.notes", Table.Layout.APPEND);

    @Override
    public List<Table> tables() {
      return List.of(NOTES);
    }

    @Override
    public List<Procedure<?>> procedures() {
      return List.of(
          new Procedure<>(
              "diary.note",
              String.class,
              (tx, text) -> {
                tx.put(NOTES, Bytes.utf8("north/1"), Bytes.utf8(text));
                return text;
              }));
    }
  }

  /** Like the early one, but each note is also appended to a record table. */
  public static class EarlyWithCopies extends Diary {
    private static final Table COPIES = Table.of("diary.copies", Table.Layout.RECORD);

    @Override
    public List<Table> tables() {
      return List.of(Early.NOTES, COPIES);
    }

    @Override
    public List<Procedure<?>> procedures() {
      return List.of(
          new Procedure<>(
              "diary.note",
              String.class,
              (tx, text) -> {
                tx.append(COPIES, Bytes.utf8("north/"), Bytes.utf8("copy"));
                tx.put(Early.NOTES, Bytes.utf8("north/1"), Bytes.utf8(text));
                return text;
              }));
    }
  }

  /** It follows that one, and both of its tables are records. */
  public static class WithCopies extends Diary {
    @Override
    public List<Table> tables() {
      return List.of(super.tables().getLast(), EarlyWithCopies.COPIES);
    }
  }

  @Override
  public String name() {
    return "diary";
  }

  @Override
  public List<Table> tables() {
    return List.of(
        Table.of("diary.days", Table.Layout.SMALL), Table.of("diary.notes", Table.Layout.RECORD));
  }

  @Override
  public List<Procedure<?>> procedures() {
    return List.of();
  }
}
