package io.tidemark.consensus.membership;

/** What an operator can ask to have done to the member of this name. */
public record MemberChange(Kind kind, String name) {
  /** Repeating any but {@link #REPLACE} changes nothing. */
  public enum Kind {
    /** Makes it a non-voter, unless it is a member already. */
    ADD,
    /** Makes a non-voter that has caught up a voter. */
    PROMOTE,
    REMOVE,
    /** Gives the name to a new generation. A voter's successor votes once it has caught up. */
    REPLACE
  }
}
