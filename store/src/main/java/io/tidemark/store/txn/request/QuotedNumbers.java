package io.tidemark.store.txn.request;

import com.google.common.collect.Sets;
import com.google.common.collect.Streams;
import io.tidemark.api.Bytes;
import io.tidemark.store.txn.Operation;
import io.tidemark.store.txn.Request;
import io.tidemark.store.txn.request.Fingerprints.Quoting;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Recognises the resend of a call whose numbers came in quotes. A node takes those quotes off by
 * the procedure's present argument type, so after a deployment the same bytes become other
 * arguments.
 *
 * <p>The earlier type may be gone. So this tries the ways in which the fields could have been
 * quoted, the likeliest first, against the stored fingerprint.
 */
public final class QuotedNumbers {
  /** The text of a number in JSON. */
  public static final Pattern NUMBER =
      Pattern.compile("-?(0|[1-9][0-9]*)(\\.[0-9]+)?([eE][-+]?[0-9]+)?");

  /** White space, so that it travels with the call and means nothing to any other reader. */
  private static final Bytes MARK = Bytes.utf8("\t\r");

  private static final int MOST_TRIES = 256;
  private static final int MOST_BYTES = 16 << 20;

  private QuotedNumbers() {}

  /** The same arguments, marked as those of a caller whose quotes say nothing about types. */
  public static Bytes mark(Bytes arguments) {
    // A byte order mark must stay first, and in UTF-16 these bytes are no white space.
    byte[] text = arguments.array();
    return text.length > 1 && (text[0] <= 0 || text[1] == 0) ? arguments : MARK.concat(arguments);
  }

  /** Whether the request is a marked call that has this fingerprint, but for quotes. */
  static boolean explain(long stored, Request request) {
    if (!(request.operation() instanceof Operation.Call call)
        || !call.arguments().startsWith(MARK)) {
      return false;
    }
    Map<String, Boolean> quotedNow = new LinkedHashMap<>();
    var _ =
        Fingerprints.requoted(
            request, (field, isQuoted) -> quotedNow.merge(field, isQuoted, Boolean::logicalOr));
    Set<String> fields = quotedNow.keySet();
    Stream<Quoting> changes =
        IntStream.rangeClosed(1, fields.size())
            .boxed()
            .flatMap(count -> Streams.stream(Sets.combinations(fields, count).iterator()))
            .map(changed -> (field, isQuoted) -> isQuoted != changed.contains(field));
    return Stream.concat(Stream.<Quoting>of((_, _) -> false, (_, _) -> true), changes)
        .limit(Math.min(MOST_TRIES, MOST_BYTES / call.arguments().length()))
        .anyMatch(quoting -> Fingerprints.requoted(request, quoting) == stored);
  }
}
