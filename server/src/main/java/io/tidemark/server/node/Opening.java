package io.tidemark.server.node;

/** How a node opens its storage. Each way keeps the log and the vote, unless they are damaged. */
enum Opening {
  AS_IT_IS,
  /** The state is damaged. It is rebuilt from the log, or left alone until a copy replaces it. */
  WITHOUT_STATE,
  /** The state is deleted, as a copy that is known to be sound needs its room. */
  TO_MAKE_ROOM
}
