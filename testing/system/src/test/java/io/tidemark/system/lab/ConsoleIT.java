package io.tidemark.system.lab;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.sun.security.auth.module.UnixSystem;
import io.tidemark.lab.cluster.Ports;
import io.tidemark.system.operate.Shell;
import io.tidemark.system.release.Programs;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.openqa.selenium.By;
import org.openqa.selenium.chrome.ChromeDriver;
import org.openqa.selenium.chrome.ChromeDriverService;
import org.openqa.selenium.chrome.ChromeOptions;

/** The console of a demo, in a real browser. */
class ConsoleIT {
  private static final Pattern ADDRESS = Pattern.compile("http://127\\.0\\.0\\.1:\\d+/#\\w+");
  private static final String MARKUP = "<img/src=x>";

  @TempDir Path folder;
  private Shell shell;
  private ChromeDriver browser;

  @BeforeEach
  void openABrowser() {
    shell = new Shell(folder);
    var options =
        new ChromeOptions()
            .setBinary(Programs.assumeInstalled("chromium").toFile())
            .addArguments(
                "--headless",
                "--disable-gpu",
                "--disable-quic",
                "--no-first-run",
                "--disable-background-networking",
                "--disable-component-update",
                "--disable-sync",
                "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1",
                "--user-data-dir=" + folder.resolve("browser"));
    if (new UnixSystem().getUid() == 0) {
      options.addArguments("--no-sandbox");
    }
    var driver =
        new ChromeDriverService.Builder()
            .usingDriverExecutable(Programs.assumeInstalled("chromedriver").toFile())
            .withTimeout(Duration.ofMinutes(2));
    browser = new ChromeDriver(driver.build(), options);
  }

  @AfterEach
  void closeTheBrowser() {
    if (browser != null) {
      browser.quit();
    }
  }

  @Test
  void itShowsWritesTurnInvalidAndGoesOnWithoutAMajority() throws IOException {
    String start = "tidemark demo --nodes 3 --accounts 200 --rate 100 --base-port " + Ports.find(9);
    try (Shell.Job demo = shell.start(Shell.PATIENTLY + start)) {
      demo.awaitOutput("Committed/s");
      browser.get(addressIn(demo).toString());
      awaitText("verdict", "Writes are possible");
      awaitText("map", "east-1.*central-1.*west-1");
      awaitText("map", "\\d+ ms");
      awaitText("banks", "bank-001");
      assertThat(browser.findElements(By.cssSelector("#plots canvas"))).hasSize(3);

      String story = shell.ok("tidemark fault strand");
      awaitText("map", "[1-9]\\d* Invalid");
      explain(story.replaceFirst("(?s).*It answered (\\S+) Pending.*", "$1"), "");
      awaitText("story", "Invalid: it was undone");

      shell.ok("tidemark fault heal");
      awaitText("rollbacks", "Versions undone.*-1 ");
      awaitText("map", "^(?!.*Invalid)");

      shell.ok("tidemark put --as bank-001 --request-id '%s' notes bank-001/k v".formatted(MARKUP));
      explain(MARKUP, "bank-001");
      awaitText("story", Pattern.quote(MARKUP) + ".*Committed");
      assertThat(browser.findElements(By.tagName("img"))).isEmpty();

      try (Shell.Job own = shell.start("tidemark console --port 0")) {
        own.awaitOutput("secret");
        assertOnlyItsUserIsServed(addressIn(own));
        browser.get(addressIn(own).toString());
        shell.ok("tidemark fault kill east-1");
        shell.ok("tidemark fault kill west-1");
        awaitText("verdict", "NOT POSSIBLE. There is no majority in reach. 1 of 3");
        shell.ok("tidemark fault kill central-1");
        awaitText("verdict", "No node answers");
      }
      awaitText("verdict", "The console has stopped");
    }
  }

  private void assertOnlyItsUserIsServed(URI address) throws IOException {
    String curl = "curl -si " + address.resolve("/glance");
    String withToken = curl + " -H 'Authorization: Bearer %s'".formatted(address.getFragment());
    assertThat(shell.ok(withToken))
        .contains("200 OK", "east-1", "default-src 'none'")
        .doesNotContainIgnoringCase("access-control-allow");
    assertThat(shell.ok(curl)).contains("403").doesNotContain("east-1");
    assertThat(shell.ok(withToken + " -H 'Host: rebound.example'")).contains("403");
    assertThat(shell.ok("curl -si " + address.resolve("/explain?id=1.1"))).contains("403");
  }

  private static URI addressIn(Shell.Job job) {
    return URI.create(ADDRESS.matcher(job.output()).results().findFirst().orElseThrow().group());
  }

  private void explain(String id, String bank) {
    type("id", id);
    type("bank", bank);
    browser.findElement(By.tagName("button")).click();
  }

  private void type(String field, String text) {
    browser.findElement(By.name(field)).clear();
    browser.findElement(By.name(field)).sendKeys(text);
  }

  private void awaitText(String id, String pattern) {
    await()
        .atMost(Duration.ofMinutes(1))
        .untilAsserted(
            () ->
                assertThat(browser.findElement(By.id(id)).getText().replace('\n', ' '))
                    .containsPattern(pattern));
  }
}
