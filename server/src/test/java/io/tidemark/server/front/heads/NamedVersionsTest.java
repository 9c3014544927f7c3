package io.tidemark.server.front.heads;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import io.tidemark.api.TxId;
import io.tidemark.wire.Wire;
import io.tidemark.wire.v1.ReadOptions;
import io.tidemark.wire.v1.Request;
import io.tidemark.wire.v1.Version;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class NamedVersionsTest {
  private static final Version AT = Wire.version(new TxId(2, 4));

  @Test
  void aNodeThatIsOnlyBehindKnowsEveryRequestThatNamesItsVersion() {
    List<Request> naming = new ArrayList<>();
    for (FieldDescriptor field : Request.getDescriptor().getRealOneofs().getFirst().getFields()) {
      Message.Builder operation = Request.newBuilder().newBuilderForField(field);
      FieldDescriptor at = operation.getDescriptorForType().findFieldByName("at");
      FieldDescriptor options = operation.getDescriptorForType().findFieldByName("options");
      if (at != null) {
        operation.setField(at, AT);
      } else if (options != null) {
        operation.setField(options, ReadOptions.newBuilder().setAt(AT).build());
      } else {
        continue;
      }
      naming.add(Request.newBuilder().setField(field, operation.build()).build());
    }

    assertThat(naming).isNotEmpty().allMatch(each -> ShownHeads.versionNamedBy(each).equals(AT));
  }
}
