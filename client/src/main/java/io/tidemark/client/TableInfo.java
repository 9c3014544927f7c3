package io.tidemark.client;

import io.tidemark.api.procedure.Table;
import java.util.List;

/**
 * A table, as a list of them shows it.
 *
 * @param plain whether it belongs to no application
 */
public record TableInfo(String name, boolean plain, Table.Layout layout, List<String> indexes) {}
