package io.tidemark.server.front.operation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tidemark.wire.v1.DigestReply;
import io.tidemark.wire.v1.DigestRequest;
import io.tidemark.wire.v1.Version;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;

class DigestPrefetchTest {
  private final DigestPrefetch prefetch = new DigestPrefetch();
  private final List<String> hashed = new ArrayList<>();
  private final List<BooleanSupplier> unwanted = new ArrayList<>();
  private String failsOnce = "none";

  @Test
  void eachPartIsHashedOnceAndBeforeItIsAskedFor() {
    assertThat(ask("admin", 7, "")).isEqualTo("7:");
    assertThat(hashed).containsExactly("7:", "7:k");

    assertThat(ask("admin", 7, "k")).isEqualTo("7:k");
    assertThat(ask("admin", 7, "kk")).isEqualTo("7:kk");
    assertThat(hashed).containsExactly("7:", "7:k", "7:kk");
  }

  @Test
  void aPartOfAnotherVersionOrCallerIsNeverGiven() {
    var _ = ask("admin", 7, "");
    var _ = ask("auditor", 7, "k");

    assertThat(ask("admin", 8, "k")).isEqualTo("8:k");
    assertThat(hashed).containsExactly("7:", "7:k", "7:k", "7:kk", "8:k", "8:kk");
    assertThat(unwanted.get(1).getAsBoolean()).isTrue();
  }

  @Test
  void aPartThatFailedAheadIsHashedAgain() {
    failsOnce = "7:k";

    assertThat(ask("admin", 7, "")).isEqualTo("7:");
    assertThat(ask("admin", 7, "k")).isEqualTo("7:k");
  }

  private String ask(String caller, long seqno, String after) {
    var request =
        DigestRequest.newBuilder()
            .setAt(Version.newBuilder().setSeqno(seqno))
            .setAfterKey(ByteString.copyFromUtf8(after))
            .setMostBytes(1 << 20);
    return prefetch.part(caller, request.build(), this::hash).join().getDigest().toStringUtf8();
  }

  /** The state has three parts. */
  private CompletableFuture<DigestReply> hash(DigestRequest request, BooleanSupplier isUnwanted) {
    String after = request.getAfterKey().toStringUtf8();
    String digest = request.getAt().getSeqno() + ":" + after;
    if (digest.equals(failsOnce)) {
      failsOnce = "none";
      throw new IllegalStateException("too many reads are waiting");
    }
    hashed.add(digest);
    unwanted.add(isUnwanted);
    var reply = DigestReply.newBuilder().setDigest(ByteString.copyFromUtf8(digest));
    if (after.length() < 2) {
      reply.setLastKey(ByteString.copyFromUtf8(after + "k"));
    }
    return CompletableFuture.completedFuture(reply.build());
  }
}
