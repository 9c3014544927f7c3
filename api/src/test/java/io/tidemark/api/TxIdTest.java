package io.tidemark.api;

import static org.assertj.core.api.Assertions.assertThat;

import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.Chars;
import net.jqwik.api.constraints.LongRange;
import net.jqwik.api.constraints.NumericChars;
import net.jqwik.api.constraints.StringLength;

class TxIdTest {
  private static final long LARGEST = 999_999_999_999_999_999L;

  @Property(seed = "1")
  void textRoundTrips(
      @ForAll @LongRange(max = LARGEST) long term, @ForAll @LongRange(max = LARGEST) long seqno) {
    var id = new TxId(term, seqno);
    assertThat(TxId.parse(id.toString())).isEqualTo(id);
  }

  @Property(tries = 20_000, seed = "1")
  void anyTextIsAnIdOrAClearRefusal(
      @ForAll @NumericChars @Chars({'.', '-', '+', ' ', '\n', '٣'}) @StringLength(max = 44)
          String text) {
    try {
      TxId id = TxId.parse(text);
      assertThat(text).matches("0*" + id.term() + "\\.0*" + id.seqno());
    } catch (TidemarkException e) {
      assertThat(e.code()).isEqualTo(ErrorCode.BAD_REQUEST);
      assertThat(e.getMessage()).doesNotContain("\n");
    }
  }
}
