package io.tidemark.server.front.operation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tidemark.api.Limits;
import io.tidemark.api.Principal;
import io.tidemark.api.Role;
import io.tidemark.api.TidemarkException;
import io.tidemark.wire.v1.KeyRange;
import io.tidemark.wire.v1.Page;
import io.tidemark.wire.v1.ReadOptions;
import io.tidemark.wire.v1.ReadPoint;
import io.tidemark.wire.v1.ScanRequest;
import io.tidemark.wire.v1.Version;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

final class PagePrefetchTest {
  private static final Principal AUDITOR = new Principal("auditor", Role.AUDITOR);

  private final PagePrefetch prefetch = new PagePrefetch();
  private final List<String> read = new ArrayList<>();
  private boolean committed = true;
  private String refused = "";

  @Test
  void eachPageIsReadOnceAndBeforeItIsAskedFor() {
    assertThat(next(AUDITOR, "a", 7)).isEqualTo("a+");
    assertThat(next(AUDITOR, "a+", 7)).isEqualTo("a++");

    assertThat(read).containsExactly("a", "a+", "a++");
  }

  @Test
  void aPageServesOnlyItsOwnVersionAndReader() {
    next(AUDITOR, "a", 7);
    next(AUDITOR, "a+", 8);
    next(new Principal("other", Role.AUDITOR), "a+", 7);

    assertThat(read).containsExactly("a", "a+", "a+", "a++", "a+", "a++");
  }

  @Test
  void nothingIsReadAheadForAMemberOrAtAnUncommittedVersion() {
    next(new Principal("bank", Role.MEMBER), "a", 7);
    committed = false;
    next(AUDITOR, "b", 7);

    assertThat(read).containsExactly("a", "b");
  }

  @Test
  void aRefusalToReadAheadReachesNobody() {
    refused = "a+";
    assertThat(next(AUDITOR, "a", 7)).isEqualTo("a+");

    refused = "";
    assertThat(next(AUDITOR, "a+", 7)).isEqualTo("a++");
  }

  @Test
  void moreScansThanThereIsRoomForReadNoPageTwice() {
    for (String page : List.of("", "+", "++")) {
      for (int scan = 0; scan < 2 * PagePrefetch.MOST_PAGES; scan++) {
        next(AUDITOR, scan + page, 7);
      }
    }

    assertThat(read).doesNotHaveDuplicates();
  }

  @Test
  void aPipelinedScanIsToldWhereThePageAfterTheNextBeginsAndNoPageIsReadTwice() {
    assertThat(page(AUDITOR, "a", 7, true).getAfterNext().toStringUtf8()).isEqualTo("a++");
    assertThat(page(AUDITOR, "a+", 7, true).getAfterNext().toStringUtf8()).isEqualTo("a+++");

    assertThat(read).containsExactly("a", "a+", "a++", "a+++", "a++++");
    assertThat(page(AUDITOR, "b", 7, false).hasAfterNext()).isFalse();
  }

  private String next(Principal reader, String from, long seqno) {
    return page(reader, from, seqno, false).getNext().toStringUtf8();
  }

  private Page page(Principal reader, String from, long seqno, boolean pipelined) {
    ScanRequest request =
        ScanRequest.newBuilder()
            .setOptions(ReadOptions.newBuilder().setAt(Version.newBuilder().setSeqno(seqno)))
            .setRange(KeyRange.newBuilder().setFrom(ByteString.copyFromUtf8(from)))
            .setLimit(Limits.PACKED_PAGE_ROWS)
            .setPipelined(pipelined)
            .build();
    return prefetch.page(reader, request, this::read).join();
  }

  private CompletableFuture<Page> read(ScanRequest request) {
    String from = request.getRange().getFrom().toStringUtf8();
    if (from.equals(refused)) {
      throw TidemarkException.unavailable("not now");
    }
    read.add(from);
    return CompletableFuture.completedFuture(
        Page.newBuilder()
            .setPoint(ReadPoint.newBuilder().setCommitted(committed))
            .setNext(ByteString.copyFromUtf8(from + "+"))
            .build());
  }
}
