package io.tidemark.system.operate;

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
