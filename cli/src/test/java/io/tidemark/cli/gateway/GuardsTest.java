package io.tidemark.cli.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.linecorp.armeria.common.HttpMethod;
import com.linecorp.armeria.common.RequestHeaders;
import io.tidemark.api.TidemarkException;
import io.tidemark.cli.gateway.Room.Use;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class GuardsTest {
  @ParameterizedTest
  @CsvSource({
    ":authority, localhost:7390, true",
    ":authority, 127.0.0.1, true",
    "authorization, bearer secret, true",
    "sec-fetch-mode, cors, true",
    ":authority, bank.example:7390, false",
    ":authority, localhost.bank.example, false",
    ":authority, 127.0.0.1.bank.example:7390, false",
    "origin, http://localhost:7390, false",
    "origin, null, false",
    "sec-fetch-site, same-origin, false",
    "authorization, '', false",
    "authorization, secret, false",
    "authorization, Bearer secre, false",
    "authorization, Bearer secrets, false",
    "tidemark-signed-head, any, false"
  })
  void onlyALocalProgramWithTheTokenPasses(String header, String value, boolean passes) {
    RequestHeaders headers =
        RequestHeaders.builder(HttpMethod.POST, "/v1/calls")
            .authority("127.0.0.1:7390")
            .set("authorization", "Bearer secret")
            .set(header, value)
            .build();

    var verdict = assertThatCode(() -> new Door("secret").require(headers));

    if (passes) {
      verdict.doesNotThrowAnyException();
    } else {
      verdict.isInstanceOf(TidemarkException.class).hasMessageNotContaining("secret");
    }
  }

  @Test
  void aTokenIsMadeOnceAndIsItsUsersAlone(@TempDir Path folder) throws IOException {
    Path file = TokenFile.beside(folder.resolve("alder.key"));

    String token = TokenFile.readOrMake(file);

    assertThat(token).hasSize(64).isEqualTo(TokenFile.readOrMake(file));
    assertThat(TokenFile.readOrMake(folder.resolve("other"))).isNotEqualTo(token);
    assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(file)))
        .isEqualTo("rw-------");
    assertThat(folder.toFile().list()).containsExactlyInAnyOrder("alder.token", "other");
  }

  @Test
  void aTokenThatOthersCanReadOrGuessIsRefusedAndKept(@TempDir Path folder) throws IOException {
    Path file = folder.resolve("token");
    String token = TokenFile.readOrMake(file);

    Files.setPosixFilePermissions(file, PosixFilePermissions.fromString("rw-r-----"));
    assertThatThrownBy(() -> TokenFile.readOrMake(file)).hasMessageContaining("chmod 600");
    assertThat(file).hasContent(token);

    Files.setPosixFilePermissions(file, PosixFilePermissions.fromString("rw-------"));
    Files.writeString(file, "\n");
    assertThatThrownBy(() -> TokenFile.readOrMake(file)).hasMessageContaining("no token");
  }

  @Test
  void noKindOfRequestFillsTheRoomAndAClosedLeaseTakesNothing() {
    var room = new Room(160);
    Room.Lease read = room.new Lease(true);
    Room.Lease write = room.new Lease(false);

    read.take(Use.ROWS, 120);
    assertThat(read.tryTake(Use.ROWS, 1)).isFalse();
    read.take(Use.REQUEST, 20);
    assertThatThrownBy(() -> read.take(Use.REQUEST, 1)).hasMessageContaining("nothing was sent");
    write.take(Use.REQUEST, 10);
    assertThat(write.tryTake(Use.REQUEST, 1)).isFalse();
    write.take(Use.RESULT, 10);
    assertThat(write.tryTake(Use.RESULT, 1)).isFalse();

    read.close();
    assertThat(read.tryTake(Use.REQUEST, 1)).isFalse();
    write.take(Use.REQUEST, 120);
    assertThat(write.tryTake(Use.REQUEST, 1)).isFalse();
    room.new Lease(true).take(Use.REQUEST, 10);
  }

  @Test
  void aDiskThatFailsIsReportedOnce() {
    List<String> warnings = new ArrayList<>();
    HeadSaver.Save full =
        () -> {
          throw new IOException("full");
        };
    try (var heads = new HeadSaver(full, Duration.ofHours(1), warnings::add)) {
      assertThat(heads.saved().join()).isFalse();
      assertThat(heads.saved().join()).isFalse();
    }
    assertThat(warnings).singleElement().asString().contains("full");
  }
}
