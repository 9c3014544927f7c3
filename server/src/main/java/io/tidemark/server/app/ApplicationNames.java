package io.tidemark.server.app;

import io.tidemark.api.Names;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.procedure.Application;
import java.util.Set;

/** The names under which all of an application works. */
public final class ApplicationNames {
  /** For these, {@code /v1/NAME/events} asks about a table or a request ID called "events". */
  private static final Set<String> OTHER_ROUTES =
      Set.of("kv", "scan", "index", "history", "request");

  private ApplicationNames() {}

  public static boolean canHaveEvents(String name) {
    return !OTHER_ROUTES.contains(name);
  }

  static void requireUsable(Application application) {
    String name = Names.require("application", application.name());
    if (!canHaveEvents(name) && !application.events().isEmpty()) {
      throw TidemarkException.badRequest(
          "an application with events cannot be named %s, since /v1/%s/events means something else"
              .formatted(name, name));
    }
  }
}
