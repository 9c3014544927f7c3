package io.tidemark.replica.tail;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.Bytes;
import org.junit.jupiter.api.Test;

class EventFieldsTest {
  @Test
  void anEventsOwnFieldsHideNoneOfTheNodes() {
    assertThat(renamed("{'type':'buy','type_':1.10,'cursor':'9.9','inner':{'txid':1}}"))
        .isEqualTo("{'type_':'buy','type__':1.10,'cursor_':'9.9','inner':{'txid':1}}");
  }

  @Test
  void otherEventsStayAsTheyAre() {
    assertThat(renamed("{'type_':'type','inner':{'txid':1}}"))
        .isEqualTo("{'type_':'type','inner':{'txid':1}}");
  }

  private static String renamed(String json) {
    return Bytes.wrap(EventFields.renamed(Bytes.utf8(json.replace('\'', '"')).array()))
        .asUtf8()
        .replace('"', '\'');
  }
}
