package io.tidemark.store.app;

import io.tidemark.api.procedure.Application;
import io.tidemark.api.procedure.Procedure;
import io.tidemark.api.procedure.Table;
import java.util.List;

/**
 * The code of one version of an application.
 *
 * @param parts the application itself. An embedded store upgrades all of its applications as one
 * @param wasBuiltIn whether release 0.2.0 would have run it without versions, as it did a jar in
 *     {@code lib}. Its tables may then have rows although the store has no declaration of them
 */
public record ApplicationVersion(List<Application> parts, boolean wasBuiltIn) {
  public ApplicationVersion(List<Application> parts) {
    this(parts, false);
  }

  List<Table> tables() {
    return parts.stream().flatMap(part -> part.tables().stream()).toList();
  }

  boolean hasIndexes() {
    return tables().stream().anyMatch(table -> !table.indexes().isEmpty());
  }

  List<String> tableNames() {
    return tables().stream().map(Table::name).toList();
  }

  List<String> tablesWithEvents() {
    return parts.stream()
        .flatMap(part -> part.events().stream())
        .map(type -> type.table().name())
        .toList();
  }

  List<String> procedureNames() {
    return parts.stream()
        .flatMap(part -> part.procedures().stream())
        .<String>map(Procedure::name)
        .toList();
  }
}
